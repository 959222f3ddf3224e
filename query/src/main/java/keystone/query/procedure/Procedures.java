package keystone.query.procedure;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import keystone.cypher.ast.Procedure;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.NameLimits;
import keystone.model.catalog.Team;
import keystone.model.catalog.Tokens;
import keystone.model.catalog.Unique;
import keystone.model.catalog.User;
import keystone.query.batch.Columns;
import keystone.query.execution.Execution;
import org.jspecify.annotations.Nullable;

/** What each procedure does. */
final class Procedures {
  /** The version of Neo4j whose protocol is spoken. Tools choose their features by it. */
  private static final String COMPATIBLE_VERSION = "5.26.0";

  private static final String DATABASE = "neo4j";

  private Procedures() {}

  /** The rows of one call, each with a value for each of the procedure's columns. */
  static List<List<?>> call(
      Procedure procedure, List<@Nullable Object> arguments, Execution execution) {
    Catalog catalog = execution.graph().draftCatalog();
    return switch (procedure) {
      case PING -> List.of(List.of(true));
      case COMPONENTS -> List.of(List.of("Neo4j Kernel", List.of(COMPATIBLE_VERSION), "keystone"));
      case LABELS ->
          names(
              catalog
                  .labels()
                  .with(
                      LabelMarks.all(catalog.labels(), catalog.properties()).stream()
                          .map(LabelMarks.Mark::label)
                          .toList()));
      case RELATIONSHIP_TYPES -> names(catalog.types());
      case PROPERTY_KEYS -> names(catalog.properties());
      case INFO -> List.of(Arrays.<@Nullable Object>asList(null, DATABASE, null));
      case DATABASES ->
          List.of(
              List.of(
                  DATABASE,
                  "standard",
                  List.of("keystone", "system"),
                  "read-write",
                  "online",
                  true,
                  true));
      case SETTINGS -> List.of();
      case CURRENT_USER -> List.of(List.of(execution.graph().userName(), roles(execution)));
      case SHOW_CURRENT_USER ->
          List.of(List.of(execution.graph().userName(), roles(execution), List.of()));
      case PROCEDURES -> Signatures.ofProcedures();
      case FUNCTIONS -> Signatures.ofFunctions();
      case NODE_TYPE_PROPERTIES -> SchemaSurvey.ofVertices(execution);
      case REL_TYPE_PROPERTIES -> SchemaSurvey.ofEdges(execution);
      case CONSTRAINTS -> constraints(catalog);
      case TIME_PROPERTIES ->
          rows(
              catalog.timeProperties(),
              time ->
                  List.of(
                      catalog.types().name(time.type()),
                      catalog.properties().name(time.property()),
                      time.recentWindow()));
      case USERS -> rows(execution.graph().management().users().list(), Procedures::user);
      case SET_USER -> {
        execution
            .graph()
            .management()
            .users()
            .set(name(arguments.getFirst()), map(arguments.get(1)));
        yield List.of();
      }
      case DROP_USER -> {
        execution.graph().management().users().drop(name(arguments.getFirst()));
        yield List.of();
      }
      case TEAMS -> rows(execution.graph().management().teams().list(), Procedures::team);
      case SET_TEAM -> {
        execution
            .graph()
            .management()
            .teams()
            .set(name(arguments.getFirst()), map(arguments.get(1)));
        yield List.of();
      }
      case DROP_TEAM -> {
        execution.graph().management().teams().drop(name(arguments.getFirst()));
        yield List.of();
      }
      case TRANSACTIONS -> TransactionProcedures.show(execution.graph(), arguments);
      case TERMINATE_TRANSACTIONS ->
          TransactionProcedures.terminate(execution.graph(), arguments.getFirst());
      case SET_TIME_PROPERTY -> {
        execution
            .graph()
            .management()
            .setTimeProperty(
                name(arguments.get(0)),
                name(arguments.get(1)),
                arguments.size() > 2 ? window(arguments.get(2)) : 0);
        yield List.of();
      }
      case INDEXES -> IndexProcedures.list(catalog);
      case CHECK_CONSTRAINT -> List.of(EntryCheck.run(execution, name(arguments.getFirst())));
      case SET_RETENTION -> {
        execution.graph().management().changeExpiry(ExpiryProcedures.retention(arguments));
        yield List.of();
      }
      case EXPIRE_BEFORE -> {
        execution.graph().management().changeExpiry(ExpiryProcedures.cutoff(arguments));
        yield List.of();
      }
      case RETENTIONS ->
          rows(
              execution.graph().management().timeProperties().stream()
                  .filter(ExpiryProcedures::expires)
                  .toList(),
              time -> ExpiryProcedures.describe(time, execution.graph().draftCatalog()));
      case AWAIT_INDEXES -> IndexProcedures.await(execution, null, arguments);
      case AWAIT_INDEX ->
          IndexProcedures.await(
              execution, name(arguments.getFirst()), arguments.subList(1, arguments.size()));
    };
  }

  private static List<String> roles(Execution execution) {
    User user = execution.catalog().user(execution.graph().userName());
    return user == null ? List.of() : List.of(user.role().name().toLowerCase(Locale.ROOT));
  }

  private static List<List<?>> constraints(Catalog catalog) {
    List<List<?>> all = new ArrayList<>();
    for (Catalog.Key key : catalog.keys()) {
      all.add(
          List.of(
              (long) key.label(),
              key.name(),
              key.saysKey() ? "NODE_KEY" : "UNIQUENESS",
              "NODE",
              List.of(catalog.labels().name(key.label())),
              List.of(catalog.properties().name(key.property())),
              true));
    }
    for (Unique unique : catalog.uniques()) {
      if (unique.isReady()) {
        // A key's id is its label's token.
        all.add(
            List.of(
                (long) NameLimits.MAX_NAMES + unique.id(),
                unique.name(),
                "UNIQUENESS",
                "NODE",
                List.of(catalog.labels().name(unique.label())),
                unique.properties().stream().map(catalog.properties()::name).toList(),
                false));
      }
    }
    return all;
  }

  /**
   * Every name that was ever written, but no mark, nor the empty one that stands for "no label".
   */
  private static List<List<?>> names(Tokens tokens) {
    return rows(
        tokens.names().stream()
            .filter(name -> !name.isEmpty() && !LabelMarks.isHidden(name))
            .toList(),
        List::of);
  }

  private static <T> List<List<?>> rows(List<T> items, Function<T, List<?>> toRow) {
    return items.stream().<List<?>>map(toRow).toList();
  }

  private static List<?> user(User user) {
    return Arrays.<@Nullable Object>asList(
        user.name(),
        user.team(),
        user.role().name().toLowerCase(Locale.ROOT),
        user.labels(),
        user.types());
  }

  private static List<?> team(Team team) {
    return Arrays.<@Nullable Object>asList(
        team.name(),
        (long) team.share(),
        quota(team.cpuMillis()),
        quota(team.coldReads()),
        quota(team.memoryBytes()),
        quota(team.names()),
        team.namesUsed());
  }

  private static @Nullable Long quota(long value) {
    return value == Team.NO_QUOTA ? null : value;
  }

  private static Map<?, ?> map(@Nullable Object value) {
    if (value instanceof Map<?, ?> map) {
      return map;
    }
    throw Columns.mismatch("a map", value);
  }

  private static long window(@Nullable Object value) {
    if (value instanceof Long length && length >= 0) {
      return length;
    }
    throw Columns.mismatch("an integer that is not negative", value);
  }

  static String name(@Nullable Object value) {
    if (value instanceof String text && !text.isEmpty()) {
      return text;
    }
    throw Columns.mismatch("a string that is not empty", value);
  }
}
