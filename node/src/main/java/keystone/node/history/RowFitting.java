package keystone.node.history;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.FormerKey;
import keystone.model.catalog.LabelIdentity;
import keystone.model.catalog.LabelIdentity.Generated;
import keystone.model.catalog.LabelIdentity.Keyed;
import keystone.model.catalog.LabelIdentity.Released;
import keystone.model.catalog.LabelIdentity.Releasing;
import keystone.model.catalog.LabelMarks;

/**
 * What today's catalog asks of the rows of a rebuild (Q3). A row has a copy of a key that is no
 * longer read from its id (U13), and no mark of a label that has a key.
 */
final class RowFitting {
  /** Where a row comes from, which tells what its vertex's id holds. */
  enum Origin {
    /** The archive's last version has it. */
    ARCHIVE,
    /** It was made later, and the other partitions tell of it. */
    TAIL
  }

  private final Catalog archived;
  private final Catalog today;
  private final ReleasedKeys releasedKeys;
  private final Set<Integer> marks;
  private final Map<Integer, Integer> copiedKeys = new HashMap<>();

  RowFitting(Catalog archived, Catalog today, ReleasedKeys releasedKeys) {
    this.archived = archived;
    this.today = today;
    this.releasedKeys = releasedKeys;
    marks =
        LabelMarks.all(archived.labels(), archived.properties()).stream()
            .filter(mark ->
                LabelMarks.hasKey(mark.label(), today)
                    && !LabelMarks.hasKey(mark.label(), archived))
            .map(LabelMarks.Mark::property)
            .collect(Collectors.toSet());
    for (int label = 0; label < today.labels().names().size(); label++) {
      int key = copiedKey(label);
      if (key != Catalog.UNKNOWN) {
        copiedKeys.put(label, key);
      }
    }
  }

  /** The labels that have gained or lost a key since other than by a release, and so were empty. */
  Set<Integer> emptiedLabels() {
    return IntStream.range(0, archived.labels().names().size())
        .filter(this::wasEmptied)
        .boxed()
        .collect(Collectors.toSet());
  }

  /** If not, every row of the archive fits as it is. */
  boolean mayChangeArchivedRows() {
    return !marks.isEmpty()
        || archived.keys().stream().anyMatch(key -> copiedKeys.containsKey(key.label()));
  }

  PropertyMap fitted(VertexId vertex, PropertyMap row, Origin origin) {
    PropertyMap unmarked = row.only(key -> !marks.contains(key));
    Integer key = copiedKeys.get(vertex.label());
    return key != null && hasKeyInId(vertex, origin)
        ? unmarked.with(key, vertex.keyValue())
        : unmarked;
  }

  /** Whether the vertex's id holds the value of its label's present or latest key. */
  boolean hasKeyInId(VertexId vertex, Origin origin) {
    if (origin == Origin.ARCHIVE) {
      return archived.key(vertex.label()) != null;
    }
    return switch (LabelIdentity.of(vertex.label(), today)) {
      case Generated _ -> false;
      case Keyed _, Releasing _ -> true;
      case Released _ -> releasedKeys.isInIdOf(vertex);
    };
  }

  /**
   * The property that rows must repeat from their ids, if any. A release that is under way may have
   * passed the lost partitions, and so may end before they are open again.
   */
  private int copiedKey(int label) {
    return switch (LabelIdentity.of(label, today)) {
      case Generated _, Keyed _ -> Catalog.UNKNOWN;
      case Releasing releasing -> releasing.key().property();
      case Released released ->
          releasedSince(label)
              .reduce((_, later) -> later)
              .orElse(
                  released.formerProperties().contains(archived.keyProperty(label))
                      ? archived.keyProperty(label)
                      : released.formerProperties().getLast());
    };
  }

  private boolean wasEmptied(int label) {
    int key = archived.keyProperty(label);
    boolean isKept =
        today.keyProperty(label) == key || (today.key(label) == null && isCopied(label, key));
    return !isKept || releasedSince(label).anyMatch(other -> other != key);
  }

  private boolean isCopied(int label, int key) {
    return copiedKeys.getOrDefault(label, Catalog.UNKNOWN) == key;
  }

  private IntStream releasedSince(int label) {
    return today.formerKeys().stream()
        .filter(former -> former.label() == label && !archived.formerKeys().contains(former))
        .mapToInt(FormerKey::property);
  }
}
