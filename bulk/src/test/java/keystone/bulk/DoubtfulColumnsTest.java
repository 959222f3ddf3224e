package keystone.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import keystone.bulk.cell.NumberStyle;
import keystone.bulk.table.ReadOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where the values have two readings, the import asks. Where they leave one, it does not. */
final class DoubtfulColumnsTest extends ImportFixture {
  @ParameterizedTest
  @CsvSource({"1.250, 2.500, 1", "1.251, 980, 1", "-12.345, 100.000, 3"})
  void pointsThatMayGroupThousandsAreAskedAbout(String one, String two, int processes)
      throws IOException {
    parts = processes;
    String csv = "id;amount\n4711;%s\n4712;%s\n".formatted(one, two);
    assertRefusalOf(csv)
        .contains("line 2, column amount", "--thousands-separator", "--type amount=double");
    types.put("amount", "double");
    assertThat(graphOf(csv)).contains("A(id=4711){amount=" + Double.valueOf(one) + "}");
    types.clear();
    reading =
        new ReadOptions(
            UTF_8,
            null,
            null,
            new NumberStyle(true, '.'),
            Set.of(),
            0,
            ReadOptions.Choices.NONE,
            false);
    assertThat(graphOf(csv)).contains("A(id=4711){amount=" + one.replace(".", "") + "}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,amount\n1,1.250\n2,2.500\n",
        "id;amount\n1;1.250\n2;0.500\n",
        "id;amount\n1;1.250\n2;1234.500\n",
        "id;amount\n1;1.251\n2;1234\n",
        "id;amount;rate\n1;1.250;0.5\n2;2.500;0.75\n"
      })
  void butNotIfTheFileShowsThatTheyDoNot(String csv) throws IOException {
    assertThat(graphOf(csv).getFirst()).contains("amount=1.25");
  }

  /** No number would keep the unit, so text is the only reading that loses nothing. */
  @Test
  void numbersWithUnitsStayAsTheyAreWrittenUnlessThePropertyHoldsNumbers() throws IOException {
    String csv = "id,weight\n1,5 kg\n2,7 lb\n";
    List<String> notes = new ArrayList<>();
    onNote = notes::add;
    assertThat(graphOf(csv)).containsExactly("A(id=1){weight='5 kg'}", "A(id=2){weight='7 lb'}");
    assertThat(notes).anyMatch(note -> note.contains("A.weight string"));

    graphOf("id,weight\n3,9\n");
    nodes("A=" + file("b.csv", csv));
    assertRefusal().contains("A.weight is numbers in the cluster", "--type weight=string");
  }

  @Test
  void digitsOfOtherScriptsAreAskedAbout() throws IOException {
    assertRefusalOf("id,n\n1,１２\n2,３．５\n").contains("line 2, column n", "0 to 9", "n=string");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "satz,city,wer\n1,Ulm,a@example.com\n2,Bern,b@example.com\n",
        "satz,city,wer\n0,Ulm,K-4711\n1,Bern,K-815\n",
        "satz,city,wer\n1,Ulm,3\n2,Bern,1\n3,Graz,4\n4,Ulm,2\n"
      })
  void rowNumbersUnderAnyNameAreAskedAboutBesideOtherIds(String csv) throws IOException {
    assertRefusalOf(csv).contains("number the rows", "--nodes A.wer=", "--nodes A.satz=");
    nodes("A.wer=" + file("a.csv", csv));
    load();
    assertThat(cluster.graph()).isNotEmpty().allMatch(vertex -> vertex.startsWith("A(wer="));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "kunde,name,alter\n1,Ann,34\n2,Bo,35\n",
        "kunde,name,seit,umsatz\n1,Ann,2024-01-02T10:00:00Z,1250.5\n2,Bo,2024-01-03T10:00:00Z,800.25\n",
        "kunde,name,email\n1,Ann,shared@example.com\n2,Bo,shared@example.com\n",
        "kunde_id,name,email\n1,Ann,a@example.com\n2,Bo,b@example.com\n"
      })
  void keysMayCountUpIfNothingCompetes(String csv) throws IOException {
    assertThat(graphOf(csv)).hasSize(2).allMatch(vertex -> vertex.startsWith("A(kunde"));
  }

  @ParameterizedTest
  @CsvSource({
    "Person:Person, Person.id|Person.id, 1|2",
    "Person:Person, Person.id|Person.id|creationDate, 1|2|7",
    "Person:Person, creationDate|Person.id|Person.id, 7|1|2",
    "Person.wer:Person.wer, wer|wer, 1|2"
  })
  void endsWithEqualHeadingsLoadInTheirOrder(String ends, String header, String row)
      throws IOException {
    nodes("Person=" + file("person.csv", "id\n1\n2\n"));
    edges("KNOWS:" + ends + "=" + file("knows.csv", header + "\n" + row + "\n"));
    load();
    assertThat(cluster.graph())
        .hasSize(3)
        .anyMatch(line -> line.startsWith("Person(id=1)-KNOWS->Person(id=2)"));
  }

  @ParameterizedTest
  @CsvSource({
    "Person:Person, person_id|friend_id|person_id|name, 1|2|1|Ann, friend_id",
    "Person:Person, person_id|person_id|name|friend_id, 1|1|Ann|2, friend_id",
    "Person:Person, friend_id|person_id|person_id, 2|1|1, friend_id",
    "Person:Person, person_id|friend_id|person_id, 1|2|3, friend_id",
    "Person:Person, person_id|knows|person_id, 1|2|1, knows",
    "Person:Person, person_id|knows|person_id, 1|2|, knows",
    "Person.person_id:Person, person_id|friend_id|person_id, 1|2|1, friend_id"
  })
  void aColumnThatAJoinRepeatsIsNotBothEnds(String ends, String header, String row, String other)
      throws IOException {
    nodes("Person=" + file("person.csv", "id\n1\n2\n3\n"));
    edges("KNOWS:" + ends + "=" + file("knows.csv", header + "\n" + row + "\n"));
    assertRefusal().contains("KNOWS:Person.person_id:Person." + other + "=");
  }

  @Test
  void theFlagThatIsSuggestedForAJoinLoadsIt() throws IOException {
    endsWithEqualHeadingsLoadInTheirOrder(
        "Person.person_id:Person.friend_id", "person_id|friend_id|person_id|name", "1|2|1|Ann");
  }

  @Test
  void threeEqualHeadingsAreRefused() throws IOException {
    nodes("Person=" + file("person.csv", "id\n1\n2\n"));
    edges("KNOWS:Person:Person=" + file("knows.csv", "Person.id|Person.id|Person.id\n1|2|1\n"));
    assertRefusal().contains("knows.csv, header");
  }
}
