package keystone.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keystone.bulk.cell.ScalarType;
import keystone.bulk.crew.Share;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Unique;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ends are found by one property, which is printed and never guessed. */
class EndPropertiesTest extends ImportFixture {
  private static final String ACCOUNTS = "id,number,name\n1,2,Ann\n2,1,Bo\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "from_account_number,to_account_number",
        "from_number,to_number",
        "fromNumber,toNumber",
        "FROMNUMBER,TONUMBER",
        "number1,number2",
        "payer number,payee number"
      })
  void aHeadingThatNamesAnotherUniquePropertyStopsIt(String header) throws IOException {
    cluster.declareUnique("Account", "number");
    nodes("Account=" + file("accounts.csv", ACCOUNTS));
    load();
    String transfers = file("transfers.csv", header + "\n1,2\n");

    edges("T:Account:Account=" + transfers);
    assertRefusal().contains("write Account@id", "write Account@number");

    edges("T:Account@number:Account@number=" + transfers);
    edges("U:Account@id:Account@id=" + transfers);
    load();
    assertThat(cluster.graph())
        .contains("Account(id=2)-T->Account(id=1)", "Account(id=1)-U->Account(id=2)");
  }

  @Test
  void soDoesOneThatNamesAnotherColumnOrStoredProperty() throws IOException {
    String transfers = "T:Account:Account=" + file("t.csv", "from_number,to_number\n1,2\n");
    nodes("Account=" + file("accounts.csv", ACCOUNTS));
    edges(transfers);
    assertRefusal().contains("property number", "write Account@id");

    nodes("Account=" + file("accounts.csv", ACCOUNTS));
    load();
    edges(transfers);
    assertRefusal().contains("property number", "write Account@id");
  }

  @Test
  void aReferenceAmongTheVerticesColumnsDoesNot() throws IOException {
    List<String> notes = new ArrayList<>();
    onNote = notes::add;
    String staff = file("staff.csv", "id,manager_id,source\n1,2,web\n2,2,mail\n");
    nodes("Staff=" + staff);
    edges("UNDER:Staff.id:Staff.manager_id=" + staff);
    edges("KNOWS:Staff:Staff=" + file("knows.csv", "source,target\n1,2\n"));

    assertThat(load().edges()).isEqualTo(3);
    assertThat(notes).contains("UNDER finds its starts by Staff@id, and its ends by Staff@id");
  }

  @Test
  void aFlagsLabelDoesNotHideAHeadingsProperty() throws IOException {
    cluster.declareUnique("A", "number");
    nodes("A=" + file("accounts.csv", ACCOUNTS));
    edges("T:A:A=" + file("t.csv", ":START_ID(A@number),:END_ID(A@number)\n1,2\n"));
    load();
    assertThat(cluster.endsOfEdges("name")).containsExactly("'Bo'->'Ann'");
  }

  @Test
  void theAdviceForColumnsKeepsTheProperty() throws IOException {
    cluster.declareUnique("Account", "number");
    nodes("Account=" + file("accounts.csv", ACCOUNTS));
    edges("T:Account@number:Account@number=" + file("t.csv", "left,right,n\n1,2,3\n"));
    assertRefusal().contains("--edges T:Account@number.left:Account@number.right=");
  }

  @Test
  void theOrderOfConstraintsDecidesNothing() throws IOException {
    cluster.declareUnique("C", "number");
    cluster.declareUnique("C", "id");
    String paid = file("paid.csv", "from,to\n1,2\n");
    nodes("C=" + file("c.csv", ACCOUNTS));
    edges("PAID:C:C=" + paid);
    load();

    edges("PAID:C:C=" + paid);
    assertRefusal().contains("write C@id", "write C@number");
    nodes("C=" + file("numbers.csv", "number,name\n3,Cy\n"));
    edges("PAID:C:C=" + paid);
    assertRefusal().contains("write C@id", "write C@number");
    nodes("C=" + file("more.csv", "number,id,name\n3,4,Cy\n"));
    edges("PAID:C:C=" + paid);
    load();

    assertThat(cluster.endsOfEdges("name")).containsExactly("'Ann'->'Bo'", "'Ann'->'Bo'");
  }

  @Test
  void filesThatGoByDifferentPropertiesShareNoIds() throws IOException {
    cluster.declareUnique("C", "id");
    cluster.declareUnique("C", "number");
    nodes("C=" + file("stored.csv", "id,name\n3,Stored\n"));
    load();
    for (String end : List.of("C", "C@id")) {
      nodes("C.id=" + file("ids.csv", "id,name\n1,Ann\n"));
      nodes("C.number=" + file("numbers.csv", "number,name\n3,Cy\n"));
      edges("KNOWS:%1$s:%1$s=".formatted(end) + file("knows.csv", "from,to\n1,3\n"));
      if (end.equals("C")) {
        assertRefusal().contains("write C@id", "write C@number");
      }
    }
    load();
    assertThat(cluster.endsOfEdges("name")).containsExactly("'Ann'->'Stored'");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void everyRowThatAConstraintBindsCanBeAnEnd(int processes) throws IOException {
    parts = processes;
    memoryBytes = 8 << 20;
    cluster.declareUnique("Person", "id");
    nodes("Person=" + file("stored.csv", "id,name\n0,n0\n"));
    load();
    skipDangling = true;
    nodes("Client:Person=" + file("clients.csv", "id,name\n1,n1\n2,n2\n"));
    nodes("Person=" + file("people.csv", "id,name\n3,n3\n"));
    String rows =
        IntStream.range(0, 25_000)
            .mapToObj(row -> row % 5 + "," + row / 5 % 5 + "," + row + "\n")
            .collect(Collectors.joining());
    edges("KNOWS:Person:Person=" + file("knows.csv", "from,to,n\n" + rows));

    ImportSummary loaded = load();

    assertThat(List.of(loaded.edges(), loaded.skippedEdges())).containsExactly(16_000L, 9_000L);
    assertThat(cluster.endsOfEdges("name")).filteredOn("'n2'->'n0'"::equals).hasSize(1_000);
    assertThat(cluster.graph()).contains("Client(id=1)-KNOWS->Client(id=2){n=11}");
  }

  @Test
  void moreStoredEndsThanFitInMemoryAreFound() throws IOException {
    cluster.declareUnique("P", "code");
    nodes("P=" + file("people.csv", "id,code\n" + rows(row -> row + ",c" + row)));
    load();
    memoryBytes = 512 << 10;
    edges(
        "E:P@code:P@code=" + file("e.csv", "from,to\n" + rows(row -> "c" + row + ",c" + row / 2)));
    load();

    assertThat(cluster.endsOfEdges("code").stream().sorted().toList())
        .isEqualTo(rows(row -> "'c%d'->'c%d'".formatted(row, row / 2)).lines().sorted().toList());
  }

  @Test
  void aValueThatArrivesWhileTheEdgesAreReadIsFound() throws IOException {
    cluster.declareUnique("P", "mail");
    nodes("P=" + file("first.csv", "id,mail\n1,a@x\n"));
    load();
    String late = "P=" + file("late.csv", "id,mail\n2,b@x\n");
    edges("E:P@mail:P@mail=" + file("mails.csv", "from,to\na@x,b@x\n"));
    onNote =
        note -> {
          if (note.startsWith("Quoted cells")) {
            onNote = _ -> {};
            forgetFlags();
            nodes(late);
            assertThat(start(Share.WHOLE).join().vertices()).isEqualTo(1);
          }
        };
    // That note comes once every edge is parsed.
    edges("E:P@mail:P@mail=" + file("noted.csv", "from,to,text\na@x,b@x,\"two\nlines\"\n"));

    assertThat(load().edges()).isEqualTo(2);
  }

  @Test
  void aLabelThatGainsTheConstraintsLabelMeanwhileIsFencedToo() throws IOException {
    cluster.declareUnique("P", "id");
    nodes("P=" + file("people.csv", "id,name\n1,a\n"));
    edges("E:P:P=" + file("edges.csv", "from,to\n1,1\n"));
    beforeFirstFence(
        () -> cluster.defineNames(List.of("Q"), List.of(), List.of(LabelMarks.name("Q", "P"))));

    load();

    assertThat(cluster.fencedLabels).contains(cluster.catalog().labels().token("Q"));
  }

  @Test
  void itWaitsForTheConstraintOfItsEnds() throws IOException {
    cluster.declareUnique("P", "mail");
    nodes("P=" + file("people.csv", "id,mail\n1,a@x\n"));
    load();
    cluster.moveConstraintsTo(Unique.State.BUILDING);
    onNote =
        note -> {
          if (note.startsWith("Waiting")) {
            cluster.moveConstraintsTo(Unique.State.READY);
          }
        };
    edges("E:P@mail:P@mail=" + file("mails.csv", "from,to\na@x,a@x\n"));

    assertThat(load().edges()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void rowsThatNameALabelWithoutAKeyGoByItsConstraint(int processes) throws IOException {
    parts = processes;
    cluster.declareUnique("P", "id");
    nodes("P=" + file("stored.csv", "id,name\n1,Ann\n"));
    load();
    String header = "id:ID(P),name,:LABEL\n";
    for (String rows : List.of("2,Bo,P\n", "")) {
      nodes(file("people.csv", header + rows));
      edges("E=" + file("edges.csv", ":START_ID(P),:END_ID(P)\n1,2\n"));
      load();
    }

    assertThat(cluster.graph()).contains("P(){id=2, name='Bo'}");
    assertThat(cluster.endsOfEdges("name")).containsExactly("'Ann'->'Bo'", "'Ann'->'Bo'");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aKeyMayHaveAColumnBesideABareId(int processes) throws IOException {
    parts = processes;
    declareKey("Customer", "id");
    declareKey("Account", "iban");
    nodes(file("c.csv", ":ID,id:long,name,:LABEL\n0,1,Ann,Customer\n1,0,Bo,Vip;Customer\n"));
    nodes("Account=" + file("a.csv", ":ID,iban\n2,SE1\n3,SE2\n"));
    edges(file("owns.csv", ":START_ID,:END_ID,:TYPE\n0,3,OWNS\n"));
    edges("USES:Customer@id:Account@iban=" + file("uses.csv", "from,to\n0,SE1\n"));
    edges("HAS:Customer:Account=" + file("has.csv", ":START_ID,:END_ID\n0,2\n"));
    load();

    assertThat(cluster.graph())
        .contains(
            "Customer(id=1){name='Ann'}",
            "Customer(id=1)-HAS->Account(iban='SE1')",
            "Customer(id=1)-OWNS->Account(iban='SE2')",
            "Customer(id=0)-USES->Account(iban='SE1')");

    for (String id : List.of(":ID", ":ID(Customer)")) {
      for (String flag : List.of("Customer=", "")) {
        nodes(flag + file("more.csv", id + ",id:long,:LABEL\n0,2,Customer\n"));
        edges("KNOWS:Customer:Customer=" + file("knows.csv", "from,to\n0,0\n"));
        assertRefusal().contains("write Customer@id", ":START_ID");
      }
    }
    nodes("Customer=" + file("keyless.csv", ":ID,id:long\n0,\n"));
    assertRefusal().contains("line 2, column id:long: the key is empty");
  }

  @ParameterizedTest
  @CsvSource({
    "true, :ID(A), A=",
    "true, :ID, ''",
    "true, code:ID(A), ''",
    "false, :ID(A), A=",
    "false, :ID, B="
  })
  void aLaterImportDoesNotTakeSuchIdsForKeys(boolean hasKey, String ids, String flag)
      throws IOException {
    if (hasKey) {
      declareKey("A", "id");
    } else {
      cluster.declareUnique("A", "id");
    }
    nodes(flag + file("a.csv", ids + ",id:long,name,:LABEL\n0,1,Ann,A\n1,0,Bo,A\n"));
    load();

    edges("E=" + file("e.csv", ":START_ID(A),:END_ID(A)\n0,1\n"));
    assertRefusal().contains("an earlier import", "write A@id");
    edges("E:A:A=" + file("e.csv", "from,to\n0,1\n"));
    assertRefusal().contains("an earlier import", "write A@id");

    edges("E=" + file("e.csv", ":START_ID(A@id),:END_ID(A@id)\n0,1\n"));
    load();
    assertThat(cluster.endsOfEdges("name")).containsExactly("'Bo'->'Ann'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          A= | id,name             | 5,Cy   | E:A:A= | from,to
          A= | id:ID(A),name       | 5,Cy   | E=     | :START_ID(A),:END_ID(A)
          A= | id:ID,name          | 5,Cy   | E=     | :START_ID,:END_ID
          '' | id:ID(A),name,:LABEL | 5,Cy,A | E=     | :START_ID(A),:END_ID(A)
          """)
  void norDoesOneThatAddsVertices(
      String flag, String header, String row, String edgeFlag, String ends) throws IOException {
    declareKey("A", "id");
    nodes("A=" + file("a.csv", ":ID(A),id:long,name\n0,1,Ann\n1,0,Bo\n"));
    load();
    String more = flag + file("more.csv", header + "\n" + row + "\n");

    nodes(more);
    edges(edgeFlag + file("e.csv", ends + "\n0,1\n"));
    assertRefusal().contains("an earlier import", "write A@id");

    nodes(more);
    edges("E=" + file("e.csv", ":START_ID(A@id),:END_ID(A@id)\n0,5\n"));
    load();
    assertThat(cluster.endsOfEdges("name")).containsExactly("'Bo'->'Cy'");
  }

  @Test
  void anImportThatFailedLeavesNoDoubt() throws IOException {
    declareKey("A", "id");
    nodes("A=" + file("a.csv", ":ID(A),id:long\n0,1\n1,1\n"));
    assertRefusal().contains("Keys must be unique");
    nodes("A=" + file("a.csv", "id:ID(A)\n0\n1\n"));
    load();

    edges("E=" + file("e.csv", ":START_ID(A),:END_ID(A)\n0,1\n"));
    assertThat(load().edges()).isEqualTo(1);
  }

  @Test
  void integerKeysFromRowsThatNameTheirLabelsAreFound() throws IOException {
    declareKey("A", "id");
    idType = ScalarType.LONG;
    skipDangling = true;
    nodes(file("a.csv", "id:ID,:LABEL\n1,A\n2,A\n"));
    edges("E:A:A=" + file("e.csv", "from,to\n1,2\n"));

    assertThat(load().edges()).isEqualTo(1);
  }

  private static String rows(IntFunction<String> row) {
    return IntStream.range(0, 5_000).mapToObj(row).collect(Collectors.joining("\n"));
  }

  private void declareKey(String label, String property) {
    Catalog named = cluster.defineNames(List.of(label), List.of(), List.of(property));
    cluster.declareKey(named.labels().token(label), named.properties().token(property));
  }
}
