package keystone.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Set;
import keystone.bulk.cell.NumberStyle;
import keystone.bulk.table.ReadOptions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A column of numbers is read as numbers or refused, however they are written. */
final class NumberStylesTest extends ImportFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          true  | .   | 1.250          | 80,5  | 1250.0     | 80.5
          true  | .   | 1.250          | 2.500 | 1250       | 2500
          true  | .   | -1.234.567,25  | 7,25  | -1234567.25 | 7.25
          true  | " " | 1 250          | 80,5  | 1250.0     | 80.5
          true  | " " | 1\u202f250,5   | 80,5  | 1250.5     | 80.5
          false | ,   | 1,250.75       | 80.5  | 1250.75    | 80.5
          false | ,   | 12,34,567      | 80    | 1234567    | 80
          false | " " | 1\u00a0250     | 80    | 1250       | 80
          false | '   | 1’250.5        | 1'000 | 1250.5     | 1000.0
          false | _   | 1_000_000      | 80    | 1000000    | 80
          """)
  void groupedDigitsLoadAsTheRefusalAdvises(
      boolean comma, char separator, String one, String two, String first, String second)
      throws IOException {
    use(comma, null);
    assertRefusalOf(column(one, two))
        .contains("line 2, column v", "--thousands-separator \"" + separator + "\"", "v=string");
    use(comma, separator);
    assertThat(graphOf(column(one, two)))
        .containsExactly("A(id=1){v=" + first + "}", "A(id=2){v=" + second + "}");
  }

  @ParameterizedTest
  @CsvSource({"80.5, 3.25", "1.25, 7", "0.250, 1", "1.5e3, 2"})
  void aDecimalPointIsRefusedUnderADecimalComma(String one, String two) throws IOException {
    for (Character separator : new Character[] {null, '.'}) {
      use(true, separator);
      assertRefusalOf(column(one, two)).contains(one, "Leave out --decimal-comma");
    }
  }

  @Test
  void aDeclaredColumnNamesTheFlagToo() throws IOException {
    types.put("v", "double");
    use(true, null);
    assertRefusalOf(column("1.250", "80,5")).contains("--thousands-separator");
    use(true, '.');
    assertThat(graphOf(column("1.250", "80,5"))).contains("A(id=1){v=1250.0}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\u22125", "(5.50)", "5-", "$12.50", "1 250,50 €", "12%"})
  void aSignOrAUnitDoesNotTurnNumbersIntoText(String cell) throws IOException {
    assertRefusalOf(column(cell, "7")).contains(cell, "plain sign", "--type v=string");
  }

  @Test
  void norDoPlaceholdersHoweverMany() throws IOException {
    assertRefusalOf("id;v\n1;NULL\n2;NaN\n3;7\n").contains("'NULL'", "--null-text");
    assertRefusalOf(column("N/A", "true")).contains("'N/A'", "--null-text");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"192.168.100.200", "1.2.3", "01.02.2024", "+49 151 234 567", "555-1234", "NA"})
  void otherTextStaysText(String cell) throws IOException {
    use(true, '.');
    assertThat(graphOf(column(cell, cell))).contains("A(id=1){v='" + cell + "'}");
  }

  @Test
  void oneCharacterCannotMarkBoth() {
    assertThatThrownBy(() -> new NumberStyle(false, '.')).hasMessageContaining("--decimal-comma");
  }

  private void use(boolean decimalComma, @Nullable Character thousands) {
    NumberStyle style = new NumberStyle(decimalComma, thousands);
    reading =
        new ReadOptions(UTF_8, null, null, style, Set.of(), 0, ReadOptions.Choices.NONE, false);
  }

  private static String column(String one, String two) {
    return "id;v\n1;" + one + "\n2;" + two + "\n";
  }
}
