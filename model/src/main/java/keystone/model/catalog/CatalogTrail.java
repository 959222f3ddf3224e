package keystone.model.catalog;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's latest changes, with no gap, so that whoever is not far behind is given only those.
 * For one thread.
 */
public final class CatalogTrail {
  /** Beyond either, a whole catalog costs about as much to send or to apply. */
  private static final int MAX_BYTES = 4 << 20;

  private static final int MAX_STEPS = 4_096;

  private final ArrayDeque<CatalogDifference> steps = new ArrayDeque<>();
  private long sizeBytes;

  /** Takes the next change. One that it has is ignored, and one after a gap starts it anew. */
  public void add(CatalogDifference step) {
    if (!steps.isEmpty() && step.version() <= steps.getLast().version()) {
      return;
    }
    if (!steps.isEmpty() && step.baseVersion() != steps.getLast().version()) {
      steps.clear();
      sizeBytes = 0;
    }
    steps.add(step);
    sizeBytes += step.sizeBytes();
    while (sizeBytes > MAX_BYTES || steps.size() > MAX_STEPS) {
      sizeBytes -= steps.remove().sizeBytes();
    }
  }

  /** Takes the changes that an update names. */
  public void follow(@Nullable CatalogUpdate update) {
    if (update instanceof CatalogUpdate.Steps(List<CatalogDifference> named)) {
      named.forEach(this::add);
    }
  }

  /** What leads from the catalog at a version to this one, or null if that is the same. */
  public @Nullable CatalogUpdate between(long version, Catalog catalog) {
    if (catalog.version() <= version) {
      return null;
    }
    List<CatalogDifference> needed =
        steps.reversed().stream()
            .dropWhile(step -> step.version() > catalog.version())
            .takeWhile(step -> step.version() > version)
            .toList()
            .reversed();
    return version > 0
            && !needed.isEmpty()
            && needed.getFirst().baseVersion() <= version
            && needed.getLast().version() == catalog.version()
        ? new CatalogUpdate.Steps(needed)
        : new CatalogUpdate.Whole(catalog);
  }
}
