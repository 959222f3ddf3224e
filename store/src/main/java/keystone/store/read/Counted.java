package keystone.store.read;

import keystone.model.Direction;
import keystone.model.read.Limit;
import keystone.model.read.ReadSpec;
import keystone.store.memory.Entry;
import keystone.store.segment.ListTag;
import org.jspecify.annotations.Nullable;

/**
 * What a count is of: the rows of a label's vertices, or the halves of edges that they store.
 *
 * @param label or {@link ReadSpec#ANY_LABEL}
 * @param direction null for vertices
 * @param type or {@link ReadSpec#ANY_LABEL}
 */
record Counted(int label, @Nullable Direction direction, int type) {
  /** Null unless the read only counts, and no row's values can matter to it. */
  static @Nullable Counted by(ReadSpec spec) {
    if (!spec.projection().countOnly()
        || !spec.filters().isEmpty()
        || !spec.expiries().isEmpty()
        || !spec.limit().equals(Limit.NONE)) {
      return null;
    }
    return switch (spec) {
      case ReadSpec.Scan scan -> new Counted(scan.label(), null, 0);
      case ReadSpec.EdgeScan scan when !scan.starts() ->
          new Counted(scan.halves().label(), scan.halves().direction(), scan.type());
      default -> null;
    };
  }

  boolean isOfVertices() {
    return direction == null;
  }

  /** What {@link keystone.store.partition.Tallies} know it by. */
  long subject() {
    return (long) label << 32
        | Integer.toUnsignedLong(type << 2 | (direction == null ? 2 : direction.ordinal()));
  }

  /** 1 for rows that it counts, -1 for their tombstones, and otherwise 0. */
  int weightOf(int vertexLabel, int tag) {
    boolean counts =
        ReadSpec.covers(label, vertexLabel)
            && (ListTag.isEdges(tag)
                ? ListTag.direction(tag) == direction
                    && (type == ReadSpec.ANY_LABEL || type == ListTag.type(tag))
                : isOfVertices());
    return !counts ? 0 : ListTag.isTombstones(tag) ? -1 : 1;
  }

  /** The same, where no vertex lies below for a tombstone to hide. */
  int addedByEach(int vertexLabel, int tag) {
    return tag == ListTag.ROW_TOMBSTONE ? 0 : weightOf(vertexLabel, tag);
  }

  /** The weight of a change. A put or a delete may yet leave its vertex as it was. */
  int weightOf(Entry entry) {
    return switch (entry.kind()) {
      case Entry.PUT -> weightOf(entry.label(), ListTag.ROW);
      case Entry.DELETE -> weightOf(entry.label(), ListTag.ROW_TOMBSTONE);
      case Entry.ADD_EDGE -> weightOf(entry.label(), entry.tag());
      case Entry.DELETE_EDGE -> weightOf(entry.label(), ListTag.tombstonesOf(entry.tag()));
      default -> 0;
    };
  }
}
