package keystone.directory.state;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.FenceHistory;
import keystone.model.catalog.LabelMarks;

/** Works out whose writes a rise of the fence version concerns (C5). When in doubt, everyone's. */
final class FenceScope {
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
    // A plan for any label may rest on another's having a key, or on a mark's being absent.
    boolean unbounded =
        !next.keys().containsAll(old.keys())
            || !next.properties().equals(old.properties())
            || !next.indexes().equals(old.indexes());
    return unbounded
        ? FenceHistory.NONE
        : old.fenceHistory().with(new FenceScope(old, next).rise());
  }

  private FenceHistory.Rise rise() {
    differing(old.fences(), next.fences())
        .forEach(fence -> {
          Arrays.stream(fence.labels()).forEach(labels::add);
          Arrays.stream(fence.types()).forEach(types::add);
        });
    differing(old.closures(), next.closures())
        .forEach(closure -> closure.labels().forEach(labels::add));
    differing(old.keys(), next.keys()).forEach(key -> addWithCarriers(key.label()));
    differing(old.uniques(), next.uniques())
        .forEach(unique -> {
          addWithCarriers(unique.label());
          labels.add(unique.entryLabel());
        });
    return new FenceHistory.Rise(old.fenceVersion(), Set.copyOf(labels), Set.copyOf(types));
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
