package keystone.store.scan;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import keystone.model.Direction;
import keystone.model.catalog.Catalog;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.search.Search;
import keystone.store.column.Shapes;
import keystone.store.index.IndexObject;
import keystone.store.manifest.HashRange;
import keystone.store.manifest.SegmentRef.IndexFile;
import keystone.store.memory.Entry;
import keystone.store.partition.Layer;
import keystone.store.partition.PartitionView;
import keystone.store.segment.ListTag;
import keystone.store.terms.Hits;
import keystone.store.terms.TermFile;
import keystone.store.terms.UnflushedTerms;
import keystone.store.tier.Fetches;
import org.jspecify.annotations.Nullable;

/** A scan's {@link Search}, as it goes through the files of terms and the memory tables. */
public final class TermSearch {
  private final Search search;
  private final Fetches fetches;
  private final List<Filter> filters;
  private final int labelOrType;
  private final UnflushedTerms.Subject subject;
  private final LongConsumer work;
  private final Hits.Finder finder;

  private TermSearch(
      Search search,
      Fetches fetches,
      boolean onEdges,
      int labelOrType,
      List<Filter> filters,
      LongConsumer work) {
    this.search = search;
    this.fetches = fetches;
    this.filters = filters;
    this.labelOrType = labelOrType;
    this.work = work;
    int labelOrTag = onEdges ? ListTag.of(labelOrType, Direction.OUT) : labelOrType;
    subject = new UnflushedTerms.Subject(onEdges, labelOrTag, search.type(), search.properties());
    finder = new Hits.Finder(search.query(), work);
  }

  /**
   * Null if the filters have no search.
   *
   * @param work is told what searching costs, in tests of packed rows
   */
  public static @Nullable TermSearch among(
      List<Filter> filters, Fetches fetches, boolean onEdges, int labelOrType, LongConsumer work) {
    Search search = Search.among(filters);
    return search == null || labelOrType < 0
        ? null
        : new TermSearch(search, fetches, onEdges, labelOrType, filters, work);
  }

  /**
   * Visits at least the changes that can have made a row pass, given the tokens that decide that.
   */
  public void forEachChange(
      PartitionView view, int tokenMask, Shapes shapes, Consumer<Entry> visitor) {
    view.unflushed(subject).forEachCandidate(search.query(), tokenMask, shapes, work, visitor);
  }

  /** Returns false if the segment has no file that serves. */
  boolean addSource(Layer layer, HashRange live, List<Source> sources) {
    IndexFile file =
        layer.ref().indexFiles().stream()
            .filter(this::isServedBy)
            .filter(layer.ref()::isWhole)
            .findAny()
            .orElse(null);
    IndexObject object = file == null ? null : layer.indexObject(file);
    if (object != null && fetches.footerOf(object) instanceof TermFile footer) {
      sources.add(new Source.Found(live, finder.find(footer, live, fetches.pages(object, true))));
    }
    return file != null;
  }

  private boolean isServedBy(IndexFile file) {
    return file.labelOrType() == labelOrType
        && file.onEdges() == subject.onEdges()
        && file.type().equals(search.type())
        && file.properties().equals(search.properties())
        && (file.mark() == Catalog.UNKNOWN
            || filters.contains(new Filter(file.mark(), Comparison.EQUAL, true)));
  }
}
