package keystone.bulk.load;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import keystone.bulk.ImportTarget;
import keystone.bulk.crew.Crew;
import keystone.bulk.mapping.Labels;
import keystone.bulk.mapping.Layout;
import keystone.bulk.mapping.Mapping;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.io.ByteReader;

/** The tokens of an import's names. Those that only rows give are made as they are met. */
final class Names {
  private final ImportTarget target;
  private final Map<String, Integer> types = new ConcurrentHashMap<>();
  private final Map<String, Integer> labels = new ConcurrentHashMap<>();
  private final Map<String, Integer> marks = new ConcurrentHashMap<>();
  private final Catalog catalog;
  private final PropertyMap stamp;

  Names(ImportTarget target, Mapping mapping, Labels usedLabels) {
    this.target = target;
    Stream<String> ids =
        mapping.vertices().stream().flatMap(file -> Stream.ofNullable(file.idProperty()));
    Stream<String> properties =
        Stream.<Layout>concat(mapping.vertices().stream(), mapping.edges().stream())
            .flatMap(file -> file.cells().properties().stream())
            .map(Layout.Property::name);
    List<String> named = Stream.concat(ids, properties).distinct().toList();
    named.forEach(LabelMarks::requireOrdinary);
    catalog =
        target.defineNames(
            usedLabels.names(),
            mapping.edges().stream().map(Layout.Edges::type).filter(t -> !t.isEmpty()).toList(),
            named);
    int token = catalog.properties().token(LabelMarks.CREATION_STAMP);
    stamp =
        token == Catalog.UNKNOWN
            ? PropertyMap.EMPTY
            : PropertyMap.EMPTY.with(token, target.leaseIds(1));
  }

  /** The hidden properties of a new vertex whose id may have been used, besides its marks. */
  PropertyMap creationStamp() {
    return stamp;
  }

  /** Whether a key that the label generates may be that of a deleted vertex. */
  boolean hadKey(int label) {
    return catalog.hadKey(label);
  }

  /** Empty if the vertices have the hidden properties that they need behind the fence. */
  Optional<String> changeIn(Catalog fenced) {
    return stamp.size() == 0
            && fenced.properties().token(LabelMarks.CREATION_STAMP) != Catalog.UNKNOWN
        ? Optional.of("the database began to give vertices their hidden numbers")
        : Optional.empty();
  }

  int label(String name) {
    return labels.computeIfAbsent(
        name, _ -> target.defineNames(List.of(name), List.of(), List.of()).labels().token(name));
  }

  /** Which of a row's labels identifies it, as the catalog stood before any row was read. */
  String identifying(List<String> labels) {
    return LabelMarks.identifying(labels, catalog);
  }

  /** A vertex of a label without a key. The check of keys finds it if it exists already. */
  VertexId generated(int label, long newId) {
    return VertexId.of(label, catalog.generatedKey(label, newId));
  }

  int mark(String carrier, String label) {
    return marks.computeIfAbsent(
        LabelMarks.name(carrier, label),
        name -> target.defineNames(List.of(), List.of(), List.of(name)).properties().token(name));
  }

  int type(String name) {
    return types.computeIfAbsent(
        name, _ -> target.defineNames(List.of(), List.of(name), List.of()).types().token(name));
  }

  int property(String name) {
    return catalog.properties().token(name);
  }

  int[] properties(Layout layout) {
    return layout.cells().properties().stream().mapToInt(p -> property(p.name())).toArray();
  }

  /** Learns of the types that the crew's other members have met. */
  void poolTypes(Crew crew) {
    crew.pool(
        out -> out.writeList(types.keySet(), (name, to) -> to.writeString(name)),
        in -> in.readList(ByteReader::readString).forEach(this::type));
  }

  /** The types that have been asked for. */
  int[] usedTypes() {
    return types.values().stream().mapToInt(Integer::intValue).sorted().toArray();
  }
}
