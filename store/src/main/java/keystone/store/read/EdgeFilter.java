package keystone.store.read;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.OptionalLong;
import keystone.model.VertexHash;
import keystone.model.column.ValueColumn;
import keystone.model.column.VertexColumn;
import keystone.model.column.VertexSet;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.search.Search;
import keystone.store.column.Chunk;
import keystone.store.column.Shape;
import keystone.store.filter.Condition;
import keystone.store.filter.ExpiryFilter;
import keystone.store.filter.RowFilter;
import keystone.store.segment.ListTag;
import keystone.store.segment.LongList;
import keystone.store.segment.SegmentFooter;
import keystone.store.tier.Fetches;
import keystone.store.tier.Segment;
import org.jspecify.annotations.Nullable;

/** Everything that a hop asks of an edge: the spec's part, and the current vertex's. */
final class EdgeFilter {
  /** With more far ends than this, looking each one up in a long list is slower than reading it. */
  private static final int MAX_FAR_LOOKUPS = 64;

  private final ReadSpec.Expand spec;
  private final Limit limit;
  private final ReadInput input;
  private final RowFilter conditions;
  private final @Nullable VertexSet farEnds;
  private final @Nullable Condition boundSeconds;
  private final @Nullable Condition bound;
  private final @Nullable Condition partnerLabel;
  private final @Nullable Condition partnerKey;
  private @Nullable Condition ids;
  private @Nullable Condition cutoff;
  private @Nullable Condition secondsCutoff;
  private long @Nullable [] storedIds;

  /** Under a search, which no condition tests, those ids are of all the edges that are wanted. */
  private boolean keepsOnlyStoredIds;

  private int target;

  // That of the type whose list is in hand.
  private @Nullable ExpiryFilter expiry;
  private int expiryType = -1;

  EdgeFilter(ReadSpec.Expand spec, ReadInput input) {
    this.spec = spec;
    limit = spec.limit().ofOneList();
    this.input = input;
    farEnds = spec.farEnds();
    conditions = new RowFilter(spec.filters());
    boolean mayBeDated =
        spec.bound() != null
            && spec.bound().property() >= 0
            && input.bounds() != null
            && !input.bounds().allLongs();
    boundSeconds =
        mayBeDated && spec.bound() != null
            ? conditions.add(Shape.secondsOf(spec.bound().property()))
            : null;
    bound = spec.bound() == null ? null : conditions.add(spec.bound().property());
    partnerKey = input.partners() == null ? null : conditions.add(Shape.FAR_KEY);
    partnerLabel = input.partners() == null ? null : conditions.add(Shape.FAR_LABEL);
    if (spec.farLabel() != ReadSpec.ANY_LABEL) {
      conditions.add(Shape.FAR_LABEL).setLong(Comparison.EQUAL, spec.farLabel());
    }
  }

  /**
   * Whether no row with these bounds, and of a segment if one is given, can pass in one of the
   * current vertex's lists.
   */
  boolean excludes(@Nullable Segment segment, int tag, Shape summary, Fetches fetches) {
    if (conditions.excludes(summary)) {
      return true;
    }
    VertexColumn partners = input.partners();
    SegmentFooter footer = partners == null || segment == null ? null : fetches.footer(segment);
    return (partners != null
        && footer != null
        && !footer.pairs().mayJoin(tag, input.vertices().hash(target), partners.hash(target)));
  }

  RowFilter conditions() {
    return conditions;
  }

  /** Takes the arguments of one input row. */
  void moveTo(int newTarget) {
    target = newTarget;
    Filter boundFilter = spec.bound();
    ValueColumn bounds = input.bounds();
    if (bound != null && boundFilter != null && bounds != null) {
      bound.set(boundFilter.comparison(), bounds, target);
      if (boundSeconds != null) {
        boundSeconds.setSeconds(boundFilter.comparison(), bounds.get(target));
      }
    }
    VertexColumn partners = input.partners();
    if (partners != null && partnerKey != null && partnerLabel != null) {
      partnerLabel.setLong(Comparison.EQUAL, partners.label(target));
      if (partners.text(target) == null) {
        partnerKey.setLong(Comparison.EQUAL, partners.key(target));
      } else {
        partnerKey.set(Comparison.EQUAL, partners.text(target));
      }
    }
    clearNarrowing();
  }

  /** Says which of the vertex's lists the rows to come are from. */
  void moveToList(int tag) {
    if (expiryType != ListTag.type(tag)) {
      expiryType = ListTag.type(tag);
      expiry = ExpiryFilter.of(spec.expiries(), expiryType, spec.filters());
    }
  }

  /** Whether edges of this list may have expired. */
  boolean hasExpiry(int tag) {
    moveToList(tag);
    return expiry != null;
  }

  /** Also requires the edge's id to be in a range, until {@link #clearNarrowing}. */
  void narrowToIds(long low, long high) {
    if (ids == null) {
      ids = conditions.add(Shape.EDGE_ID);
    }
    ids.setLenient(low, high);
  }

  /** Also drops the integers and datetimes that come after a cutoff in the limit's order. */
  void narrowTo(Cutoff worst) {
    int token = limit.orderBy();
    cutoff = narrowed(cutoff, token, worst.integer());
    if (token >= 0) {
      secondsCutoff = narrowed(secondsCutoff, Shape.secondsOf(token), worst.seconds());
    }
  }

  private @Nullable Condition narrowed(@Nullable Condition known, int token, long worst) {
    if (known == null && worst == Cutoff.none(limit).integer()) {
      return null;
    }
    Condition condition = known != null ? known : conditions.add(token);
    boolean descending = limit.descending();
    condition.setLenient(descending ? worst : Long.MIN_VALUE, descending ? Long.MAX_VALUE : worst);
    return condition;
  }

  void clearNarrowing() {
    if (ids != null) {
      ids.clear();
    }
    if (cutoff != null) {
      cutoff.clear();
    }
    if (secondsCutoff != null) {
      secondsCutoff.clear();
    }
  }

  /**
   * Whether nothing is asked of an edge except, perhaps, its far end's label and that it has not
   * expired.
   */
  boolean testsOnlyFarLabel() {
    return spec.filters().isEmpty() && bound == null && partnerKey == null && farEnds == null;
  }

  /** The hashes of the only far ends that can pass, or null if there are many. */
  long @Nullable [] farHashes() {
    VertexColumn partners = input.partners();
    if (partners != null) {
      return new long[] {partners.hash(target)};
    }
    if (farEnds == null || farEnds.size() > MAX_FAR_LOOKUPS) {
      return null;
    }
    long[] hashes = new long[farEnds.size()];
    Arrays.setAll(hashes, farEnds.vertices()::hash);
    return hashes;
  }

  void hintStoredIds(long @Nullable [] ids) {
    storedIds = ids;
    keepsOnlyStoredIds = ids != null && Search.among(spec.filters()) != null;
  }

  /** Whether nothing in a group of a long list can pass. */
  boolean excludes(LongList.Group group) {
    if (storedIds != null) {
      int found = Arrays.binarySearch(storedIds, group.minId());
      int next = found >= 0 ? found : -found - 1;
      if (next == storedIds.length || storedIds[next] > group.maxId()) {
        return true;
      }
    }
    return conditions.excludes(group.summary())
        || (expiry != null && expiry.excludes(group.summary()));
  }

  /** Whether everything in a group of a long list passes. */
  boolean includes(LongList.Group group) {
    return includesUnexpired(group) && (expiry == null || expiry.includes(group.summary()));
  }

  /** Whether everything in it passes that has not expired. */
  boolean includesUnexpired(LongList.Group group) {
    return farEnds == null && conditions.includes(group.summary());
  }

  /** From where in a group's order nothing has expired. Empty unless that order is by time. */
  OptionalLong firstLiveInOrder(LongList.Group group) {
    return expiry == null
        ? OptionalLong.empty()
        : expiry.firstLiveIn(group.summary(), group.orderToken());
  }

  /** Selects the rows of a chunk that pass, and returns how many they are. */
  int select(Chunk chunk, int[] selection) {
    int count =
        keepsOnlyStoredIds
            ? conditions.narrow(chunk, selection, selectStoredIds(chunk, selection))
            : conditions.select(chunk, selection);
    if (expiry != null && count > 0) {
      count = expiry.narrow(chunk, selection, count);
    }
    return farEnds == null ? count : keepFarEnds(farEnds, chunk, selection, count);
  }

  private int selectStoredIds(Chunk chunk, int[] selection) {
    int count = 0;
    for (int row = 0; row < chunk.rows(); row++) {
      if (Arrays.binarySearch(requireNonNull(storedIds), chunk.bits(Chunk.ID_COLUMN, row)) >= 0) {
        selection[count++] = row;
      }
    }
    return count;
  }

  private static int keepFarEnds(VertexSet wanted, Chunk chunk, int[] selection, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = selection[i];
      String text = chunk.farText(row);
      long key = text == null ? chunk.farInteger(row) : VertexHash.ofText(text);
      if (wanted.indexOf(chunk.farLabel(row), key, text) >= 0) {
        selection[kept++] = row;
      }
    }
    return kept;
  }
}
