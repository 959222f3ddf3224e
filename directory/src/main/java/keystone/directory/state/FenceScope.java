package keystone.directory.state;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CatalogLock;
import keystone.model.catalog.FenceHistory;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.WriteScope;

/** Works out whose writes a rise of the fence version concerns (C5). */
final class FenceScope {
  private static final int MOST_DIGESTS = 16;

  private final Catalog old;
  private final Catalog next;
  private final Set<Integer> labels = new HashSet<>();
  private final Set<Integer> types = new HashSet<>();

  private FenceScope(Catalog old, Catalog next) {
    this.old = old;
    this.next = next;
  }

  /** The history that follows one edit. */
  static FenceHistory after(Catalog old, Catalog next) {
    return old.fenceHistory().with(new FenceScope(old, next).rise());
  }

  private FenceHistory.Rise rise() {
    differing(old.fences(), next.fences())
        .forEach(fence -> {
          Arrays.stream(fence.labels()).forEach(labels::add);
          Arrays.stream(fence.types()).forEach(types::add);
        });
    types.addAll(TimeProperties.stricterTypes(old, next.timeProperties()));
    List<Long> digests = closed();
    differing(old.indexes(), next.indexes())
        .forEach(index -> (index.onEdges() ? types : labels).add(index.labelOrType()));
    LabelMarks.all(next.labels(), next.properties()).stream()
        .filter(mark -> mark.property() >= old.properties().names().size())
        .forEach(mark -> labels.add(mark.carrier()));
    differing(old.keys(), next.keys()).forEach(key -> addWithCarriers(key.label()));
    differing(old.uniques(), next.uniques())
        .forEach(unique -> {
          if (unique.type().onEdges()) {
            types.add(unique.label());
          } else {
            addWithCarriers(unique.label());
          }
          labels.add(unique.entryLabel());
        });
    // A write of any label may be blind only because no vertex can gain a label that has a key.
    boolean blind = !next.keys().containsAll(old.keys());
    return new FenceHistory.Rise(
        old.fenceVersion(), new WriteScope(Set.copyOf(labels), Set.copyOf(types), blind), digests);
  }

  /** What has been closed, unless that is so much that its labels stand for it. */
  private List<Long> closed() {
    List<CatalogLock> changed = differing(old.locks(), next.locks()).toList();
    List<Long> digests =
        changed.stream().flatMap(lock -> lock.digests().stream()).distinct().sorted().toList();
    if (digests.size() <= MOST_DIGESTS) {
      return digests;
    }
    changed.forEach(lock -> lock.labels().forEach(labels::add));
    return List.of();
  }

  private void addWithCarriers(int label) {
    labels.add(label);
    LabelMarks.giving(next.labels().name(label), next.labels(), next.properties())
        .forEach(mark -> labels.add(mark.carrier()));
  }

  private static <T> Stream<T> differing(List<T> some, List<T> others) {
    Set<T> both = new HashSet<>(some);
    both.retainAll(new HashSet<>(others));
    return Stream.concat(some.stream(), others.stream()).filter(each -> !both.contains(each));
  }
}
