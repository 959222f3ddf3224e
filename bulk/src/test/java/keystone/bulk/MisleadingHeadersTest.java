package keystone.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A header that would load another graph than its writer meant stops the import. */
final class MisleadingHeadersTest extends ImportFixture {
  @ParameterizedTest
  @ValueSource(
      strings = {"id:ID（A）", "id：ID", "id:ID (A)", "amount:double (EUR)", "n:int]", "id:ID)"})
  void aMistypedAnnotationIsNotAName(String heading) throws IOException {
    assertRefusalOf(heading + ",:LABEL\n1,A\n").contains(heading, "not supported");
  }

  @Test
  void aNameThatLooksLikeAnAnnotationLoadsAsTheRefusalAdvises() throws IOException {
    assertRefusalOf("id:ID,Note: date (utc)\na,b\n").contains("add :string");

    assertThat(graphOf("id:ID,Note: date (utc):string\na,b\n"))
        .containsExactly("A(id='a'){Note: date (utc)='b'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ratio 1:2", "dc:date.issued", "Note: type of customer"})
  void anotherColonIsPartOfAName(String name) throws IOException {
    assertThat(graphOf("id:ID," + name + "\na,b\n")).containsExactly("A(id='a'){" + name + "='b'}");
  }

  @Test
  void aTitleAboveAHeaderThatNamesTheLabelIsSuspected() throws IOException {
    nodes(file("a.csv", "Exported in May\nid:ID,:LABEL\n1,A\n"));
    assertRefusal().contains("--skip-lines");
  }
}
