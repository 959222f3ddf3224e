package keystone.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A column is compared with its property under every label of its rows, whatever gives them. */
class TypesElsewhereTest extends ImportFixture {
  @Test
  void aFlagForOneLabelDoesNotRetypeAnother() throws IOException {
    nodes("Customer=" + file("stored.csv", "id,name\n1,Ann\n"));
    load();
    nameProductsAndCustomers();
    assertRefusal().contains("--type Product.id=string");

    types.put("id", "string");
    nameProductsAndCustomers();
    assertRefusal().contains("Customer.id is numbers in the cluster", "--type Customer.id=long");

    types.clear();
    types.put("Product.id", "string");
    renames.put("Product.name", "title");
    nameProductsAndCustomers();
    load();
    assertThat(cluster.graph())
        .contains("Customer(id=2){name='Bo'}", "Product(id='1.10'){title='Rod'}");
  }

  @Test
  void norItsOtherPropertiesOrThoseOfEdges() throws IOException {
    nodes("A=" + file("a.csv", "id,zip\n1,10115\n"));
    edges("T:A:A=" + file("t.csv", "from,to,zip\n1,1,10115\n"));
    load();
    types.put("zip", "string");
    String vertices = "B=" + file("b.csv", "id,zip\n1,10115\n");
    String more = "T:A:A=" + file("t.csv", "from,to,zip\n1,1,7\n");
    nodes(vertices);
    edges(more);
    assertRefusal().contains("--type T.zip=long", "--type T.zip=string");

    types.put("T.zip", "long");
    nodes(vertices);
    edges(more);
    load();
    assertThat(cluster.graph()).contains("B(id=1){zip='10115'}", "A(id=1)-T->A(id=1){zip=7}");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void verticesThatHaveALabelAsTheirSecondCount(int processes) throws IOException {
    parts = processes;
    cluster.declareUnique("Person", "id");
    types.putAll(Map.of("id", "string", "zip", "string"));
    nodes("Client:Person=" + file("clients.csv", "id,zip\n7,10115\n"));
    load();
    types.clear();

    nodes("Person=" + file("again.csv", "id,zip\n7,10115\n"));
    assertRefusal().contains("is already in the cluster");

    nodes("Lead:Person=" + file("leads.csv", "id,zip\n8,10115\n"));
    load();
    assertThat(cluster.graph()).hasSize(2).allMatch(row -> row.contains("zip='10115'"));
  }

  @Test
  void butOnlyAConstraintThereDecidesTheTypeOfKeys() throws IOException {
    nodes("Company:Entity=" + file("companies.csv", "id,name\nDE-1,Acme\n"));
    load();

    String accounts = "Account:Entity=" + file("accounts.csv", "id,name\n1,Ann\n");
    nodes(accounts);
    assertRefusal().contains("Entity.id is text in the cluster", "--type id=long");

    types.put("id", "long");
    nodes(accounts);
    load();
    assertThat(cluster.graph()).anyMatch(row -> row.contains("Account") && row.contains("id=1"));
  }

  @Test
  void soDoOtherFilesThatShareOnlyASecondLabel() throws IOException {
    nodes("Client:Person=" + file("clients.csv", "id,zip\n1,01067\n"));
    nodes("Lead:Person=" + file("leads.csv", "id,zip\n2,10115\n"));
    assertRefusal().contains("Person.zip", "never compare equal");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void rowsThatNameTheirLabelsOrTypesAreCompared(int processes) throws IOException {
    parts = processes;
    nodes("User=" + file("stored.csv", "id,age\n1,30\n"));
    edges("PAID:User:User=" + file("paid.csv", "from,to,amount\n1,1,5\n"));
    load();

    nodes(file("users.csv", "id:ID,:LABEL\n2,User\n"));
    assertRefusal().contains("User.id is numbers in the cluster");
    nodes(file("users.csv", "id:ID(User),age,:LABEL\n2,40,User\n"));
    assertRefusal().contains("User.age is numbers in the cluster", "--type age=long");
    edges(file("typed.csv", ":START_ID(User),:END_ID(User),amount,:TYPE\n1,1,6,PAID\n"));
    assertRefusal().contains("PAID.amount is numbers in the cluster");

    nodes(file("mixed.csv", "id:ID(User),age,:LABEL\n2,,User\n3,old,Wine\n"));
    load();
    assertThat(cluster.graph()).contains("User(id=2)", "Wine(id=3){age='old'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"[\"\"red\"\", \"\"blue\"\"]\"", "\"{c,d}\"", "[]"})
  void aListInBracketsIsNotTakenForOneItem(String cell) throws IOException {
    nodes("A=" + file("stored.csv", "id,tags:string[]\n1,[a]\n"));
    load();
    assertThat(cluster.graph()).containsExactly("A(id=1){tags=['[a]']}");

    nodes("A=" + file("a.csv", "id,tags\n2," + cell + "\n"));
    assertRefusal().contains("line 2, column tags", "--type tags=string");
    types.put("tags", "string[]");
    nodes("B=" + file("b.csv", "id,tags\n2," + cell + "\n"));
    assertRefusal().contains("line 2, column tags");
  }

  private void nameProductsAndCustomers() throws IOException {
    nodes("Product=" + file("products.csv", "id,name\n1.1,Pipe\n1.10,Rod\n"));
    nodes("Customer=" + file("customers.csv", "id,name\n2,Bo\n"));
  }
}
