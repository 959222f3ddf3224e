package keystone.model.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keystone.model.catalog.IndexKind;
import keystone.model.catalog.IndexType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No text holds a thread for as long as it takes to index. */
final class LongTextsTest {
  @ParameterizedTest
  @CsvSource({"FULLTEXT, 'word ', 200000", "FULLTEXT, '.... ', 0", "TEXT, 'word ', 1000000"})
  void aJobPausesWithinIt(IndexKind kind, String part, long leastTerms) {
    IndexType type = kind.configured(Map.of());
    int[] pauses = {0};
    Runnable anotherJob =
        () -> {
          pauses[0]++;
          type.terms().forEachTerm("other words", (_, _) -> {});
        };
    Postings.Builder postings = new Postings.Builder(type, List.of(0), anotherJob);

    postings.add(null, _ -> part.repeat(200_000));

    assertThat(pauses[0]).isGreaterThan(100);
    assertThat(postings.terms()).isBetween(leastTerms, leastTerms + 4);
  }

  @Test
  void aReadProposesItToEverySearchUnread() {
    InvertedRows.Builder rows =
        new InvertedRows.Builder(IndexKind.FULLTEXT.configured(Map.of()), List.of(0));
    rows.add(1, null, _ -> "word");
    rows.add(2, null, _ -> "word ".repeat(200_000));
    rows.add(3, null, _ -> "other");

    TermQuery other = new TermQuery.Has(0, new TermSet.Exact("other".getBytes(UTF_8)));
    assertThat(rows.build().find(other, _ -> {})).containsExactly(2, 3);
  }
}
