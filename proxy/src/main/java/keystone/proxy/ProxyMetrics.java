package keystone.proxy;

import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import keystone.model.ErrorCode;
import keystone.proxy.admission.TeamUsage;
import keystone.proxy.core.ProxyCore;
import keystone.proxy.core.ProxyLoop;
import keystone.proxy.read.ReadCounts;
import keystone.proxy.retry.Refusal;
import keystone.proxy.transaction.Outcomes;
import keystone.runtime.Readings;

/** A proxy's metrics, summed over its proxyLoops. */
@SuppressWarnings("LongDoubleConversion") // Prometheus keeps every value as a double.
final class ProxyMetrics {
  private ProxyMetrics() {}

  static CompletableFuture<Readings> read(
      List<ProxyLoop> proxyLoops, ProxyCore core, int connections, int activeLoops) {
    return ProxyLoop.visit(
            proxyLoops,
            new Readings()
                .gauge(
                    "proxy_memory_bytes",
                    "Memory that large requests hold.",
                    core.memory().takenBytes())
                .counter(
                    "proxy_fetches_spared",
                    "Vertices that were known to have a common value, and were not fetched.",
                    core.outliers().sparedFetches())
                .gauge("proxy_active_threads", "Threads that run quick transactions.", activeLoops)
                .gauge("proxy_connections", "Bolt connections that are open.", connections),
            ProxyMetrics::add)
        .thenApply(out -> addPeriod(out, proxyLoops))
        .thenApplyAsync(out -> addTeams(out, core.teams().usage()));
  }

  private static Readings addPeriod(Readings out, List<ProxyLoop> loops) {
    long nanos =
        loops.stream().mapToLong(each -> each.loop().pacer().periodNanos()).max().orElse(0);
    return out.gauge(
        "proxy_period_seconds", "How long a busy thread lets work gather.", nanos / 1e9);
  }

  private static Readings addTeams(Readings out, List<TeamUsage> teams) {
    for (TeamUsage usage : teams) {
      String team = usage.team();
      out.counters("team_statements", "Runs of a statement or a commit.", "team")
          .add(team, usage.statements());
      out.counters("team_refusals", "Statements refused for overload or quota.", "team")
          .add(team, usage.refusals());
      out.counters("team_cpu_seconds", "CPU here and in storage nodes.", "team")
          .add(team, usage.cpuNanos() / 1e9);
      out.counters("team_cold_reads", "Ranges that were not in memory.", "team")
          .add(team, usage.coldReads());
    }
    return out;
  }

  private static void add(Readings out, ProxyLoop proxyLoop) {
    out.gauge(
        "proxy_open_transactions", "Transactions that are open.", proxyLoop.openTransactions());
    addOutcomes(out, proxyLoop.outcomes());
    addReads(out, proxyLoop.readCounts());
    Readings.Metric slow =
        out.gauges("proxy_slow_node_threads", "Threads whose reads avoid a node as slow.", "node");
    proxyLoop.slowNodes().forEach(node -> slow.add(node, 1));
  }

  private static void addOutcomes(Readings out, Outcomes outcomes) {
    out.histograms("proxy_transaction_seconds", "The life of transactions.", "kind")
        .add("read", outcomes.reads())
        .add("write", outcomes.writes());
    outcomes.stages().addTo(out);
    Readings.Metric errors = out.counters("proxy_errors", "Errors sent to clients.", "code");
    for (ErrorCode code : ErrorCode.values()) {
      errors.add(code.name().toLowerCase(Locale.ROOT), outcomes.failures(code));
    }
    Readings.Metric refusals =
        out.counters("proxy_refusals", "Errors that told clients of an overload.", "cause");
    for (Refusal cause : Refusal.values()) {
      refusals.add(cause.name().toLowerCase(Locale.ROOT), outcomes.refusals(cause));
    }
    out.counter("proxy_replays", "Attempts run again at a new snapshot.", outcomes.replays());
    out.counter(
        "proxy_late_edges", "Edges written with a time that had expired.", outcomes.lateEdges());
  }

  private static void addReads(Readings out, ReadCounts reads) {
    out.counter("proxy_hops", "Hops of queries.", reads.hops())
        .counter("proxy_read_requests", "Read requests to storage nodes.", reads.requests())
        .counter("proxy_reads_reasked", "Answers that lacked a committed write.", reads.reasked())
        .counter("proxy_reads_early", "Requests sent before their version came.", reads.early())
        .counter(
            "proxy_reads_early_repeated", "Those whose answer was dropped.", reads.earlyRepeated())
        .counter(
            "proxy_reads_early_rechecked",
            "Those whose answer was checked.",
            reads.earlyRechecked())
        .counter("proxy_reads_refused", "Answers that refused some target.", reads.refused())
        .counter("proxy_reads_hedged", "Requests also sent to another replica.", reads.hedged())
        .counter("proxy_cold_reads", "Ranges that nodes fetched to answer.", reads.coldReads())
        .counter(
            "proxy_cold_reads_wasted", "Those for a query that failed.", reads.wastedColdReads());
  }
}
