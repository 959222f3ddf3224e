package keystone.query.path;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PendingPathsTest {
  private static final int PATHS = 10_000;

  @Test
  void aRowsPathsAreTakenInTheSameOrderWhateverComesBeforeThemAndHoweverTheyAreCut() {
    assertThat(endsOfLastRow(777, 3000)).hasSize(PATHS).isEqualTo(endsOfLastRow(0, PATHS));
  }

  private static List<Long> endsOfLastRow(int ofEarlierRow, int batchSize) {
    PendingPaths pending = new PendingPaths(true);
    for (int from = -ofEarlierRow; from < PATHS; from += batchSize) {
      Paths paths = new Paths(1, batchSize);
      for (int end = from; end < Math.min(PATHS, from + batchSize); end++) {
        paths.rows().add(end < 0 ? 0 : 1);
        paths.ends().add(0, end, null);
        paths.trails().add(Trail.EMPTY);
      }
      pending.add(paths);
    }
    List<Long> ends = new ArrayList<>();
    while (!pending.isEmpty()) {
      Paths group = pending.take();
      for (int path = 0; path < group.rows().size(); path++) {
        if (group.rows().getInt(path) == 1) {
          ends.add(group.ends().key(path));
        }
      }
    }
    return ends;
  }
}
