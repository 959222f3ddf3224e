package keystone.query.procedure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import keystone.cypher.ast.Procedure;
import keystone.model.value.ValueType;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

final class ProceduresTest {
  private final MemoryDatabase database = new MemoryDatabase(1);

  static Stream<Procedure> listings() {
    return Stream.of(SchemaProcedures.ALL, SystemProcedures.ALL, IndexProcedures.ALL)
        .flatMap(List::stream)
        .map(Definition::procedure)
        .filter(procedure -> procedure.takes(0) && !procedure.results().isEmpty());
  }

  @ParameterizedTest
  @MethodSource("listings")
  void rowsHaveTheTypesOfTheSignature(Procedure procedure) {
    database.run("CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS UNIQUE");
    database.run("CREATE (:A {id: 1})-[:T {at: 1}]->(:B)-[:U]->()");
    assertThat(database.run("CALL " + procedure.name() + "()").rows())
        .allSatisfy(row ->
            assertThat(procedure.results())
                .zipSatisfy(
                    row,
                    (column, value) ->
                        assertThat(
                                value == null
                                    ? column.nullable()
                                    : column.type().includes(ValueType.of(value)))
                            .as("%s in %s", value, column)
                            .isTrue()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "db.awaitIndex(1); expected string for indexName but was Integer",
        "db.awaitIndexes(null); expected integer for timeOutSeconds but was Null",
        "keystone.setUser('ana', []); expected map for settings but was List"
      })
  void anArgumentOfTheWrongTypeIsRefusedByName(String call, String message) {
    assertThatThrownBy(() -> database.run("CALL " + call)).hasMessageContaining(message);
  }

  @Test
  void showGivesTypesAndModes() {
    String show = "SHOW PROCEDURES YIELD name, signature, mode WHERE name = 'keystone.dropUser'";
    assertThat(database.run(show).rows())
        .containsExactly(
            List.of(
                "keystone.dropUser",
                "keystone.dropUser(name :: String, ifExists :: Boolean) :: ()",
                "DBMS"));
  }
}
