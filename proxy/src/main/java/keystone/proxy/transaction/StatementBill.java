package keystone.proxy.transaction;

import keystone.proxy.admission.TransactionMeter;
import keystone.proxy.management.StatementCosts;
import keystone.query.graph.StatementCost;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/** Divides a transaction's costs among its statements. The last one also pays for the commit. */
final class StatementBill {
  private final StatementCosts costs;
  private final TransactionMeter meter;
  private final Loop loop;
  private final String team;
  private @Nullable String statement;
  private long calls;
  private long elapsedNanos;
  private long billedCpuNanos;
  private long billedColdReads;

  StatementBill(StatementCosts costs, TransactionMeter meter, Loop loop, String team) {
    this.costs = costs;
    this.meter = meter;
    this.loop = loop;
    this.team = team;
  }

  /** The client has sent a statement. */
  void open(String redactedText) {
    settle();
    statement = redactedText;
    calls = 1;
  }

  /** For a batch, whose call and time are its statement's. */
  void openForBatch(String redactedText) {
    statement = redactedText;
  }

  void addElapsed(long nanos) {
    elapsedNanos += calls * nanos;
  }

  void settle() {
    if (statement != null) {
      costs.add(
          new StatementCost(
              team,
              statement,
              calls,
              meter.cpuNanos() - billedCpuNanos,
              elapsedNanos,
              meter.coldReads() - billedColdReads),
          loop.epochMillis());
      billedCpuNanos = meter.cpuNanos();
      billedColdReads = meter.coldReads();
      elapsedNanos = 0;
      statement = null;
    }
  }
}
