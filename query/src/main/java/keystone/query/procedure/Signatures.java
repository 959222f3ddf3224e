package keystone.query.procedure;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.cypher.aggregate.AggregateFunction;
import keystone.cypher.ast.Procedure;
import keystone.cypher.function.ScalarFunction;
import keystone.cypher.function.Signature;

/** SHOW PROCEDURES and SHOW FUNCTIONS. Each is described by its signature. */
final class Signatures {
  private Signatures() {}

  static List<List<?>> ofProcedures() {
    return Stream.of(Procedure.values())
        .sorted(Comparator.comparing(Procedure::cypherName))
        .<List<?>>map(Signatures::describe)
        .toList();
  }

  static List<List<?>> ofFunctions() {
    return Stream.concat(
            Stream.of(ScalarFunction.values())
                .map(function -> describe(function.signature(), false)),
            Stream.of(AggregateFunction.values())
                .map(function -> describe(function.signature(), true)))
        .sorted(Comparator.comparing(row -> (String) row.getFirst()))
        .<List<?>>map(row -> row)
        .toList();
  }

  private static List<?> describe(Procedure procedure) {
    List<String> types = Collections.nCopies(procedure.maxArguments(), "ANY");
    String signature =
        procedure.cypherName()
            + "("
            + String.join(", ", types)
            + ") :: ("
            + String.join(", ", procedure.columns())
            + ")";
    return List.of(
        procedure.cypherName(),
        signature,
        signature,
        arguments(types),
        procedure.columns().stream().map(column -> field(column, "ANY")).toList());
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
