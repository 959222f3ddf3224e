package keystone.proxy.bolt;

import static keystone.proxy.bolt.RawClient.BEGIN;
import static keystone.proxy.bolt.RawClient.COMMIT;
import static keystone.proxy.bolt.RawClient.DISCARD;
import static keystone.proxy.bolt.RawClient.PULL;
import static keystone.proxy.bolt.RawClient.RESET;
import static keystone.proxy.bolt.RawClient.ROLLBACK;
import static keystone.proxy.bolt.RawClient.ROUTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import keystone.model.value.CypherDuration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Seeded fuzzing. {@code -Dkeystone.fuzz.seeds=N} runs more than the suite's share. */
@Timeout(1800)
class BoltFuzzTest {
  // A higher -Dkeystone.fuzz.seeds finds rarer bugs, by how much was not measured. It is low to
  // keep the suite short; raise it after a change to Bolt. No journal entry covers it.
  private static final int SEEDS = Integer.getInteger("keystone.fuzz.seeds", 3000);
  private static final int MESSAGES = 30;
  private static final Object RICH_VALUE =
      List.of(
          Map.of("key", List.of(1.5, "x".repeat(300), new byte[20], 1L << 40)),
          ZonedDateTime.parse("2024-01-01T00:00+01:00[Europe/Paris]"),
          CypherDuration.of(1, 2, 3, 4));

  @Test
  void anyOrderOfRequestsGetsOneSummaryEach() {
    for (int seed = 0; seed < SEEDS; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      RawClient client = RawClient.signedIn();
      List<String> replies = new ArrayList<>();
      for (int i = 0; i < MESSAGES; i++) {
        addAnyRequest(client, random);
        if (random.nextBoolean()) {
          replies.addAll(client.briefly());
        }
      }
      replies.addAll(client.add(RESET).briefly());
      assertThat(replies.stream().filter(reply -> !reply.startsWith("[")))
          .as("seed %d", seed)
          .hasSize(MESSAGES + 1)
          .doesNotContain("UnknownError")
          .endsWith("ok");
      assertThat(client.database.open).as("seed %d", seed).isZero();
    }
  }

  @Test
  void damagedBytesCauseNoInternalErrorAndLeakNothing() {
    for (int seed = 0; seed < SEEDS; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      RawClient client = RawClient.signedIn();
      for (int i = 0; i < MESSAGES; i++) {
        addAnyRequest(client.add(RESET), random);
        for (int flips = random.nextInt(4); flips > 0; flips--) {
          client.unsent.setByte(random.nextInt(client.unsent.writerIndex()), random.nextInt(256));
        }
        assertThat(client.briefly()).as("seed %d", seed).doesNotContain("UnknownError");
        // Zeros end any chunk that a damaged length has left open.
        client.unsent.writeZero(random.nextInt(8) == 0 ? 0x10004 : 0);
        client.exchange();
      }
      client.channel.close();
      assertThat(client.database.open).as("seed %d", seed).isZero();
      assertThat(client.budget.takenBytes()).as("seed %d", seed).isZero();
    }
  }

  private static void addAnyRequest(RawClient client, SplittableRandom random) {
    Map<String, Long> demand = Map.of("n", random.nextLong(-1, 4), "qid", random.nextLong(-1, 2));
    switch (random.nextInt(16)) {
      case 0, 1 -> client.add(BEGIN, Map.of());
      case 2 -> client.add(COMMIT);
      case 3 -> client.add(ROLLBACK);
      case 4, 5 -> client.add(RESET);
      case 6 -> client.add(ROUTE, Map.of(), List.of(), Map.of());
      case 7 -> client.add(DISCARD, demand);
      case 8 -> client.add(PULL, demand);
      case 9, 10 -> client.pull(-1);
      case 11, 12 -> client.run("echo", RICH_VALUE);
      case 13 -> client.run(random.nextBoolean() ? "fail" : "hang", 2L);
      default -> client.run("count", random.nextLong(6));
    }
  }
}
