package keystone.bench.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import keystone.bench.check.Verdict;
import keystone.bench.workload.Schedule;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * The load generators of one benchmark, which may be one. Each is started with the same flags, and
 * sends its share of every run. They start a run together, and afterwards each gets the others'
 * requests, so that it can check its own answers against every write, and report on the whole.
 *
 * <p>Clocks are compared before and after a run. Another generator's write is taken to have begun
 * earlier and ended later by as much as the two clocks can differ.
 */
public final class Fleet implements Closeable {
  /** These give every load thread time to start before the first request is due. */
  private static final Duration LEAD_ALONE = Duration.ofMillis(50);

  private static final Duration LEAD_TOGETHER = Duration.ofMillis(300);

  /** Which generator this is, from 0, and where the first one listens for the others. */
  public record Place(int index, int count, InetSocketAddress meeting) {
    public static final Place ALONE =
        new Place(0, 1, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));

    public Place {
      if (index < 0 || index >= count) {
        throw new IllegalArgumentException(
            "there is no generator " + index + " among " + count + ", counted from 0");
      }
    }
  }

  /**
   * What one generator did in a run, with its times on the caller's clock.
   *
   * @param slackNanos how far those times may be off
   */
  public record Part(List<Schedule> schedules, long slackNanos, boolean completed, double cores) {}

  private final Place place;
  private final Links links;
  private Links.Offset before = Links.Offset.NONE;
  private long startNanos;

  /** Waits for the other generators. */
  public Fleet(Place place) throws IOException, InterruptedException {
    this.place = place;
    this.links = Links.open(place);
  }

  /**
   * Waits until all are ready, and returns the moment at which the run starts.
   *
   * @param plan describes the run, and must be the same for all
   */
  public long start(String plan) throws IOException {
    for (byte[] other : links.exchange(plan.getBytes(UTF_8))) {
      String theirs = new String(other, UTF_8);
      if (!theirs.equals(plan)) {
        throw new IOException(
            "the load generators' flags or earlier writes differ: " + plan + ", and " + theirs);
      }
    }
    before = links.compareClocks();
    awaitAll();
    ByteWriter out = new ByteWriter();
    out.writeLong(System.nanoTime() + (place.count() == 1 ? LEAD_ALONE : LEAD_TOGETHER).toNanos());
    startNanos =
        new ByteReader(links.exchange(out.toArray()).getFirst()).readLong() - before.middleNanos();
    return startNanos;
  }

  /** Returns once every generator has called it. */
  public void awaitAll() throws IOException {
    var _ = links.exchange(new byte[0]);
  }

  /** Waits for the run to end everywhere, and returns the other generators' parts. */
  public List<Part> gather(Part own) throws IOException {
    if (place.count() == 1) {
      return List.of();
    }
    long assumed = before.middleNanos();
    long errorNanos =
        Math.max(before.farthestFrom(assumed), links.compareClocks().farthestFrom(assumed));
    ByteWriter out = new ByteWriter();
    out.writeList(own.schedules, (schedule, to) -> schedule.write(startNanos, to));
    out.writeVarLong(errorNanos);
    out.writeBoolean(own.completed);
    out.writeDouble(own.cores);
    List<byte[]> all = new ArrayList<>(links.exchange(out.toArray()));
    all.remove(place.index());
    return all.parallelStream()
        .map(ByteReader::new)
        .map(in ->
            new Part(
                in.readList(from -> Schedule.read(startNanos, from)),
                in.readVarLong() + errorNanos,
                in.readBoolean(),
                in.readDouble()))
        .toList();
  }

  /** Adds up what every generator found in its own answers. */
  public Verdict total(Verdict own) throws IOException {
    ByteWriter out = new ByteWriter();
    own.write(out);
    return links.exchange(out.toArray()).stream()
        .map(bytes -> Verdict.read(new ByteReader(bytes)))
        .reduce(Verdict.NONE, Verdict::plus);
  }

  @Override
  public void close() throws IOException {
    links.close();
  }
}
