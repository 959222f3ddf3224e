package keystone.bulk.export;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.TimeProperty;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.proxy.system.Administration;
import keystone.query.graph.Read;
import keystone.wire.directory.SessionCommand;

/**
 * Takes back the schema of an import that has failed. Others may have come to rely on it meanwhile,
 * so it leaves a rule whose labels or types have gained rows, and a time setting that has changed.
 */
final class SchemaUndo {
  /** Returns whether it was taken back. */
  private record Step(String name, Predicate<Administration> undo) {}

  /** The labels or types of an index or a constraint. */
  record Subjects(boolean onEdges, List<Integer> tokens) {
    long count(Administration cluster) {
      return cluster.readPinned(pinned ->
          scans(pinned.catalog())
              .mapToLong(scan -> Read.count(pinned.reader().open(scan, ReadInput.NONE)))
              .sum());
    }

    private Stream<ReadSpec> scans(Catalog catalog) {
      if (onEdges) {
        return tokens.stream()
            .map(type ->
                new ReadSpec.EdgeScan(type, false, List.of(), Limit.NONE, Projection.COUNT));
      }
      return Stream.concat(
          tokens.stream()
              .map(label -> new ReadSpec.Scan(label, List.of(), Limit.NONE, Projection.COUNT)),
          marks(catalog)
              .map(mark ->
                  new ReadSpec.Scan(
                      mark.carrier(),
                      List.of(new Filter(mark.property(), Comparison.EQUAL, true)),
                      Limit.NONE,
                      Projection.COUNT)));
    }

    private Catalog.Fence close(Administration cluster) {
      IntStream own = tokens.stream().mapToInt(Integer::intValue);
      return onEdges
          ? cluster.closeNames(new int[0], own.toArray())
          : cluster.closeNames(
              IntStream.concat(own, marks(cluster.catalog()).mapToInt(LabelMarks.Mark::carrier))
                  .toArray(),
              new int[0]);
    }

    private Stream<LabelMarks.Mark> marks(Catalog catalog) {
      return tokens.stream()
          .flatMap(label ->
              LabelMarks.giving(
                  catalog.labels().name(label), catalog.labels(), catalog.properties())
                  .stream());
    }
  }

  private final Deque<Step> steps = new ArrayDeque<>();

  /** Takes how many rows there were before the rule, and the commands that drop just that rule. */
  void noteRule(
      String name,
      Subjects subjects,
      long rowsBefore,
      Function<Catalog, List<SessionCommand>> drop) {
    steps.push(
        new Step(
            name,
            cluster -> {
              Catalog.Fence fence = subjects.close(cluster);
              try {
                return subjects.count(cluster) <= rowsBefore
                    && tryTo(drop.apply(cluster.catalog()), cluster);
              } finally {
                cluster.reopen(fence);
              }
            }));
  }

  void noteSetting(String name, TimeProperty made, List<SessionCommand> removal) {
    steps.push(
        new Step(
            name,
            cluster -> {
              Seen seen = Seen.now(cluster);
              return made.equals(seen.catalog.time(made.type()))
                  && tryTo(seen.guard(removal), cluster);
            }));
  }

  /** Returns the names of what stays. */
  List<String> run(Administration cluster) {
    return steps.stream().filter(step -> !step.undo.test(cluster)).map(Step::name).toList();
  }

  /** A catalog, and the version at which it was current. */
  record Seen(Catalog catalog, long version) {
    static Seen now(Administration cluster) {
      return cluster.readPinned(pinned -> new Seen(pinned.catalog(), pinned.version()));
    }

    /** Has settings refused if another of their type has been made since (C4). */
    List<SessionCommand> guard(List<SessionCommand> settings) {
      return settings.stream()
          .<SessionCommand>map(setting -> new SessionCommand.Setting(version, setting))
          .toList();
    }
  }

  private static boolean tryTo(List<SessionCommand> changes, Administration cluster) {
    return cluster.tryChange(new SessionCommand.ChangeCatalog(changes)).error() == null;
  }
}
