package keystone.query.procedure;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import keystone.cypher.ast.Procedure;
import org.jspecify.annotations.Nullable;

/** Every procedure. To add one, add its {@link Definition} to one of these lists. */
public final class Procedures {
  private static final Map<String, Definition> BY_NAME =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  static {
    Stream.of(
            AtomicProcedures.ALL,
            CheckpointProcedures.ALL,
            ExpiryProcedures.ALL,
            FullTextProcedures.ALL,
            FeedProcedures.ALL,
            GdsProcedures.ALL,
            GuardProcedures.ALL,
            IndexProcedures.ALL,
            List.of(Iterate.DEFINITION, SchemaDiagram.DEFINITION, VertexMerge.DEFINITION),
            MetaProcedures.ALL,
            PathProcedures.ALL,
            PolicyProcedures.ALL,
            RoleProcedures.ALL,
            SchemaProcedures.ALL,
            SystemProcedures.ALL,
            TransactionProcedures.ALL,
            UserProcedures.ALL)
        .flatMap(List::stream)
        .forEach(definition -> BY_NAME.put(definition.procedure().name(), definition));
  }

  private Procedures() {}

  /** The procedure of that name, in any letter case, or null. */
  public static @Nullable Procedure named(String name) {
    Definition definition = BY_NAME.get(name);
    return definition == null ? null : definition.procedure();
  }

  static Definition.Body bodyOf(Procedure procedure) {
    return requireNonNull(BY_NAME.get(procedure.name())).body();
  }

  static Stream<Definition> all() {
    return BY_NAME.values().stream();
  }

  /** Whether all that a call changes is the property that its second argument names. */
  public static boolean changesOneProperty(Procedure procedure) {
    return AtomicProcedures.ALL.stream().anyMatch(each -> each.procedure().equals(procedure));
  }

  /** Whether that property is also all that it reads. */
  public static boolean readsOneProperty(Procedure procedure) {
    return changesOneProperty(procedure) && !procedure.name().equals("apoc.atomic.update");
  }

  /** Whether a call may give vertices and edges other ids. */
  public static boolean movesElements(Procedure procedure) {
    return procedure.equals(VertexMerge.DEFINITION.procedure());
  }
}
