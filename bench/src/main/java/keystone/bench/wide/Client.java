package keystone.bench.wide;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.logging.Level;
import java.util.logging.Logger;
import keystone.bench.wide.Requests.Request;
import org.neo4j.driver.AuthTokens;
import org.neo4j.driver.Config;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.Result;
import org.neo4j.driver.Session;
import org.neo4j.driver.SessionConfig;
import org.neo4j.driver.SimpleQueryRunner;
import org.neo4j.driver.exceptions.Neo4jException;
import org.neo4j.driver.exceptions.TransientException;

/**
 * An application on the official driver. A write is a managed transaction, which the driver
 * retries. A read is one too, or else an auto-commit statement.
 */
public final class Client implements AutoCloseable {
  private static final SessionConfig SESSION = SessionConfig.forDatabase("neo4j");
  private static final int TRIES = 100;

  /** The driver would print a stack trace for each retry. */
  private static final Logger DRIVER_LOG = Logger.getLogger("org.neo4j");

  /**
   * How a run's requests fared, each at its place.
   *
   * @param latencyNanos from when it was due, or in a closed loop sent; or {@link #FAILED}
   * @param errors how often each code reached the application
   */
  public record Played(long[] latencyNanos, long[] digests, Map<String, Long> errors) {
    static final long FAILED = -1;
  }

  private final Driver driver;
  private final Semaphore connections;
  private final boolean managedReads;

  public Client(String uri, int connectionCount, boolean managedReads) {
    this.managedReads = managedReads;
    DRIVER_LOG.setLevel(Level.SEVERE);
    driver =
        GraphDatabase.driver(
            uri,
            AuthTokens.none(),
            Config.builder()
                .withMaxConnectionPoolSize(connectionCount)
                .withTelemetryDisabled(true)
                .build());
    connections = new Semaphore(connectionCount, true);
  }

  public void run(String statement) {
    try (Session session = driver.session(SESSION)) {
      session.run(statement).consume();
    }
  }

  /**
   * Sends each request when it is due, however many are waiting, and drops none. In a closed loop,
   * one is due as soon as a connection is free.
   */
  Played play(List<Request> run, boolean closedLoop) {
    Played played =
        new Played(new long[run.size()], new long[run.size()], new ConcurrentHashMap<>());
    long startNanos = System.nanoTime();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < run.size(); i++) {
        int place = i;
        long plannedNanos = startNanos + (closedLoop ? 0 : run.get(i).dueNanos());
        while (System.nanoTime() - plannedNanos < 0) {
          LockSupport.parkNanos(plannedNanos - System.nanoTime());
        }
        connections.acquireUninterruptibly();
        long dueNanos = closedLoop ? System.nanoTime() : plannedNanos;
        threads.execute(() -> {
          boolean answered = send(run.get(place), played, place);
          played.latencyNanos[place] = answered ? System.nanoTime() - dueNanos : Played.FAILED;
          connections.release();
        });
      }
    }
    return played;
  }

  /** Returns the digest of its rows and of the changes that it made. */
  long ask(Request request) {
    try (Session session = driver.session(SESSION)) {
      if (request.kind().writes()) {
        return session.executeWrite(transaction -> digest(transaction, request));
      }
      return managedReads
          ? session.executeRead(transaction -> digest(transaction, request))
          : digest(session, request);
    }
  }

  @Override
  public void close() {
    driver.close();
  }

  /**
   * A write that was given up would leave the two graphs different, so it tries past the driver's
   * limit.
   */
  private boolean send(Request request, Played played, int place) {
    for (int tries = 0; tries < TRIES; tries++) {
      try {
        played.digests[place] = ask(request);
        return true;
      } catch (Neo4jException e) {
        played.errors.merge(e.code(), 1L, Long::sum);
        if (!(e instanceof TransientException)) {
          return false;
        }
      }
    }
    return false;
  }

  private static long digest(SimpleQueryRunner runner, Request request) {
    long digest = 0;
    for (String statement : request.kind().statements()) {
      Result rows = runner.run(statement, request.parameters());
      while (rows.hasNext()) {
        digest = Digest.of(digest, rows.next());
      }
      digest += rows.consume().counters().relationshipsCreated();
    }
    return digest;
  }
}
