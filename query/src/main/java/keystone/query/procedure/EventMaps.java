package keystone.query.procedure;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import keystone.model.catalog.Feed;
import keystone.model.catalog.TimeKind;
import keystone.query.graph.ChangeEvent;
import keystone.query.graph.ChangeEvent.State;
import org.jspecify.annotations.Nullable;

/** Lays the change feed's events out as Neo4j does. */
final class EventMaps {
  private EventMaps() {}

  static Map<String, @Nullable Object> of(ChangeEvent event) {
    Map<String, @Nullable Object> map = new LinkedHashMap<>();
    map.put("eventType", typeOf(event.subject()));
    switch (event.subject()) {
      case ChangeEvent.OfNode change -> map.putAll(of(change.node()));
      case ChangeEvent.OfRelationship change -> {
        map.put("elementId", change.elementId());
        map.put("type", change.type());
        map.put("keys", change.keys());
        map.put("start", of(change.start()));
        map.put("end", of(change.end()));
      }
      case ChangeEvent.OfImport loaded -> {
        map.put("labels", loaded.labels());
        map.put("types", loaded.types());
        map.put("unlabelled", loaded.unlabelled());
      }
      case ChangeEvent.OfExpiry expiry -> {
        map.put("type", expiry.type());
        map.put("property", expiry.property());
        for (TimeKind kind : TimeKind.values()) {
          map.put(cutoffField(kind), ExpiryProcedures.firstKept(expiry.cutoffs(), kind));
        }
      }
    }
    if (event.subject() instanceof ChangeEvent.OfElement change) {
      Map<String, @Nullable Object> states = new LinkedHashMap<>();
      states.put("before", of(event, change.before(), change.after()));
      states.put("after", of(event, change.after(), change.before()));
      map.put("operation", operationOf(change));
      map.put("state", states);
    }
    return map;
  }

  static String typeOf(ChangeEvent.Subject subject) {
    return switch (subject) {
      case ChangeEvent.OfNode _ -> "n";
      case ChangeEvent.OfRelationship _ -> "r";
      case ChangeEvent.OfImport _ -> "import";
      case ChangeEvent.OfExpiry _ -> "expiry";
    };
  }

  static String operationOf(ChangeEvent.OfElement change) {
    return change.before() == null ? "c" : change.after() == null ? "d" : "u";
  }

  private static String cutoffField(TimeKind kind) {
    return switch (kind) {
      case INTEGER -> "integersBefore";
      case WHOLE_FLOAT -> "wholeFloatsBefore";
      case FRACTIONAL_FLOAT -> "floatsBefore";
      case DATETIME -> "datetimesBefore";
      case LOCAL_DATETIME -> "localDatetimesBefore";
      case DATE -> "datesBefore";
    };
  }

  private static Map<String, Object> of(ChangeEvent.Node node) {
    return new TreeMap<>(
        Map.of("elementId", node.elementId(), "labels", node.labels(), "keys", node.keys()));
  }

  private static @Nullable Map<String, Object> of(
      ChangeEvent event, @Nullable State state, @Nullable State other) {
    if (state == null) {
      return null;
    }
    State shown = event.mode() == Feed.Mode.DIFF && other != null ? state.minus(other) : state;
    return event.subject() instanceof ChangeEvent.OfNode
        ? new TreeMap<>(Map.of("labels", shown.labels(), "properties", shown.properties()))
        : Map.of("properties", shown.properties());
  }
}
