package keystone.cypher;

import static org.assertj.core.api.Assertions.assertThat;

import keystone.cypher.parse.Redaction;
import org.junit.jupiter.api.Test;

final class RedactionTest {
  @Test
  void stringsNumbersAndCommentsAreLeftOut() {
    String text =
        """
        // for Ada
        MATCH (a:Account2 {name: 'O\\'Brien', iban: "GB29 // NWBK"}) /* card 4111 */
        WHERE a.id IN [4111, -1.5e3, .5, 0x1F, 0o17, 1_000] AND a.born = date('1990-01-02')
        RETURN a.`x y`, $p1\
        """;
    Cypher.compile(text);
    assertThat(Redaction.withoutLiterals(text, 500))
        .isEqualTo(
            "MATCH (a:Account2 {name: ?, iban: ?}) WHERE a.id IN [?, -?, ?, ?, ?, ?] AND a.born = date(?) RETURN a.`x y`, $p1");
  }

  @Test
  void aCutNeverShowsPartOfAString() {
    String text = "RETURN 'Ada Lovelace' AS name";
    for (int length = 0; length < text.length(); length++) {
      assertThat("RETURN ? AS name").startsWith(Redaction.withoutLiterals(text, length));
    }
  }
}
