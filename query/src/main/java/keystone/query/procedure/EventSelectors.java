package keystone.query.procedure;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keystone.cypher.function.Environment;
import keystone.cypher.function.Pace;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.Strings;
import keystone.model.value.Values;
import keystone.query.batch.Columns;
import keystone.query.graph.ChangeEvent;
import keystone.query.graph.ChangeEvent.OfElement;
import keystone.query.graph.ChangeEvent.OfNode;
import keystone.query.graph.ChangeEvent.OfRelationship;
import keystone.query.graph.ChangeEvent.State;
import keystone.query.graph.Footprint;
import org.jspecify.annotations.Nullable;

/** Reads Neo4j's selectors of change events. An event must pass every field of any one of them. */
final class EventSelectors {
  private static final int SELECTOR_BYTES = 128;
  private static final List<String> OF_TRANSACTIONS =
      List.of("select", "executingUser", "authenticatedUser", "txMetadata");
  private static final List<String> OF_ENDS = List.of("select", "elementId", "key", "labels");

  /** The further fields that each value of {@code select} allows. */
  private static final Map<String, List<String>> FIELDS =
      new TreeMap<>(
          Map.of(
              "e", List.of("operation", "changesTo", "elementId"),
              "n", List.of("operation", "changesTo", "elementId", "key", "labels"),
              "r", List.of("operation", "changesTo", "elementId", "key", "type", "start", "end"),
              "import", List.of(),
              "expiry", List.of("type")));

  private EventSelectors() {}

  /** With none, it passes the events that Neo4j has: those of vertices and edges. */
  static Predicate<ChangeEvent> anyOf(List<?> selectors, Environment environment) {
    if (selectors.isEmpty()) {
      return of(Map.of("select", "e"));
    }
    Pace pace = new Pace(environment);
    List<Predicate<ChangeEvent>> all = new ArrayList<>();
    for (Object given : selectors) {
      environment.checkpoint();
      long sizeBytes = SELECTOR_BYTES + Footprint.of(given);
      environment.charge(sizeBytes);
      Predicate<ChangeEvent> selector = of(map("a selector", given));
      all.add(event -> {
        pace.spend(sizeBytes);
        return selector.test(event);
      });
    }
    return event -> all.stream().anyMatch(selector -> selector.test(event));
  }

  private static Predicate<ChangeEvent> of(Map<?, ?> selector) {
    String select = oneOf("select", selector.get("select"), FIELDS.keySet());
    return allOf(
        selector,
        Stream.concat(OF_TRANSACTIONS.stream(), requireNonNull(FIELDS.get(select)).stream())
            .toList(),
        EventSelectors::ofEvent);
  }

  private static Predicate<ChangeEvent> ofEvent(String field, Object value) {
    return switch (field) {
      case "executingUser", "authenticatedUser" ->
          is(text(field, value), event -> event.metadata().get(field));
      case "txMetadata" -> {
        Map<?, ?> wanted = map(field, value);
        yield event ->
            event.metadata().get(field) instanceof Map<?, ?> own && includes(own, wanted);
      }
      default -> {
        Predicate<ChangeEvent.Subject> test = ofSubject(field, value);
        yield event -> test.test(event.subject());
      }
    };
  }

  private static Predicate<ChangeEvent.Subject> ofSubject(String field, Object value) {
    return switch (field) {
      case "select" ->
          value.equals("e") ? OfElement.class::isInstance : is(value, EventMaps::typeOf);
      case "elementId" -> when(OfElement.class, is(text(field, value), OfElement::elementId));
      case "operation" ->
          when(
              OfElement.class,
              is(oneOf(field, value, List.of("c", "u", "d")), EventMaps::operationOf));
      case "type" ->
          when(OfRelationship.class, is(text(field, value), OfRelationship::type))
              .or(when(ChangeEvent.OfExpiry.class, is(value, ChangeEvent.OfExpiry::type)));
      case "changesTo" -> {
        List<String> names = texts(field, value);
        yield when(
            OfElement.class,
            change ->
                names.stream()
                    .noneMatch(name ->
                        Objects.deepEquals(
                            orNothing(change.before()).properties().get(name),
                            orNothing(change.after()).properties().get(name))));
      }
      case "start", "end" -> {
        Predicate<ChangeEvent.Node> test =
            allOf(map(field, value), OF_ENDS, EventSelectors::ofNode);
        yield when(
            OfRelationship.class,
            change -> test.test(field.equals("start") ? change.start() : change.end()));
      }
      default -> {
        Predicate<ChangeEvent.Node> test = ofNode(field, value);
        yield subject ->
            subject instanceof OfNode vertex
                ? test.test(vertex.node())
                : subject instanceof OfRelationship edge
                    && value instanceof Map<?, ?> key
                    && hasKey(Stream.concat(edge.keys().stream(), edge.keysAfter().stream()), key);
      }
    };
  }

  /** A vertex has its labels, and its key, either before the transaction or after it. */
  private static Predicate<ChangeEvent.Node> ofNode(String field, Object value) {
    Predicate<ChangeEvent.Node> test = ofSide(field, value);
    return node -> node.sides().anyMatch(test);
  }

  private static Predicate<ChangeEvent.Node> ofSide(String field, Object value) {
    return switch (field) {
      case "select" -> is(oneOf(field, value, List.of("n")), _ -> "n");
      case "elementId" -> is(text(field, value), ChangeEvent.Node::elementId);
      case "labels" -> {
        List<String> labels = texts(field, value);
        yield node -> node.labels().containsAll(labels);
      }
      default -> {
        Map<?, ?> key = map(field, value);
        yield node -> hasKey(node.keys().values().stream().flatMap(List::stream), key);
      }
    };
  }

  /** A field whose value is null counts as left out. */
  private static <T> Predicate<T> allOf(
      Map<?, ?> selector, List<String> fields, BiFunction<String, Object, Predicate<T>> testOf) {
    Predicate<T> all = _ -> true;
    for (Map.Entry<?, ?> entry : selector.entrySet()) {
      String field = oneOf("fields", entry.getKey(), fields);
      all = entry.getValue() == null ? all : all.and(testOf.apply(field, entry.getValue()));
    }
    return all;
  }

  private static <T> Predicate<T> is(Object wanted, Function<T, @Nullable Object> valueOf) {
    return each -> wanted.equals(valueOf.apply(each));
  }

  private static <T> Predicate<ChangeEvent.Subject> when(Class<T> kind, Predicate<T> test) {
    return subject -> kind.isInstance(subject) && test.test(kind.cast(subject));
  }

  private static State orNothing(@Nullable State state) {
    return Objects.requireNonNullElse(state, State.NOTHING);
  }

  private static boolean hasKey(Stream<Map<String, Object>> keys, Map<?, ?> wanted) {
    return wanted.isEmpty() || keys.anyMatch(own -> includes(own, wanted));
  }

  private static boolean includes(Map<?, ?> own, Map<?, ?> wanted) {
    return wanted.entrySet().stream()
        .allMatch(
            entry -> Boolean.TRUE.equals(Values.equal(own.get(entry.getKey()), entry.getValue())));
  }

  private static String oneOf(String field, @Nullable Object value, Collection<String> allowed) {
    if (value instanceof String text && allowed.contains(text)) {
      return text;
    }
    throw new KeystoneException(
        ErrorCode.ARGUMENT,
        "This selector's %s must be among %s, and cannot be %s"
            .formatted(
                field,
                allowed,
                value instanceof String text
                    ? "'" + Strings.cut(text, 60) + "'"
                    : "missing, or other than a string"));
  }

  private static String text(String field, @Nullable Object value) {
    if (value instanceof String text) {
      return text;
    }
    throw Columns.mismatch("a string for " + field, value);
  }

  private static List<String> texts(String field, Object value) {
    if (value instanceof List<?> list) {
      return list.stream().map(each -> text("each of " + field, each)).toList();
    }
    throw Columns.mismatch("a list for " + field, value);
  }

  private static Map<?, ?> map(String field, @Nullable Object value) {
    if (value instanceof Map<?, ?> map) {
      return map;
    }
    throw Columns.mismatch("a map for " + field, value);
  }
}
