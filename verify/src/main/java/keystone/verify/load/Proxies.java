package keystone.verify.load;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Stream;
import keystone.verify.record.Event;
import keystone.verify.record.Operation;
import keystone.verify.record.Promise;
import keystone.verify.record.Recorder;
import org.neo4j.driver.Config;
import org.neo4j.driver.Driver;
import org.neo4j.driver.Session;
import org.neo4j.driver.exceptions.Neo4jException;

/** A driver for each proxy and team. Records all that passes through it. Any thread may call. */
public final class Proxies implements AutoCloseable {
  /** A cut network answers nothing, so a request is abandoned, as unknown, after this long. */
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  /** Makes a copy of the database in a new cluster, and has it read there. */
  public interface Copies {
    Event.Reply read(long id, Operation.Audit.Way way, Function<String, Event.Reply> atAddress)
        throws IOException, InterruptedException;
  }

  /** Runs an import, into labels and types that end in the suffix. */
  public interface Imports {
    Event.Reply load(long id, Operation.Import load, String suffix)
        throws IOException, InterruptedException;
  }

  private final Teams teams;
  private final List<List<Driver>> drivers;
  private final CountDownLatch hurry = new CountDownLatch(1);
  private final Recorder recorder;
  private final String suffix = "_" + Long.toString(System.currentTimeMillis(), 36);
  private final ExecutorService exchanges =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());

  /** A routed driver only begins at its proxy, and then uses all. */
  public Proxies(
      List<String> addresses, boolean routed, int teamCount, Access access, Recorder recorder) {
    Config config =
        access
            .config()
            .withAutoCommitRetriesDisabled(true)
            .withConnectionTimeout(3, TimeUnit.SECONDS)
            .withMaxConnectionPoolSize(1000)
            .withEventLoopThreads(2)
            .build();
    String scheme = routed ? "neo4j://" : "bolt://";
    this.teams = new Teams(teamCount, access.token());
    this.drivers = addresses.stream().map(a -> teams.drivers(scheme + a, config)).toList();
    this.recorder = recorder;
  }

  /** One driver for each proxy. */
  List<Driver> administrators() {
    return drivers.stream().map(List::getFirst).toList();
  }

  int count() {
    return drivers.size();
  }

  /** Declares the keys and creates the hub. These may be repeated, so the driver retries them. */
  public void setUp() {
    recorder.note("labels and types end in " + suffix);
    Stream.of(
            teams.setUp(),
            Statements.SET_UP,
            ClaimStatements.SET_UP,
            LeaseStatements.SET_UP,
            BadgeStatements.SET_UP,
            Roster.SET_UP)
        .forEach(this::setUp);
  }

  void setUp(List<String> statements) {
    statements.forEach(statement ->
        drivers.getFirst().getFirst().executableQuery(statement.replace("#", suffix)).execute());
  }

  Event.Reply send(int proxy, Operation operation) throws InterruptedException {
    long id = recorder.request(proxy, operation);
    Future<Event.Reply> exchange =
        exchanges.submit(() -> exchange(drivers.get(proxy), id, operation));
    int held = operation instanceof Operation.Audit audit ? audit.seconds() : 0;
    Event.Reply reply;
    try {
      reply = exchange.get(PATIENCE.toSeconds() + held, TimeUnit.SECONDS);
    } catch (TimeoutException e) {
      exchange.cancel(true);
      reply = new Event.Reply(id, Event.Outcome.UNKNOWN, "NoAnswer: in " + PATIENCE, Map.of());
    } catch (ExecutionException e) {
      throw new IllegalStateException(e);
    }
    recorder.add(reply);
    return reply;
  }

  Event.Reply sendImport(Imports imports, Operation.Import load)
      throws IOException, InterruptedException {
    Event.Reply reply = imports.load(recorder.request(0, load), load, suffix);
    recorder.add(reply);
    return reply;
  }

  /** Makes a copy for the audit. The other operations are sent to that copy too, if it is made. */
  Event.Reply sendToCopy(Copies copies, Operation.Audit audit, List<Operation> others)
      throws IOException, InterruptedException {
    long id = recorder.request(0, audit);
    Event.Reply reply =
        copies.read(
            id,
            audit.way(),
            address -> {
              List<Driver> ofCopy = teams.drivers("bolt://" + address, Config.defaultConfig());
              try {
                Event.Reply audited = exchange(ofCopy, id, audit);
                for (Operation other : others) {
                  long request = recorder.request(0, other);
                  Event.Reply answer = exchange(ofCopy, request, other);
                  recorder.add(answer);
                  recorder.observe(
                      Promise.COPY, answered(other, answer), other + ": " + answer.error());
                }
                return audited;
              } finally {
                ofCopy.forEach(Driver::close);
              }
            });
    recorder.add(reply);
    return reply;
  }

  private Event.Reply exchange(List<Driver> byTeam, long id, Operation operation) {
    return new Exchange(suffix, hurry).run(id, Teams.pick(byTeam, id, operation), operation);
  }

  private static boolean answered(Operation operation, Event.Reply reply) {
    return operation instanceof Operation.Repeat
        ? reply.error().startsWith(Event.Reply.ALREADY_APPLIED)
        : reply.error().isEmpty();
  }

  /** Commits a write that changes nothing, if it can. An idle cluster archives nothing. */
  public void nudge() {
    try (Session session = administrators().getFirst().session()) {
      session.run(LeaseStatements.TOUCH.replace("#", suffix)).consume();
    } catch (Neo4jException _) {
      // Under a fault, the caller tries again.
    }
  }

  /** Ends the wait of every long read. */
  void hurry() {
    hurry.countDown();
  }

  @Override
  public void close() {
    exchanges.shutdownNow();
    drivers.stream().flatMap(List::stream).forEach(Driver::closeAsync);
  }
}
