package keystone.acceptance.differential;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keystone.acceptance.Scratch;
import keystone.acceptance.Servers;
import keystone.cypher.Optimisation;

/**
 * Gives both servers the same seeded graph, and then the same updates and queries.
 *
 * <p>Part of each graph is imported, which writes segments. The rest, and every update, goes
 * through transactions into memory. So reads have to merge the two.
 */
final class Campaign {
  private static final int UPDATES = 20;
  private static final int QUERIES_PER_UPDATE = 24;

  private static final int CORNERS_PER_UPDATE = 6;
  private static final int SEQUENCES_PER_UPDATE = 6;
  private static final int LABEL_QUERIES_PER_UPDATE = 4;
  private static final int CALLS_PER_UPDATE = 2;

  static final int SEQUENCES_PER_SEED = UPDATES * SEQUENCES_PER_UPDATE;

  /** How many generated statements one seed compares. */
  static final int STATEMENTS_PER_SEED =
      UPDATES
          * (4
              + QUERIES_PER_UPDATE
              + CORNERS_PER_UPDATE
              + SEQUENCES_PER_UPDATE
              + LABEL_QUERIES_PER_UPDATE
              + CALLS_PER_UPDATE);

  private static final Probe WHOLE_GRAPH =
      new Probe(
          "MATCH (v) OPTIONAL MATCH (v)-[e]->(w) RETURN v, e, w.u UNION ALL MATCH (w)<-[e]-(v) RETURN v, e, w.u",
          false);

  private static final Pattern NAME = Pattern.compile("(?<=[:&|!])[A-Z]\\b");
  private static final Pattern COMPUTED_NAME = Pattern.compile("\\$\\(toString\\('([A-Z])'\\)\\)");

  private final Servers servers;
  private final Restatements restatements;
  private final Verdicts verdicts;

  Campaign(Servers servers, Restatements restatements, Verdicts verdicts) {
    this.servers = servers;
    this.restatements = restatements;
    this.verdicts = verdicts;
  }

  /**
   * The same seed gives the same graph and statements. The databases must have the keys declared.
   */
  void run(long seed) throws IOException {
    Dice dice = new Dice(seed);
    RandomGraph graph = new RandomGraph(dice);
    servers.onBoth("MATCH (v) DETACH DELETE v");
    try (Scratch files = new Scratch()) {
      servers.importIntoKeystone(graph.writeFiles(files.path()));
    }
    graph.importedAsCypher().forEach(statement -> servers.onNeo4j(statement, Map.of()));
    graph.laterStatements().forEach(servers::onBoth);

    RandomUpdate updates = new RandomUpdate(dice, graph);
    Dice more = new Dice(~seed);
    Dice calls = new Dice(seed << Integer.SIZE);
    for (int i = 0; i < UPDATES; i++) {
      Stream.generate(() -> RandomQuery.generate(dice.fork()))
          .limit(QUERIES_PER_UPDATE)
          .toList()
          .parallelStream()
          .forEach(query -> compareRead(seed, query));
      Stream.generate(() -> RandomCorners.generate(more.fork()))
          .limit(CORNERS_PER_UPDATE)
          .toList()
          .parallelStream()
          .forEach(query -> compareRead(seed, query));
      Stream.generate(() -> RandomSequence.generate(more.fork()))
          .limit(SEQUENCES_PER_UPDATE)
          .forEach(writes ->
              verdicts.judgeSequence("seed " + seed, undone(seed, writes), writes.text()));
      RandomLabels labels = new RandomLabels(more.fork());
      Stream.generate(labels::query)
          .limit(LABEL_QUERIES_PER_UPDATE)
          .forEach(query -> compareRead(seed, query));
      Stream.generate(() -> RandomCalls.generate(calls.fork()))
          .limit(CALLS_PER_UPDATE)
          .forEach(query -> compareRead(seed, query));
      Probe creation = labels.creation();
      verdicts.agree("seed " + seed, undone(seed, creation).differenceFromNeo4j(creation.text()));
      for (Probe update :
          List.of(updates.generate(), labels.update(), RandomBatches.generate(more.fork()))) {
        compare("seed " + seed, update);
        if (!compare("seed " + seed + ", after " + update.text(), WHOLE_GRAPH)) {
          return;
        }
      }
    }
  }

  private void compareRead(long seed, Probe probe) {
    Servers.Reply ours = servers.askKeystone(probe.text(), Probe.PARAMETERS, probe.ordered());
    checkPlainer(seed, probe, ours);
    verdicts.judgeRead("seed " + seed, ours, probe.text(), restatements.of(seed, probe.forNeo4j()));
  }

  /** Runs a write, reads the graph that it leaves, and then rolls it back. */
  private Servers.Reply undone(long seed, Probe probe) {
    Servers.Reply ours =
        servers.tryOnKeystone(
            probe.text(), Probe.PARAMETERS, "MATCH (v) OPTIONAL MATCH (v)-[e]->(w) RETURN v, e, w");
    checkPlainer(seed, probe, ours);
    return ours;
  }

  /** Options that turn off all the optimisations, or a random half of them. */
  private static String plainer(long seed, Probe probe) {
    Dice dice = new Dice(seed ^ probe.text().hashCode());
    int chance = dice.of(List.of(50, 100));
    // An unbounded search that tests only whole paths would list every trail.
    boolean unbounded = probe.text().contains("*]");
    return Stream.of(Optimisation.values())
        .filter(each ->
            dice.percent(chance) && !(unbounded && each == Optimisation.STEPWISE_CONDITIONS))
        .map(each -> "disable=" + each + " ")
        .collect(Collectors.joining());
  }

  /** Keystone must agree with its own plainer plans, and with those in which names are computed. */
  private void checkPlainer(long seed, Probe probe, Servers.Reply ours) {
    verdicts.agree(
        "seed " + seed, ours.differenceFromKeystone(plainer(seed, probe) + probe.text()));
    Dice dice = new Dice(seed ^ probe.text().hashCode());
    String dynamic =
        NAME.matcher(probe.text()).replaceAll(_ -> dice.of("$0", "\\$(toString('$0'))"));
    if (!dynamic.equals(probe.text())) {
      verdicts.agree(
          "seed " + seed,
          ours.differenceFromRewording(
              dynamic, name -> COMPUTED_NAME.matcher(name).replaceAll("$1")));
    }
  }

  private boolean compare(String context, Probe probe) {
    return verdicts.agree(
        context, servers.difference(probe.text(), Probe.PARAMETERS, probe.ordered()));
  }
}
