package keystone.monitor.page;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.monitor.http.Site;
import keystone.monitor.http.Visitors;
import keystone.proxy.access.Identity;
import keystone.proxy.core.ProxyLoop;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;
import keystone.query.PreparedStatement;
import keystone.query.result.Summary;
import org.jspecify.annotations.Nullable;

/** Runs a statement from the page, as a transaction of its own. */
final class QueryBox {
  private static final TransactionOptions OPTIONS =
      new TransactionOptions(false, 60_000, Map.of("app", "status page"));

  /**
   * What the page shows of a result.
   *
   * @param cut whether rows, or parts of the drawing, were left out
   * @param plan for EXPLAIN and PROFILE, as Bolt carries it
   */
  record Answer(
      List<String> columns,
      List<List<String>> rows,
      boolean cut,
      List<Drawing.Vertex> vertices,
      List<Drawing.Edge> edges,
      Map<String, Long> changes,
      @Nullable Map<String, Object> plan) {}

  private QueryBox() {}

  /** Blocks a fiber of the proxyLoop. */
  static Answer run(ProxyLoop proxyLoop, Identity identity, Site.Request request) {
    String text = Json.text(request.body(), "statement");
    Transaction transaction = proxyLoop.begin(OPTIONS.from(Visitors.clientOf(request)), identity);
    try (transaction) {
      request
          .abandoned()
          .thenRunAsync(
              () ->
                  transaction.terminate(
                      new KeystoneException(ErrorCode.TERMINATED, "The page has gone")),
              proxyLoop.loop());
      PreparedStatement statement = transaction.prepare(text);
      Drawing drawing = new Drawing();
      Summary summary =
          transaction.runAndCommit(
              statement,
              new HashMap<>(),
              row -> {
                if (!drawing.add(row) && statement.kind() == PreparedStatement.Kind.READ) {
                  throw new Transaction.NoMoreRowsWanted();
                }
              });
      Map<String, Long> changes = new TreeMap<>();
      summary.counters().forEach((counter, count) -> changes.put(counter.boltName(), count));
      return new Answer(
          statement.columns(),
          drawing.rows(),
          drawing.isCut(),
          drawing.vertices(),
          drawing.edges(),
          changes,
          summary.profile() == null ? summary.plan() : summary.profile());
    } catch (StackOverflowError _) {
      throw transaction.explain(
          new KeystoneException(ErrorCode.LIMIT_EXCEEDED, "A query or value nests too deeply"));
    }
  }
}
