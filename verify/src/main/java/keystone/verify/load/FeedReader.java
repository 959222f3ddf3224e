package keystone.verify.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import keystone.verify.record.Promise;
import keystone.verify.record.Recorder;
import org.neo4j.driver.Driver;
import org.neo4j.driver.Record;
import org.neo4j.driver.Result;
import org.neo4j.driver.Session;
import org.neo4j.driver.exceptions.Neo4jException;
import org.neo4j.driver.exceptions.RetryableException;

/**
 * Follows a new cluster's change feed on a thread of its own, through each proxy in turn, and
 * resumes wherever a reply breaks off.
 */
public final class FeedReader implements AutoCloseable {
  private static final int PAGE = 5000;
  private static final String QUERY =
      "CALL db.cdc.query($from, [{select: 'e'}, {select: 'import'}, {select: 'expiry'}]) YIELD id, txId, seq, event RETURN id, txId, seq, event LIMIT "
          + PAGE;

  private final List<Driver> drivers;
  private final Recorder recorder;
  private final FeedCopy copy;
  private final Thread thread;
  private volatile boolean finishing;
  private volatile boolean closed;
  private String cursor;
  private long[] position = {0, 0};
  private long events;

  /** Turns the feed on. */
  public FeedReader(Proxies proxies, Recorder recorder, boolean upgrades) {
    copy = new FeedCopy(upgrades);
    this.drivers = proxies.administrators();
    this.recorder = recorder;
    drivers
        .getFirst()
        .executableQuery("ALTER DATABASE neo4j SET OPTION txLogEnrichment 'FULL'")
        .execute();
    cursor =
        drivers
            .getFirst()
            .executableQuery("CALL db.cdc.current()")
            .execute()
            .records()
            .getFirst()
            .get(0)
            .asString();
    thread = Thread.ofPlatform().daemon().start(this::follow);
  }

  /** Waits until the copy has been compared with the graph. */
  public void finish(Duration patience) throws InterruptedException {
    finishing = true;
    recorder.observe(
        Promise.COVERAGE, thread.join(patience) && events > 0, "the end of the change feed");
  }

  @Override
  public void close() {
    closed = true;
  }

  private void follow() {
    for (int turn = 0; !closed; turn++) {
      try (Session session = drivers.get(turn % drivers.size()).session()) {
        if (readPage(session) < PAGE && finishing) {
          compareIfStill(session);
        }
      } catch (Neo4jException e) {
        recorder.observe(Promise.FEED, e instanceof RetryableException, "a read of the feed: " + e);
        LockSupport.parkNanos(MILLISECONDS.toNanos(100));
      }
    }
  }

  /** A delete in stages may still be under way. */
  private void compareIfStill(Session session) {
    List<Object> graph =
        session
            .run("MATCH (x) RETURN x UNION ALL MATCH ()-[x]->() RETURN x")
            .list(row -> row.get(0).asObject());
    if (readPage(session) == 0) {
      observe(copy.compare(graph));
      recorder.note("the change feed gave " + events + " events");
      closed = true;
    }
  }

  private int readPage(Session session) {
    int count = 0;
    for (Result rows = session.run(QUERY, Map.of("from", cursor)); rows.hasNext(); count++) {
      Record row = rows.next();
      long[] next = {row.get("txId").asLong(), row.get("seq").asLong()};
      Optional<String> wrong =
          Arrays.compare(next, position) > 0
              ? copy.apply(row.get("event"))
              : Optional.of(row + " is out of order");
      if (wrong.isPresent()) {
        observe(wrong);
      }
      position = next;
      cursor = row.get("id").asString();
      events++;
    }
    return count;
  }

  private void observe(Optional<String> wrong) {
    recorder.observe(Promise.FEED, wrong.isEmpty(), wrong.orElse("the copy is the graph"));
  }
}
