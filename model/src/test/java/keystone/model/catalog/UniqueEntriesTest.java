package keystone.model.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import keystone.model.VertexId;
import keystone.model.value.CypherDuration;
import keystone.model.value.Values;
import org.junit.jupiter.api.Test;

class UniqueEntriesTest {
  private static final Unique UNIQUE =
      new Unique(
          1, "u", 1, List.of(0), Unique.FIRST_ENTRY_LABEL, Unique.State.READY, 0, Unique.NO_WORKER);

  @Test
  void aValueRulesOutAnEntryExactlyIfTheirValuesAreEqual() {
    List<Object> values =
        List.of(
            0L,
            0.0,
            -0.0,
            1L,
            1.0,
            1.5,
            "1",
            "",
            true,
            false,
            Long.MAX_VALUE,
            0x1p63,
            Long.MIN_VALUE,
            -0x1p63,
            1L << 53,
            (1L << 53) + 1,
            0x1p53,
            Double.POSITIVE_INFINITY,
            Double.NaN,
            new byte[] {1},
            new byte[] {1},
            List.of(),
            List.of(1L),
            List.of(1.0),
            List.of(1L, 1L),
            List.of(Double.NaN),
            List.of("1"),
            LocalDate.EPOCH,
            LocalDate.EPOCH.atStartOfDay(ZoneOffset.UTC),
            LocalDate.EPOCH.atStartOfDay(ZoneId.of("UTC")),
            CypherDuration.of(0, 1, 0, 0),
            CypherDuration.of(0, 0, 86_400, 0));
    for (Object one : values) {
      for (Object other : values) {
        VertexId entry = UniqueEntries.of(UNIQUE, List.of(one));
        assertThat(
                entry != null && UniqueEntries.ofAllEqual(UNIQUE, List.of(other)).contains(entry))
            .as("%s and %s", one, other)
            .isEqualTo(Boolean.TRUE.equals(Values.equal(one, other)));
      }
    }
  }

  @Test
  void severalValuesDoNotRunTogether() {
    assertThat(UniqueEntries.of(UNIQUE, List.of("ab", "c")))
        .isNotEqualTo(UniqueEntries.of(UNIQUE, List.of("a", "bc")));
    assertThat(UniqueEntries.of(UNIQUE, List.of(List.of(), List.of(1L))))
        .isNotEqualTo(UniqueEntries.of(UNIQUE, List.of(List.of(1L), List.of())));
  }

  /** The digest of the bytes 5, 1 and 'a'. */
  @Test
  void theStoredKeyNeverChanges() {
    assertThat(UniqueEntries.of(UNIQUE, List.of("a")))
        .isEqualTo(VertexId.of(Unique.FIRST_ENTRY_LABEL, "8XzjT/tsdPdY6cxzw4vf6A"));
  }
}
