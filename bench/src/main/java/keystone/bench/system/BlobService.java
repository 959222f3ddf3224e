package keystone.bench.system;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Locale;
import keystone.bench.report.Result;
import keystone.bench.workload.Traffic;
import keystone.blob.service.Faults;

/** The counters and the faults of a local cluster's blob service. */
public record BlobService(InetSocketAddress address) {
  private static final Duration QUIET = Duration.ofSeconds(4);

  /** An idle node still flushes a partition now and then. */
  private static final long TRICKLE_BYTES = 256 << 10;

  /** What the service has done, since it started or in some span of time. */
  public record Totals(long gets, long getBytes, long puts, long putBytes, long storedBytes) {
    /** The stored bytes become how much they grew. */
    public Totals since(Totals earlier) {
      return new Totals(
          gets - earlier.gets,
          getBytes - earlier.getBytes,
          puts - earlier.puts,
          putBytes - earlier.putBytes,
          storedBytes - earlier.storedBytes);
    }

    /** Shares a run's traffic out, warming and merges included, among its requests. */
    public String describe(Result run) {
      double traversals = Math.max(1, run.timings().of(Traffic.TRAVERSALS).answers());
      double writes = Math.max(1, run.timings().of(Traffic.WRITES).answers());
      return String.format(
          Locale.ROOT,
          "Blob store: %.3f GETs and %.0f bytes a traversal; %.4f PUTs and %.0f bytes a write",
          gets / traversals,
          getBytes / traversals,
          puts / writes,
          putBytes / writes);
    }
  }

  public Totals totals() throws IOException {
    JsonNode json = new ObjectMapper().readTree(HttpPorts.call("GET", address, "/_stats"));
    return new Totals(
        json.path("gets").asLong(),
        json.path("getBytes").asLong(),
        json.path("puts").asLong(),
        json.path("putBytes").asLong(),
        json.path("storedBytes").asLong());
  }

  public void setFaults(Faults faults) throws IOException {
    HttpPorts.call(
        "PUT",
        address,
        "/_faults?medianLatencyMillis=%s&p99LatencyMillis=%s&bytesPerSecond=%s&errorRate=%s"
            .formatted(
                faults.medianLatencyMillis(),
                faults.p99LatencyMillis(),
                faults.bytesPerSecond(),
                faults.errorRate()));
  }

  /** Has a share of requests answered with 503, until the result is closed. */
  public Closeable throttle(double share) throws IOException {
    HttpPorts.call("PUT", address, "/_faults?errorRate=" + share);
    return () -> HttpPorts.call("PUT", address, "/_faults?errorRate=0");
  }

  /** Lets a loaded cluster settle at full speed, and then gives the service a cloud's latency. */
  public void slowOnceQuiet(long bytesPerSecond) throws IOException, InterruptedException {
    setFaults(Faults.NONE);
    awaitQuiet();
    setFaults(new Faults(25, 120, bytesPerSecond, 0));
  }

  /** Waits until the merges and the filling of caches that follow a load have ended. */
  public void awaitQuiet() throws IOException, InterruptedException {
    Totals before;
    Totals now = totals();
    do {
      Thread.sleep(QUIET);
      before = now;
      now = totals();
    } while (now.since(before).getBytes + now.since(before).putBytes > TRICKLE_BYTES);
  }
}
