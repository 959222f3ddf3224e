package keystone.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import keystone.bulk.table.ReadOptions.Choices;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An import keeps every value, or stops and names the flag that chooses between two readings. */
class KeptValuesTest extends ImportFixture {
  private static final String BY_R =
      "\"id\",\"country\",\"score\"\n1,\"NA\",5\n2,NA,NA\n3,\"FR\",7\n";

  @Test
  void theAdviceForANullTextReachesOneColumn() throws IOException {
    List<String> notes = new ArrayList<>();
    onNote = notes::add;
    String csv = "id,country,score\n1,NA,5\n2,DE,NA\n3,FR,7\n";
    assertRefusalOf(csv).contains("--null-text score=NA");

    readWith(Choices.NONE, "score=NA");
    assertThat(graphOf(csv)).contains("A(id=1){country='NA', score=5}", "A(id=2){country='DE'}");
    assertThat(notes).containsOnlyOnce("Cells of score that --null-text emptied: 1");
  }

  @Test
  void aQuotedNullTextInAColumnOfTextHasTwoReadings() throws IOException {
    readWith(Choices.NONE, "NA");
    assertRefusalOf(BY_R).contains("line 2, column country", "--no-quoted-nulls", "--quoted-nulls");
    types.put("country", "string");
    assertRefusalOf(BY_R).contains("--no-quoted-nulls");

    readWith(new Choices(null, false, false), "NA");
    assertThat(graphOf(BY_R)).contains("A(id=1){country='NA', score=5}", "A(id=2)");
    readWith(new Choices(null, true, false), "NA");
    assertThat(graphOf(BY_R)).contains("A(id=1){score=5}", "A(id=2)");
  }

  @Test
  void amongNumbersItHasOne() throws IOException {
    readWith(Choices.NONE, "NA");
    assertThat(graphOf("\"id\",\"score\"\n\"1\",\"5\"\n\"2\",\"NA\"\n"))
        .containsExactly("A(id=1){score=5}", "A(id=2)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id,name", "id:ID,name"})
  void foldersGiveColumnsToTextFilesToo(String header) throws IOException {
    String first = file("year=2024/country=DE/0.csv", header + "\na,Ann\n");
    String second = file("year=2025/country=__HIVE_DEFAULT_PARTITION__/0.csv", header + "\nb,Bo\n");
    types.put("year", "long");
    nodes("A=" + first + "," + second);
    edges("T:A:A=" + file("day=5/0.csv", "from,to\na,b\n"));
    load();

    assertThat(cluster.graph())
        .containsExactly(
            "A(id='a')-T->A(id='b'){day=5}",
            "A(id='a'){country='DE', name='Ann', year=2024}",
            "A(id='b'){name='Bo', year=2025}");
  }

  @Test
  void suchAColumnIsNoSignOfAHeader() throws IOException {
    nodes("A=" + file("year=2024/0.csv", "user,Ann\nadmin,Bo\n"));
    assertRefusal().contains("header");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"rdfs:label,dc:date", "dc:title,dc:date", "osm:id,name", "RDFS:LABEL,name"})
  void aHeadingWithAPrefixIsNotTakenForAnAnnotation(String headings) throws IOException {
    String csv = "id," + headings + "\n1,Ulm,2024-01-05\n";
    assertRefusalOf(csv).contains("--no-annotations", "--annotations");

    readWith(new Choices(false, null, false));
    String[] names = headings.split(",", -1);
    assertThat(graphOf(csv).getFirst())
        .startsWith("A(id=1)")
        .contains(names[0] + "='Ulm'", names[1] + "='2024-01-05'");
  }

  @Test
  void norBesideAnIdColumn() throws IOException {
    assertRefusalOf("id:ID,rdfs:label\na,Ulm\n").contains("Add :string", "--annotations");
    assertThat(graphOf("id:ID,rdfs:label:string\na,Ulm\n"))
        .containsExactly("A(id='a'){rdfs:label='Ulm'}");
  }

  @Test
  void theFlagsLeaveNeo4jsOwnHeadersAlone() throws IOException {
    readWith(new Choices(false, null, false));
    assertThat(graphOf("id:ID,born:date\na,2024-01-05\n"))
        .containsExactly("A(id='a'){born=2024-01-05}");

    readWith(new Choices(true, null, false));
    assertThat(graphOf("key:id,born:date\na,2024-01-05\n"))
        .containsExactly("A(key='a'){born=2024-01-05}");
  }
}
