package keystone.proxy.access;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.model.access.Action;
import keystone.model.access.Privilege.Target;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Tokens;
import keystone.model.read.ReadSpec;

/** The labels and types that a transaction has read, or those that it has written. */
final class Touched {
  /** Tokens are noted by their distance from this one, which is the lowest. */
  private static final int FIRST = ReadSpec.ANY_LABEL;

  private final BitSet labels = new BitSet();
  private final BitSet types = new BitSet();

  void add(Target target, int token) {
    (target == Target.NODE ? labels : types).set(token - FIRST);
  }

  void addAll(Touched other) {
    labels.or(other.labels);
    types.or(other.types);
  }

  void clear() {
    labels.clear();
    types.clear();
  }

  /** An element among these on which the former rights allowed more of some actions. */
  Optional<Element> lost(Rights former, Rights current, List<Action> actions, Catalog catalog) {
    if (labels.isEmpty() && types.isEmpty()) {
      return Optional.empty();
    }
    Set<String> deciding = new HashSet<>(former.decidingLabels(actions));
    deciding.addAll(current.decidingLabels(actions));
    List<LabelMarks.Mark> marks = LabelMarks.all(catalog.labels(), catalog.properties());
    Stream<Element> vertices =
        tokens(labels, catalog.labels())
            .flatMap(label ->
                Element.vertex(catalog.labels().name(label))
                    .variants(
                        marks.stream()
                            .filter(mark -> mark.carrier() == label)
                            .map(LabelMarks.Mark::label)
                            .filter(deciding::contains)
                            .toList())
                    .stream());
    return Stream.concat(
            vertices,
            tokens(types, catalog.types()).map(type -> Element.edge(catalog.types().name(type))))
        .filter(element -> !current.keeps(former, actions, element))
        .findFirst();
  }

  private static Stream<Integer> tokens(BitSet noted, Tokens all) {
    return IntStream.range(0, all.names().size())
        .filter(token -> noted.get(0) || noted.get(token - FIRST))
        .boxed();
  }
}
