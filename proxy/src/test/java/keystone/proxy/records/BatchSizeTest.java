package keystone.proxy.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.CatalogLock;
import keystone.query.graph.Graph;
import org.junit.jupiter.api.Test;

final class BatchSizeTest {
  private final BatchSize size = new BatchSize(64);
  private final List<Integer> tried = new ArrayList<>();

  private final Graph graph = fake(Graph.class, (_, _, _) -> true);

  /** Runs the work once. */
  @SuppressWarnings("unchecked")
  private final Transactor transactor =
      fake(Transactor.class, (_, _, arguments) -> ((Function<Graph, ?>) arguments[1]).apply(graph));

  @Test
  void itHalvesUntilItFitsAndGrowsBackSlowly() {
    for (int batch = 0; batch < 4; batch++) {
      run(10, ErrorCode.LIMIT_EXCEEDED);
    }
    assertThat(tried).containsExactly(64, 32, 16, 8, 9, 11, 6, 7);
  }

  @Test
  void itGivesUpWhenEvenOneIsRefused() {
    assertThatThrownBy(() -> run(0, ErrorCode.OVERLOADED)).hasMessage("refused");
    assertThat(tried).endsWith(2, 1);
  }

  @Test
  void anOutageIsNoReasonToShrink() {
    assertThatThrownBy(() -> run(0, ErrorCode.UNAVAILABLE)).hasMessage("refused");
    assertThat(tried).containsExactly(64);
  }

  private static <T> T fake(Class<T> type, InvocationHandler calls) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, calls));
  }

  private void run(int fitting, ErrorCode refusal) {
    size.transact(
        transactor,
        CatalogLock.NO_TICKET,
        (_, most) -> {
          tried.add(most);
          if (most > fitting) {
            throw new KeystoneException(refusal, "refused");
          }
          return true;
        });
  }
}
