package keystone.model.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only the traces of a rebuild on both sides of a checkpoint cost it its entries (K5). */
final class DoubtedEntriesTest {
  @ParameterizedTest
  @CsvSource({
    "5, 0, 20, 2, false",
    "0, 0, 20, 2, true",
    "5, 100, 20, 2, true",
    "5, 0, 10, 2, true",
    "5, 0, 20, 1, true"
  })
  void entriesServeUnlessEveryTraceIsThere(
      long knownThen, int percentChecked, long knownToday, int idToday, boolean serve) {
    Catalog then = catalog(10, knownThen, 1, percentChecked);

    Catalog read = DoubtedEntries.forReading(then, catalog(30, knownToday, idToday, 0));

    assertThat(read.uniques().getFirst().isReady()).isTrue();
    assertThat(read.uniques().getFirst().findsVertices()).isEqualTo(serve);
    assertThat(read.version() == then.version()).isEqualTo(serve);
  }

  private static Catalog catalog(long version, long fencesKnownFrom, int id, int percentChecked) {
    Catalog empty = Catalog.EMPTY;
    Unique unique =
        new Unique(
            id,
            "u",
            0,
            List.of(0),
            Unique.FIRST_ENTRY_LABEL,
            Unique.State.READY,
            percentChecked,
            0);
    FenceHistory.Rise rise =
        new FenceHistory.Rise(
            fencesKnownFrom, new WriteScope(Set.of(), Set.of(), false), List.of());
    return new Catalog(
        version,
        version,
        empty.labels(),
        empty.types(),
        empty.properties(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(unique),
        List.of(),
        List.of(),
        0,
        List.of(),
        new FenceHistory(List.of(rise)),
        empty.feed(),
        empty.access());
  }
}
