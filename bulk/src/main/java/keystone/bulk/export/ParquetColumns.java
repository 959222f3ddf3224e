package keystone.bulk.export;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.IntFunction;
import keystone.model.PropertyMap;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/**
 * The columns of one label or type: one for each type that each of its fields has. Any thread may
 * note rows, and once the columns are fixed, any may write them.
 */
final class ParquetColumns {
  // By field. Lists that are all empty leave the set empty.
  private final Map<Integer, Set<ParquetType>> types = new ConcurrentHashMap<>();
  private final Set<Integer> withEmptyLists = ConcurrentHashMap.newKeySet();
  private final Set<Integer> losingDetail = ConcurrentHashMap.newKeySet();
  private final Map<Integer, List<Place>> places = new HashMap<>();
  private final List<Type> fields = new ArrayList<>();

  private record Place(ParquetType type, String name, int index) {}

  void note(PropertyMap row) {
    for (int i = 0; i < row.size(); i++) {
      Object value = requireNonNull(row.valueAt(i));
      Set<ParquetType> seen = types.computeIfAbsent(row.keyAt(i), _ -> new CopyOnWriteArraySet<>());
      ParquetType type = ParquetType.of(value);
      if (type == null) {
        withEmptyLists.add(row.keyAt(i));
      } else {
        seen.add(type);
      }
      if (ParquetType.losesDetail(value)) {
        losingDetail.add(row.keyAt(i));
      }
    }
  }

  Set<Integer> losingDetail() {
    return losingDetail;
  }

  /** Names the columns, which Spark and DuckDB tell apart in no letter case. */
  void fix(IntFunction<String> fieldNames) {
    Set<String> taken = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    new TreeMap<>(types)
        .forEach((field, seen) -> {
          if (withEmptyLists.contains(field) && seen.stream().noneMatch(ParquetType::isList)) {
            seen.add(new ParquetType(ParquetType.Kind.STRING, true));
          }
          for (ParquetType type : seen.stream().sorted(ParquetType.ORDER).toList()) {
            String name = fieldNames.apply(field) + (seen.size() > 1 ? type.suffix() : "");
            while (name.isEmpty() || !taken.add(name)) {
              name += "_";
            }
            places
                .computeIfAbsent(field, _ -> new ArrayList<>())
                .add(new Place(type, name, fields.size()));
            fields.add(type.field(name));
          }
        });
  }

  MessageType schema() {
    return new MessageType("row", fields);
  }

  void write(RecordConsumer out, PropertyMap row) {
    out.startMessage();
    for (int i = 0; i < row.size(); i++) {
      Object value = requireNonNull(row.valueAt(i));
      Place place = placeOf(requireNonNull(places.get(row.keyAt(i))), value);
      out.startField(place.name, place.index);
      place.type.write(out, value);
      out.endField(place.name, place.index);
    }
    out.endMessage();
  }

  private static Place placeOf(List<Place> choices, Object value) {
    if (choices.size() == 1) {
      return choices.getFirst();
    }
    ParquetType type = ParquetType.of(value);
    return choices.stream()
        .filter(place -> type == null ? place.type.isList() : place.type.equals(type))
        .findFirst()
        .orElseThrow();
  }
}
