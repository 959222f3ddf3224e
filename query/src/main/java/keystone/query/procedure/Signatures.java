package keystone.query.procedure;

import static java.util.stream.Collectors.joining;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.cypher.aggregate.AggregateFunction;
import keystone.cypher.ast.Procedure;
import keystone.cypher.function.ScalarFunction;
import keystone.cypher.function.Signature;

/** SHOW PROCEDURES and SHOW FUNCTIONS. A function is described by its signature. */
final class Signatures {
  private Signatures() {}

  static Stream<List<?>> ofProcedures() {
    return Procedures.all()
        .sorted(Comparator.comparing(each -> each.procedure().name()))
        .map(Signatures::describe);
  }

  static Stream<List<Object>> ofFunctions() {
    return Stream.concat(
            Stream.of(ScalarFunction.values())
                .map(function -> describe(function.signature(), false)),
            Stream.of(AggregateFunction.values())
                .map(function -> describe(function.signature(), true)))
        .sorted(Comparator.comparing(row -> (String) row.getFirst()));
  }

  private static List<?> describe(Definition definition) {
    Procedure procedure = definition.procedure();
    String mode =
        switch (procedure.access()) {
          case READ, GUARD, PROJECT -> "READ";
          case WRITE, BATCHES -> "WRITE";
          case SCHEMA -> "SCHEMA";
          case READ_SYSTEM, WRITE_SYSTEM, TERMINATE -> "DBMS";
        };
    return List.of(
        procedure.name(),
        definition.description(),
        procedure.name() + inWords(procedure.parameters()) + " :: " + inWords(procedure.results()),
        fields(procedure.parameters()),
        fields(procedure.results()),
        mode);
  }

  private static String inWords(List<Procedure.Field> fields) {
    return fields.stream()
        .map(each -> each.name() + " :: " + each.type())
        .collect(joining(", ", "(", ")"));
  }

  private static List<Map<String, String>> fields(List<Procedure.Field> fields) {
    return fields.stream().map(each -> field(each.name(), each.type().toString())).toList();
  }

  private static List<Object> describe(Signature function, boolean aggregating) {
    List<String> types = function.parameters().stream().map(Object::toString).toList();
    String signature =
        function.name() + "(" + String.join(", ", types) + ") :: " + function.result();
    return List.of(
        function.name(),
        signature,
        signature,
        arguments(types),
        function.result().toString(),
        aggregating);
  }

  private static List<Map<String, String>> arguments(List<String> types) {
    return IntStream.range(0, types.size())
        .mapToObj(i -> field("argument" + (i + 1), types.get(i)))
        .toList();
  }

  private static Map<String, String> field(String name, String type) {
    return Map.of("name", name, "type", type, "description", "");
  }
}
