package keystone.proxy.access;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.model.PropertyMap;
import keystone.model.access.Action;
import keystone.model.access.Privilege.Target;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.FormerKey;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Tokens;
import keystone.model.catalog.UniqueEntries;
import keystone.model.column.VertexColumn;
import keystone.model.read.Filter;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.query.graph.Visibility;
import org.jspecify.annotations.Nullable;

/** A user's rights to read, worked out for the tokens of a catalog. For one loop. */
final class VisibleGraph implements Visibility {
  private static final int[] NONE = {};

  private final Rights rights;
  private final Catalog catalog;
  private final Set<String> decidingLabels;

  /** Only marks with lower tokens hide a label's key on all its vertices. */
  private final int namesFound;

  private @Nullable VisibleGraph lastAsFound;

  private final BitSet internalProperties = new BitSet();
  private final BitSet keysHiddenByMarks = new BitSet();
  private final List<LabelMarks.Mark> decidingMarks;
  private final int[] markTokens;
  private final Set<String> shownAsSecond;
  private final int[] shownLabels;
  private final Int2ObjectMap<Shown> labels = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<Shown> types = new Int2ObjectOpenHashMap<>();
  private final Map<Element, Shown> marked = new ConcurrentHashMap<>();

  /** Takes the labels that, as second ones, can change what these rights let a user read. */
  VisibleGraph(Rights rights, Set<String> decidingLabels, Catalog catalog) {
    this(rights, decidingLabels, catalog, Integer.MAX_VALUE);
  }

  private VisibleGraph(Rights rights, Set<String> decidingLabels, Catalog catalog, int namesFound) {
    this.decidingLabels = decidingLabels;
    this.namesFound = namesFound;
    this.rights = rights;
    this.catalog = catalog;

    List<String> names = catalog.properties().names();
    IntStream.range(0, names.size())
        .filter(at -> LabelMarks.isHidden(names.get(at)))
        .forEach(internalProperties::set);

    List<LabelMarks.Mark> marks = LabelMarks.all(catalog.labels(), catalog.properties());
    shownAsSecond =
        marks.stream()
            .filter(mark ->
                rights.allows(
                    Action.TRAVERSE,
                    Element.vertex(
                        catalog.labels().name(mark.carrier()),
                        List.of(catalog.labels().name(mark.carrier()), mark.label())),
                    null))
            .map(LabelMarks.Mark::label)
            .collect(Collectors.toSet());
    decidingMarks = marks.stream().filter(mark -> decidingLabels.contains(mark.label())).toList();
    markTokens = decidingMarks.stream().mapToInt(LabelMarks.Mark::property).toArray();
    IntStream special =
        Stream.of(
                rights.names(Target.NODE).mapToInt(catalog.labels()::token),
                decidingMarks.stream().mapToInt(LabelMarks.Mark::carrier),
                catalog.keys().stream().mapToInt(Catalog.Key::label),
                catalog.formerKeys().stream().mapToInt(FormerKey::label))
            .flatMapToInt(tokens -> tokens);
    fill(labels, special, this::workOutLabel, Element.vertex(Rights.OTHER), catalog.labels());
    fill(
        types,
        rights.names(Target.RELATIONSHIP).mapToInt(catalog.types()::token),
        type -> workOut(Element.edge(catalog.types().name(type)), true, NONE),
        Element.edge(Rights.OTHER),
        catalog.types());
    shownLabels =
        IntStream.range(0, catalog.labels().names().size())
            .filter(this::showsSomeVertices)
            .toArray();
  }

  /**
   * Whether it would be the same under another catalog. Names are only ever added, and a change of
   * keys raises the fence version.
   */
  boolean suits(Catalog other) {
    return other.labels().names().size() == catalog.labels().names().size()
        && other.types().names().size() == catalog.types().names().size()
        && other.properties().names().size() == catalog.properties().names().size()
        && other.fenceVersion() == catalog.fenceVersion();
  }

  /** For a statement that began when there were so many names. It keeps the keys that it saw. */
  VisibleGraph asFound(int names) {
    if (markTokens.length == 0 || markTokens[markTokens.length - 1] < names) {
      return this;
    }
    if (lastAsFound == null || lastAsFound.namesFound != names) {
      lastAsFound = new VisibleGraph(rights, decidingLabels, catalog, names);
    }
    return lastAsFound;
  }

  Shown label(int label) {
    return label >= Catalog.FIRST_INTERNAL_LABEL ? Shown.ALL : labels.get(label);
  }

  Shown type(int type) {
    return types.get(type);
  }

  Shown labelsOf(VertexColumn vertices) {
    Shown[] all = {Shown.EMPTY};
    vertices.forEachLabel(label -> all[0] = label(label).or(all[0]));
    return all[0];
  }

  /** Whether nothing is hidden of the elements that a read names, whatever it tests or returns. */
  boolean showsAllAround(ReadSpec spec, ReadInput input) {
    return switch (spec) {
      case ReadSpec.Fetch _ ->
          !UniqueEntries.isEntry(input.vertices().label(0)) && labelsOf(input.vertices()).isWhole();
      case ReadSpec.Scan scan -> label(scan.label()).isWhole();
      case ReadSpec.Expand _, ReadSpec.EdgeScan _ ->
          type(ReadSpec.ANY_LABEL).isWhole() && !label(ReadSpec.ANY_LABEL).hidesSome();
    };
  }

  /** Those of which some vertex can show. */
  int[] shownLabels() {
    return shownLabels;
  }

  /** The marks that {@link #ofVertex} may look at, in ascending order. */
  int[] marks() {
    return markTokens;
  }

  List<LabelMarks.Mark> decidingMarks() {
    return decidingMarks;
  }

  @Override
  public int keysHiddenByMarks() {
    return keysHiddenByMarks.cardinality();
  }

  @Override
  public boolean showsWholeVertex(int label, PropertyMap row) {
    ReadableProperties readable = ofVertex(label, row);
    return readable != null && readable.isWholeRow() && readable.key();
  }

  @Override
  public boolean showsWholeEdges(int type) {
    return type(type).alwaysWholeRows();
  }

  @Override
  public boolean hidesAnything() {
    return true;
  }

  @Override
  public boolean showsSomeVertices(int label) {
    return !label(label).hidesAll();
  }

  @Override
  public boolean showsOnSomeVertices(int label, int property) {
    return showsSomeVertices(label) && !label(label).never(property);
  }

  @Override
  public boolean showsAllVertices(int label, int... properties) {
    return showsAll(label(label), properties);
  }

  @Override
  public boolean mayHide(int label, int property) {
    return !label(label).always(property);
  }

  @Override
  public boolean mayHideProperties() {
    return !label(ReadSpec.ANY_LABEL).alwaysWholeRows();
  }

  @Override
  public boolean goesByMarks(int label) {
    return label(label).byMarks();
  }

  @Override
  public boolean showsKey(int label) {
    return label(label).always(Filter.KEY);
  }

  @Override
  public boolean showsEdges(int type, int... properties) {
    return showsAll(type(type), properties);
  }

  @Override
  public boolean listsLabel(String name) {
    return rights.allows(Action.TRAVERSE, Element.vertex(name), null)
        || shownAsSecond.contains(name);
  }

  @Override
  public boolean listsProperty(int property) {
    return Stream.of(label(ReadSpec.ANY_LABEL), type(ReadSpec.ANY_LABEL))
        .flatMap(shown -> shown.cases().stream())
        .anyMatch(readable -> readable.test(property));
  }

  @Override
  public @Nullable ReadableProperties ofVertex(int label, PropertyMap row) {
    Shown shown = label(label);
    if (shown.byMarks()) {
      Element vertex = Element.vertex(catalog.labels().name(label));
      for (LabelMarks.Mark mark : decidingMarks) {
        vertex = row.get(mark.property()) == null ? vertex : vertex.marked(mark.label());
      }
      shown =
          marked.computeIfAbsent(
              vertex,
              each -> workOut(each, showsKey(label) && !hidesKey(label, each), hiddenIdsOf(label)));
    }
    return shown.cases().isEmpty() ? null : shown.cases().getFirst();
  }

  private static boolean showsAll(Shown shown, int[] properties) {
    return !shown.hidesSome() && Arrays.stream(properties).allMatch(shown::always);
  }

  private void fill(
      Int2ObjectMap<Shown> table,
      IntStream special,
      IntFunction<Shown> workOut,
      Element other,
      Tokens all) {
    special
        .filter(token -> token != Catalog.UNKNOWN)
        .distinct()
        .forEach(token -> table.put(token, workOut.apply(token)));
    table.defaultReturnValue(workOut(other, true, NONE));
    Shown others = table.size() < all.names().size() ? table.defaultReturnValue() : Shown.EMPTY;
    table.put(ReadSpec.ANY_LABEL, table.values().stream().reduce(others, Shown::or));
    table.put(Catalog.UNKNOWN, Shown.EMPTY);
  }

  /**
   * A key is in each id, which is all that a plan has of most vertices, so all of them show it or
   * none.
   */
  private Shown workOutLabel(int label) {
    List<Element> variants = variantsOf(label, Integer.MAX_VALUE);
    Predicate<Element> hidesKey = vertex -> hidesKey(label, vertex);
    boolean showsKey = variantsOf(label, namesFound).stream().noneMatch(hidesKey);
    keysHiddenByMarks.set(label, !showsKey && !hidesKey.test(variants.getFirst()));
    int[] hiddenIds = hiddenIdsOf(label);
    Shown all =
        variants.stream()
            .map(vertex -> workOut(vertex, showsKey, hiddenIds))
            .reduce(Shown.EMPTY, Shown::or);
    // A newer mark hides the key, so every read must look out for a vertex that has it.
    boolean hidesSome = all.hidesSome() || (showsKey && variants.stream().anyMatch(hidesKey));
    return new Shown(all.cases(), hidesSome, all.cases().size() + (hidesSome ? 1 : 0) > 1);
  }

  private List<Element> variantsOf(int label, int names) {
    return Element.vertex(catalog.labels().name(label))
        .variants(
            decidingMarks.stream()
                .filter(mark -> mark.carrier() == label && mark.property() < names)
                .map(LabelMarks.Mark::label)
                .toList());
  }

  private boolean hidesKey(int label, Element vertex) {
    return catalog.propertiesInIds(label).anyMatch(key -> hides(vertex, key));
  }

  /**
   * The keys that are hidden on some of its vertices, and so in all rows that repeat them (U12).
   */
  private int[] hiddenIdsOf(int label) {
    List<Element> variants = variantsOf(label, namesFound);
    return catalog
        .propertiesInIds(label)
        .filter(key -> variants.stream().anyMatch(vertex -> hides(vertex, key)))
        .toArray();
  }

  private boolean hides(Element vertex, int property) {
    return rights.allows(Action.TRAVERSE, vertex, null)
        && !rights.allows(Action.READ, vertex, catalog.properties().name(property));
  }

  private Shown workOut(Element element, boolean showsKey, int[] alsoHidden) {
    if (!rights.allows(Action.TRAVERSE, element, null)) {
      return Shown.of(null);
    }
    boolean others = rights.allows(Action.READ, element, Rights.OTHER);
    BitSet exceptions = others ? new BitSet() : (BitSet) internalProperties.clone();
    for (String name : rights.propertiesOf(element).toList()) {
      int property = catalog.properties().token(name);
      if (property != Catalog.UNKNOWN && rights.allows(Action.READ, element, name) != others) {
        exceptions.set(property);
      }
    }
    for (int property : alsoHidden) {
      exceptions.set(property, others);
    }
    return Shown.of(new ReadableProperties(others, exceptions, showsKey));
  }
}
