package keystone.bench.report;

import java.util.List;
import java.util.Map;
import keystone.bench.check.Verdict;
import keystone.bench.workload.Traffic;

/**
 * One run at a fixed rate, with its answers checked.
 *
 * @param rate traversals offered each second
 * @param completed false if the run was stopped early as hopeless
 * @param serverCores cores kept busy, by role; empty if the server's processes are not known
 * @param events what was done to the servers, and when
 * @param stalls the background work that did not keep completing
 */
public record Result(
    double rate,
    boolean completed,
    Timings timings,
    Verdict traversals,
    Verdict cold,
    Map<String, Double> serverCores,
    double loadCores,
    List<String> events,
    List<String> stalls) {

  /**
   * Whether traversals and writes kept their 99th percentile within the limit, and nothing stalled.
   */
  public boolean held() {
    return completed
        && stalls.isEmpty()
        && timings.of(Traffic.TRAVERSALS).withinLimit()
        && timings.of(Traffic.WRITES).withinLimit();
  }

  public Verdict verdict() {
    return traversals.plus(cold);
  }

  public double busyCores() {
    return serverCores.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  /** All the servers' CPU time, the other streams' included, over one stream's answers. */
  public double cpuMicrosPer(Traffic stream) {
    return busyCores() * 1e6 / Math.max(1, timings.perSecond(timings.of(stream)));
  }
}
