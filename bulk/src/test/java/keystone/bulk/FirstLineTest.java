package keystone.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A row is never taken for the header, nor a row number for the key. */
final class FirstLineTest extends ImportFixture {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "C100,Ann\nC200,Bo\n",
        "C100\nC200\n",
        "C100,Boise,ID\nC200,Reno,NV\n",
        "ann,9.5\nbo,3\n",
        "ann,2024-01-02\nbo,2024-01-03\n",
        "ann,true\nbo,false\n",
        "ann,N/A\nbo,3\n",
        "Ana,unknown\nBo,40\n",
        "Ana,unknown,never\nBo,40,2024-01-03\n",
        "Ana,none\nBo,bo@example.com\n",
        "admin,Ann\nu100,Bo\nu200,Cy\n",
        "admin,Ann\n100,Bo\n200,Cy\n",
        "admin\n100\n200\n",
        "system,unknown\n100,40\n200,50\n",
        "admin,no\n100,yes\n200,yes\n",
        "never,closed\n2024-01-02,open\n",
        "name,noun\nrun,verb\nred,adjective\n",
        "key,noun\nopen,verb\n",
        "node,runtime\npython,language\n",
        "user,Ann\nadmin,Bo\n",
        "Phone,Electronics\nChair,Furniture\n",
        "title\nrun\nred\n",
        "user_id,integer\nemail,text\n",
        "root,Ann\nbo@example.com,Bo\n",
        "ID,Idaho\nIA,Iowa\n",
        "Idaho,ID\nIowa,IA\n",
        "no,Norwegian\nde,German\n",
        "Dr. No,Young\nGoldfinger,Hamilton\n",
        "ann,London\nbo,Paris\n",
        "david,Madrid\nbo,Paris\n",
        "ann\nbo\n",
        "ann,London\n",
        "ann@example.com,Ann\nbo@example.com,Bo\n",
        "2024-01-02T10:00:00Z,open\n2024-01-03T10:00:00Z,shut\n",
        "DE89370400440532013000,Ann\nGB29NWBK60161331926819,Bo\n",
        "3f2b8c1e-9d4a-4e6f-8a7b-1c2d3e4f5a6b,Ann\n9a1b2c3d-4e5f-4a6b-8c7d-0e1f2a3b4c5d,Bo\n",
        "0,C100,Ann\n1,C200,Bo\n"
      })
  void verticesWithoutAHeaderAreRefused(String csv) throws IOException {
    assertRefusalOf(csv).contains("a.csv, header", "data", "add a header", "--nodes A.");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "C1,C2,9.5\nC2,C1,3.5\n",
        "C1,C2\nC2,C1\n",
        "a,b\nc,d\n",
        "a,b\nann,a\n",
        "a,b,2024-01-02\nann,bo,2024-01-03\n",
        "ann,bo\nbo,ann\n",
        "a,b,unknown\nc,d,5\n",
        "start,end,3\nstart,a,1\n",
        "node1,node2\nnode2,C1\n"
      })
  void edgesWithoutAHeaderAreRefused(String csv) throws IOException {
    nodes("A=" + file("a.csv", "id\nC1\nC2\na\nb\nc\nd\nann\nbo\nnode1\nnode2\n"));
    edges("T:A:A=" + file("t.csv", csv));
    assertRefusal().contains("t.csv, header", "add a header", "--edges T:A.");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,2023,2024\nx,1,2\ny,3,4\n",
        "name,city\nann,London\nbo,Paris\n",
        "kunde,name\n100,Ute\n200,Kai\n",
        "name\nAnn\nBo\n",
        "name,height\nann,170\nbo,180\n",
        "Name,Department\nAnn,Sales\nBo,Legal\n",
        "email\nann@example.com\nbo@example.com\n",
        "id,colour\nann,red\nbo,blue\n",
        "username,team\nann,red\nbo,blue\n",
        "ID,Name\nIA,Iowa\nTX,Texas\n",
        "Order No,Customer\nA-1,Ann\nA-2,Bo\n",
        "iata,airport,country\nLHR,Heathrow,UK\nORY,Orly,FR\n",
        "country,2019,2020\nPeru,1,2\nChile,3,4\n",
        "region,sales\nnorth,1\nsouth,2\n",
        "nodeid,risk\n0,1\n1,2\n",
        "no,name\n4711,Ann\n815,Bo\n",
        "sha256,address1,size\nab12,1 High St,5\ncd34,2 Low Rd,6\n"
      })
  void aHeaderIsKnownByItsNamesOrByTheRowsUnderIt(String csv) throws IOException {
    assertThat(graphOf(csv)).hasSize(2);
  }

  @Test
  void namingAColumnOrListingAHeaderSettlesIt() throws IOException {
    nodes("A.land=" + file("a.csv", "land,2024\nnorth,1\n"));
    nodes("B=" + file("h.csv", "land,stadt\n") + "," + file("b.csv", "Peru,Lima\n"));
    load();
    assertThat(cluster.graph())
        .containsExactly("A(land='north'){2024=1}", "B(land='Peru'){stadt='Lima'}");
  }

  @Test
  void aLaterFilesOtherHeaderIsNoRow() throws IOException {
    nodes("A=" + file("a.csv", "id,2023\nx,1\n") + "," + file("b.csv", "id,2024\ny,2\n"));
    assertRefusal().contains("b.csv: cannot tell");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "Unnamed: 0", "index", "X", "...1", "_c0", "#", "Nr.", "row_number"})
  void rowNumbersAreNoKeysUnasked(String heading) throws IOException {
    String rows = "\n1,4711\n2,815\n";
    assertRefusalOf(heading + ",konto" + rows).contains("number the rows", "--nodes A.konto=");
    assertThat(graphOf(heading + ",id" + rows).getFirst()).startsWith("A(id=4711)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"limit,a_id", "name,a_id", "limit,customerId"})
  void aFirstColumnIsNoKeyUnaskedBesideOneThatIsNamedSo(String header) throws IOException {
    assertRefusalOf(header + "\n500,C1\n900,C2\n")
        .contains("--nodes A." + header.split(",", -1)[1]);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,noun\nrun,verb\ncat,noun\n",
        "name,title\nrun,verb\nsir,title\n",
        "id,ida@example.com\nbo,bo@example.com\n",
        "id,true\nbo,false\n"
      })
  void namesOfColumnsMakeNoHeaderOfALineThatIsLikeItsRows(String csv) throws IOException {
    assertRefusalOf(csv).contains("looks like data", "add a header", "--nodes A.");
    graphOf("id\nfirst\n");
    nodes("A=" + file("b.csv", csv));
    assertRefusal().contains("looks like data");
  }

  /** A table with its header, and a longer one without, can be the very same file. */
  @ParameterizedTest
  @CsvSource({"id, noun", "name, title"})
  void aFirstLineThatReadsAsAHeaderIsOneAndIsNamed(String key, String other) throws IOException {
    String csv = "%s,%s\nbook,dune\nfilm,alien\n".formatted(key, other);
    String same = file("same.csv", csv);
    nodes("Headed.%s=%s".formatted(key, same));
    assertThat(load().vertices()).isEqualTo(2);
    nodes("Bare=" + file("header.csv", "word,example\n") + "," + same);
    assertThat(load().vertices()).isEqualTo(3);

    List<String> notes = new ArrayList<>();
    onNote = notes::add;
    assertThat(graphOf(csv)).hasSize(2);
    assertThat(notes)
        .contains("%s has the header '%s', '%s'".formatted(folder.resolve("a.csv"), key, other));
  }

  @Test
  void aRowOfTotalsIsNoVertexUnasked() throws IOException {
    String csv = "id,limit\nC1,5\nTotal,5\n";
    assertRefusalOf(csv).contains("line 3", "row of totals", "--type id=string");
    graphOf("id\nC0\n");
    nodes("A=" + file("b.csv", csv));
    assertRefusal().contains("row of totals");
    types.put("id", "string");
    assertThat(graphOf(csv)).hasSize(2);
  }

  @Test
  void aColumnNamedAfterTheLabelOutweighsOneThatCountsUp() throws IOException {
    assertThat(graphOf(",a_id\n0,4711\n")).containsExactly("A(a_id=4711)");
    assertRefusalOf("satz,a_id\n1,4711\n2,815\n").contains("--nodes A.a_id=");
  }
}
