package keystone.bench.executor;

import com.sun.management.ThreadMXBean;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import keystone.bench.graph.FraudGraph;
import keystone.bench.graph.Period;
import keystone.bench.workload.Operation;
import keystone.bench.workload.Statements;
import keystone.query.QueryEngine;

/**
 * Times each of the workload's statements in the executor, decoding included, beside forms of it
 * that are written to defeat one optimisation each. All forms of a statement must give the same
 * rows.
 */
public final class ExecutorTimer {
  private static final int REQUESTS = 2_000;
  private static final int WARM_UP_PASSES = 15;
  private static final int PASSES = 31;

  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final QueryEngine engine = new QueryEngine();
  private final FraudGraph graph;
  private final List<Map<String, Object>> requests = new ArrayList<>();
  private long rowsReturned;

  private record Form(String name, String text, ReplayedGraph reads, long[] passNanos) {}

  /** Draws the requests' accounts uniformly. */
  public ExecutorTimer(FraudGraph graph) {
    this.graph = graph;
    SplittableRandom random = new SplittableRandom(graph.spec().seed());
    for (int i = 0; i < REQUESTS; i++) {
      Map<String, Object> request = new HashMap<>(Map.of("amount", 1L, "risk", 1L, "flagged", 1L));
      request.put("id", graph.accountId(random.nextLong(graph.spec().accounts())));
      request.put("payee", graph.accountId(random.nextLong(graph.spec().accounts())));
      request.put("device", graph.deviceId(random.nextLong(graph.spec().devices())));
      request.put("since", (long) Period.HALF_YEAR.fromSeconds());
      request.put("ts", (long) Period.END_SECONDS);
      requests.add(request);
    }
  }

  /** Prints a line for each form: those that the workload sends, and the others if asked. */
  public void run(boolean alternatives, PrintStream out) {
    List<Form> forms = recordAll(alternatives);
    for (int pass = -WARM_UP_PASSES; pass < PASSES; pass++) {
      for (Form form : forms) {
        long start = System.nanoTime();
        replay(form);
        form.passNanos()[Math.max(0, pass)] = System.nanoTime() - start;
      }
    }
    out.printf(
        "%-30s %8s %9s %6s %9s %9s%n",
        "for each request", "µs", "KB heap", "reads", "vertices", "KB read");
    for (Form form : forms) {
      long allocated = threads.getCurrentThreadAllocatedBytes();
      replay(form);
      allocated = threads.getCurrentThreadAllocatedBytes() - allocated;
      Arrays.sort(form.passNanos());
      out.printf(
          "%-30s %8.1f %9.1f %6.1f %9.1f %9.2f%n",
          form.name(),
          form.passNanos()[PASSES / 2] / 1e3 / REQUESTS,
          allocated / 1e3 / REQUESTS,
          (double) form.reads().reads() / REQUESTS,
          (double) form.reads().verticesAsked() / REQUESTS,
          form.reads().answerBytes() / 1e3 / REQUESTS);
    }
    out.printf("%,d rows returned%n", rowsReturned);
  }

  private List<Form> recordAll(boolean alternatives) {
    Statements product = Statements.of("keystone");
    Statements others = Statements.of("executor");
    List<Form> forms = new ArrayList<>();
    for (Operation operation : Operation.ALL) {
      if (operation == Operation.EXPIRE
          || (!operation.writes() && !Operation.TRAVERSALS.contains(operation))) {
        continue;
      }
      forms.add(form(operation.label(), product));
      List<List<?>> expected = record(forms.getLast());
      for (String name : alternatives ? others.forms(operation) : List.<String>of()) {
        forms.add(form(name, others));
        if (!record(forms.getLast()).equals(expected)) {
          throw new IllegalStateException(name + " gives other rows than " + operation.label());
        }
      }
    }
    return forms;
  }

  private Form form(String name, Statements statements) {
    return new Form(
        name,
        statements.text(name),
        new ReplayedGraph(new GeneratedReads(graph)),
        new long[PASSES]);
  }

  private List<List<?>> record(Form form) {
    List<List<?>> rows = new ArrayList<>();
    for (Map<String, Object> request : requests) {
      form.reads().beginTransaction();
      engine
          .prepare(form.text(), GeneratedReads.CATALOG)
          .run(form.reads(), request, row -> rows.add(Arrays.asList(row)));
    }
    return rows;
  }

  private void replay(Form form) {
    form.reads().rewind();
    for (Map<String, Object> request : requests) {
      form.reads().beginTransaction();
      engine
          .prepare(form.text(), GeneratedReads.CATALOG)
          .run(form.reads(), request, _ -> rowsReturned++);
    }
  }
}
