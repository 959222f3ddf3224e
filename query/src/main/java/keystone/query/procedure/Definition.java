package keystone.query.procedure;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import keystone.cypher.ast.Procedure;
import keystone.cypher.ast.Procedure.Access;

/** All that makes one procedure. {@link Procedures} lists them. */
record Definition(Procedure procedure, String description, Body body) {
  interface Body {
    /** Each row has a value for each column. Only as many are taken as the query needs. */
    Stream<? extends List<?>> rows(Call call);
  }

  /**
   * A body that takes some calls at once, so that they share their rounds of reads.
   *
   * @param rowsOfEach gives the rows of each call
   */
  record Batched(int mostCalls, Function<List<Call>, List<List<List<?>>>> rowsOfEach)
      implements Body {
    @Override
    public Stream<List<?>> rows(Call call) {
      return rowsOfEach.apply(List.of(call)).getFirst().stream();
    }
  }

  /** The signature is as {@link Procedure#parse} reads it. */
  static Definition of(Access access, String signature, String description, Body body) {
    return new Definition(Procedure.parse(access, signature), description, body);
  }

  /** One that has no columns. */
  static Definition action(
      Access access, String signature, String description, Consumer<Call> action) {
    return of(
        access,
        signature,
        description,
        call -> {
          action.accept(call);
          return Stream.empty();
        });
  }
}
