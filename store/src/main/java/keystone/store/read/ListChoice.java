package keystone.store.read;

import java.util.Arrays;
import keystone.model.Direction;
import keystone.model.read.ReadSpec;
import keystone.store.segment.ListMask;
import keystone.store.segment.ListTag;
import org.jspecify.annotations.Nullable;

/**
 * Which of a vertex's lists a hop reads.
 *
 * @param fixedTags in ascending order, or null if all types are wanted
 */
record ListChoice(boolean outgoing, boolean incoming, int @Nullable [] fixedTags) {
  static ListChoice of(ReadSpec.Expand spec) {
    if (spec.types().length == 0) {
      return new ListChoice(spec.outgoing(), spec.incoming(), null);
    }
    int[] types = spec.types().clone();
    Arrays.sort(types);
    int[] tags = new int[types.length * 2];
    int count = 0;
    for (int i = 0; i < types.length; i++) {
      if (types[i] >= 0 && (i == 0 || types[i] != types[i - 1])) {
        tags[count] = ListTag.of(types[i], Direction.OUT);
        count += spec.outgoing() ? 1 : 0;
        tags[count] = ListTag.of(types[i], Direction.IN);
        count += spec.incoming() ? 1 : 0;
      }
    }
    return new ListChoice(spec.outgoing(), spec.incoming(), Arrays.copyOf(tags, count));
  }

  /** The one list that is read, or {@link ListTag#ALL}. */
  int onlyTag() {
    return fixedTags != null && fixedTags.length == 1 ? fixedTags[0] : ListTag.ALL;
  }

  /** As a {@link ListMask}. */
  long mask() {
    if (fixedTags == null) {
      return (outgoing ? ListMask.OUTGOING : 0) | (incoming ? ListMask.INCOMING : 0);
    }
    long mask = 0;
    for (int tag : fixedTags) {
      mask |= ListMask.of(tag);
    }
    return mask;
  }

  /** Whether a tag names edges in a wanted direction. */
  boolean wants(int tag) {
    return ListTag.isEdges(tag) && (ListTag.direction(tag) == Direction.OUT ? outgoing : incoming);
  }
}
