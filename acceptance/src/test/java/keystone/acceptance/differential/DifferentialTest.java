package keystone.acceptance.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import keystone.acceptance.Servers;
import org.junit.jupiter.api.Test;

/**
 * Generated graphs and queries give the same answers on Keystone and on Neo4j. For a long run, set
 * the properties {@code differential.seeds} and {@code differential.firstSeed}.
 */
class DifferentialTest {
  /**
   * At most one statement in this many may be excused because Neo4j's runtimes disagree, which is
   * about twice the rate that long runs show. A short run may excuse none.
   */
  private static final int STATEMENTS_PER_EXCUSE = 5000;

  private static final int STORIES_PER_SEED = 30;

  private final long first = Long.getLong("differential.firstSeed", 1);
  // A higher -Ddifferential.seeds finds rarer bugs, by how much was not measured. It is low to keep
  // the suite short; raise it after a change to the planner. See journal/cypher-front-end.md.
  private final int seeds = Integer.getInteger("differential.seeds", 1);

  @Test
  void uniqueConstraintsAgreeWithNeo4j() throws IOException {
    try (Servers servers = Servers.start()) {
      servers.onBoth("CREATE CONSTRAINT FOR (v:P) REQUIRE v.id IS UNIQUE");
      for (long seed = first; seed < first + seeds; seed++) {
        assertThat(new UniqueCampaign(servers, seed).run()).as("seed %d", seed).isEmpty();
      }
    }
  }

  @Test
  void storiesAgreeWithNeo4j() throws IOException {
    try (Servers servers = Servers.start()) {
      servers.onBoth("CREATE CONSTRAINT FOR (v:Keyed) REQUIRE v.id IS UNIQUE");
      List<String> differences = new ArrayList<>();
      for (long seed = first; seed < first + seeds; seed++) {
        Dice dice = new Dice(seed);
        for (int story = 0; story < STORIES_PER_SEED; story++) {
          List<String> statements = RandomStories.generate(dice.fork(), "_" + seed + "_" + story);
          String context = "seed %d, after %s%n".formatted(seed, statements.getFirst());
          for (String statement : statements) {
            servers
                .differenceInAnswerOrRefusal(statement, ".ClientError.Statement.")
                .ifPresent(found -> differences.add(context + found));
          }
        }
      }
      assertThat(differences).isEmpty();
    }
  }

  @Test
  void generatedStatementsAgreeWithNeo4j() throws IOException {
    try (Servers servers = Servers.start()) {
      servers.onBoth("CREATE CONSTRAINT FOR (v:A) REQUIRE v.id IS UNIQUE");
      servers.onBoth("CREATE CONSTRAINT FOR (v:B) REQUIRE v.id IS UNIQUE");
      servers.onBoth("CREATE INDEX FOR (v:N) ON (v.n)");
      Restatements restatements = new Restatements();
      Campaign campaign = new Campaign(servers, restatements);
      for (long seed = first; seed < first + seeds; seed++) {
        campaign.run(seed);
      }
      int statements = seeds * Campaign.STATEMENTS_PER_SEED;
      campaign.explained().forEach(System.out::println);
      System.out.printf(
          "Compared %d statements; Neo4j's runtimes disagreed on %d, and %d were restated%n",
          statements, campaign.explained().size(), campaign.restated().size());
      assertThat(campaign.differences()).isEmpty();
      assertThat((long) campaign.restated().size())
          .isEqualTo(restatements.countAmong(first, seeds));
      assertThat(campaign.explained()).hasSizeLessThanOrEqualTo(statements / STATEMENTS_PER_EXCUSE);
    }
  }
}
