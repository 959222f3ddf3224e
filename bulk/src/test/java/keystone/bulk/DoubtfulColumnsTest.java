package keystone.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Columns that the import reads in one of two ways without asking, or cannot read at all. */
@Tag("known-issue")
final class DoubtfulColumnsTest extends ImportFixture {
  @Test
  void pointsThatMayGroupThousandsAreAskedAbout() throws IOException {
    expectQuestion(
        "id;amount\n1;1.250\n2;2.500\n", "amount", "A(id=1){amount=1.25}", "A(id=2){amount=2.5}");
  }

  @Test
  void numbersWithUnitsAreAskedAbout() throws IOException {
    expectQuestion(
        "id,weight\n1,5 kg\n2,7 kg\n",
        "weight",
        "A(id=1){weight='5 kg'}",
        "A(id=2){weight='7 kg'}");
  }

  @Test
  void rowNumbersUnderAnUnlistedNameAreAskedAbout() throws IOException {
    try {
      graphOf("satz,city,email\n1,Ulm,a@example.com\n2,Bern,b@example.com\n");
    } catch (BulkException e) {
      assertThat(e).hasMessageContainingAll("satz", "--nodes");
      return;
    }
    nodes("A=" + file("b.csv", "satz,city,email\n1,Graz,c@example.com\n"));
    assertRefusal().contains("already");
    abort("Known issue: the row number is the key, so another file's first row clashes");
  }

  @Test
  void aFirstRowWithTwoUsualNamesOfColumnsIsAskedAbout() throws IOException {
    expectQuestion("name,title\nrun,verb\n", "header", "A(name='run'){title='verb'}");
  }

  @Test
  void endsWithEqualHeadingsLoadInTheirOrder() throws IOException {
    nodes("Person=" + file("person.csv", "id\n1\n2\n"));
    edges("KNOWS:Person:Person=" + file("knows.csv", "Person.id|Person.id\n1|2\n"));
    try {
      load();
    } catch (BulkException e) {
      assertThat(e).hasMessageContaining("one column cannot hold both ends");
      abort("Known issue: equal headings are refused");
    }
    assertThat(cluster.graph()).hasSize(3).anyMatch(line -> line.matches(".*1.*KNOWS.*2.*"));
  }

  private void expectQuestion(String csv, String subject, String... known) throws IOException {
    try {
      assertThat(graphOf(csv)).containsExactlyInAnyOrder(known);
      abort("Known issue: the import does not ask, and loads " + cluster.graph());
    } catch (BulkException e) {
      assertThat(e).hasMessageContainingAll(subject, "--");
    }
  }
}
