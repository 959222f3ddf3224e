package keystone.sim.workload;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Feed;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;
import org.jspecify.annotations.Nullable;

/**
 * Follows the change feed through whichever proxy calls it, and makes writes whose events are hard
 * to get right. It starts again elsewhere whenever its cursor is rightly refused.
 */
public final class FeedFollower {
  private static final String A = "(a:Post {id: $a})";
  private static final String B = "(b:Post {id: $b})";
  private static final int POSTS = 3;
  private static final List<String> WRITES =
      List.of(
          "MERGE " + A + " MERGE " + B + " SET a.n = $n",
          "MATCH " + A + " SET a.x = $n",
          "MATCH " + A + " SET a.y = $n",
          "MATCH " + A + " SET a:Pinned",
          "MATCH " + A + " REMOVE a:Pinned, a.x",
          "MATCH " + A + ", " + B + " CREATE (a)-[:CITES {n: $n}]->(b)",
          "MATCH " + A + "-[c:CITES]->() SET c.n = $n % 2",
          "MATCH " + A + " WHERE $n % 4 = 0 DETACH DELETE a");

  private final int partitions;
  private final Supplier<Feed> setting;
  private final LongSupplier archiveStart;
  private final List<Stretch> stretches = new ArrayList<>();
  private @Nullable Stretch open;

  /** What was read of one shard, from a version on and with no gap. */
  public static final class Stretch {
    public final long after;
    public final int shard;
    public final int shards;
    public final List<Row> rows = new ArrayList<>();

    /** The feed has claimed to have given everything through this version. */
    public long through;

    private String cursor;

    private Stretch(String cursor, long after, int shard, int shards) {
      this.cursor = cursor;
      this.after = after;
      this.shard = shard;
      this.shards = shards;
    }
  }

  /** One event. */
  public record Row(String id, long txId, long seq, String transaction, Map<?, ?> event) {}

  private record Answer(long version, List<@Nullable Object[]> rows) {}

  /** Takes the truth about the directory, by which it judges refusals. */
  public FeedFollower(int partitions, Supplier<Feed> setting, LongSupplier archiveStart) {
    this.partitions = partitions;
    this.setting = setting;
    this.archiveStart = archiveStart;
  }

  public List<Stretch> stretches() {
    return stretches;
  }

  /** This and the rest say whether they succeeded. */
  public boolean setUp(Client client) {
    return client.administer("CREATE CONSTRAINT IF NOT EXISTS FOR (p:Post) REQUIRE p.id IS KEY");
  }

  public boolean turn(Client client, boolean on) {
    return client.administer(
        "ALTER DATABASE neo4j SET OPTION txLogEnrichment " + (on ? "'FULL'" : "'OFF'"));
  }

  public void write(Client client) {
    RandomGenerator random = client.random();
    String statement = WRITES.get(random.nextInt(WRITES.size()));
    try {
      var _ =
          run(
              client,
              statement,
              Map.of(
                  "a",
                  random.nextLong(POSTS),
                  "b",
                  random.nextLong(POSTS),
                  "n",
                  random.nextLong(1000)));
    } catch (KeystoneException e) {
      if (e.code() != ErrorCode.OUTCOME_UNKNOWN) {
        Client.requireExcusable(e, statement);
      }
    }
  }

  /** Succeeds if it has reached the end. */
  public boolean read(Client client, long limit) {
    Stretch stretch = open;
    try {
      return readOn(client, stretch == null ? begin(client) : stretch, limit);
    } catch (KeystoneException e) {
      if (e.code() != ErrorCode.FEED_OFF && e.code() != ErrorCode.INVALID_CURSOR) {
        Client.requireExcusable(e, "a read of the change feed");
      } else if (stretch != null && stretch.equals(open)) {
        if (setting.get().isOn() && stretch.after >= earliest()) {
          throw new AssertionError("a good cursor was refused", e);
        }
        open = null;
      }
      return false;
    }
  }

  private long earliest() {
    return Math.max(setting.get().since(), archiveStart.getAsLong());
  }

  private Stretch begin(Client client) {
    long earliest = earliest();
    Feed before = setting.get();
    Answer answer = run(client, "CALL db.cdc.earliest()", Map.of());
    boolean isKnown = before.isOn() && before.equals(setting.get()) && earliest == earliest();
    answer = isKnown ? answer : run(client, "CALL db.cdc.current()", Map.of());
    int shards = client.random().nextBoolean() ? 1 : Math.min(2, partitions);
    Stretch stretch =
        new Stretch(
            (String) requireNonNull(answer.rows.getFirst()[0]),
            isKnown ? earliest : answer.version,
            client.random().nextInt(shards),
            shards);
    stretches.add(stretch);
    open = stretch;
    return stretch;
  }

  /** Readers through other proxies may have got further meanwhile, and must have seen the same. */
  private static boolean readOn(Client client, Stretch stretch, long limit) {
    int position = stretch.rows.size();
    Answer answer =
        run(
            client,
            "CALL keystone.changes($from, [], $shard, $shards) YIELD id, txId, seq, transaction, event RETURN id, txId, seq, transaction, event LIMIT $limit",
            Map.of(
                "from",
                stretch.cursor,
                "shard",
                (long) stretch.shard,
                "shards",
                (long) stretch.shards,
                "limit",
                limit));
    for (@Nullable Object[] values : answer.rows) {
      List<Object> columns = Stream.of(values).map(Objects::requireNonNull).toList();
      Row row =
          new Row(
              (String) columns.get(0),
              (Long) columns.get(1),
              (Long) columns.get(2),
              (String) columns.get(3),
              (Map<?, ?>) columns.get(4));
      if (position == stretch.rows.size()) {
        stretch.rows.add(row);
        stretch.cursor = row.id;
      }
      if (!stretch.rows.get(position++).equals(row)) {
        throw new AssertionError(
            "one cursor gave " + stretch.rows.get(position - 1) + " and " + row);
      }
    }
    boolean ended = answer.rows.size() < limit;
    stretch.through = Math.max(stretch.through, ended ? answer.version : 0);
    return ended;
  }

  private static Answer run(Client client, String statement, Map<String, Object> parameters) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    try (Transaction transaction = client.database().begin(TransactionOptions.DEFAULT)) {
      transaction.runAndCommit(
          transaction.prepare(statement),
          new HashMap<String, @Nullable Object>(parameters),
          row -> rows.add(row.clone()));
      return new Answer(transaction.version(), rows);
    }
  }
}
