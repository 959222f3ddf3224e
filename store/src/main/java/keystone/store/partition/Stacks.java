package keystone.store.partition;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keystone.store.manifest.HashRange;
import org.jspecify.annotations.Nullable;

/** For each hash, the segments that answer for it, newest first. Immutable. */
final class Stacks {
  /** Where each stack but the first starts, with the sign flipped so that they ascend. */
  private final long[] starts;

  private final Stack[] stacks;

  Stacks(List<Layer> oldestFirst) {
    starts =
        oldestFirst.stream()
            .map(layer -> layer.ref().live())
            .filter(Objects::nonNull)
            .flatMapToLong(range -> LongStream.of(range.from(), range.to() + 1))
            .filter(hash -> hash != 0)
            .map(hash -> hash ^ Long.MIN_VALUE)
            .sorted()
            .distinct()
            .toArray();
    List<List<Layer>> layers =
        Stream.<List<Layer>>generate(ArrayList::new).limit(starts.length + 1L).toList();
    for (Layer layer : oldestFirst.reversed()) {
      HashRange live = layer.ref().live();
      if (live != null) {
        layers
            .subList(indexOf(live.from()), indexOf(live.to()) + 1)
            .forEach(stack -> stack.add(layer));
      }
    }
    stacks = layers.stream().map(Stack::new).toArray(Stack[]::new);
  }

  Stack of(long hash) {
    return stacks[indexOf(hash)];
  }

  /** The stack of every hash, or null if there are several. */
  @Nullable Stack only() {
    return stacks.length == 1 ? stacks[0] : null;
  }

  private int indexOf(long hash) {
    return Math.abs(Arrays.binarySearch(starts, hash ^ Long.MIN_VALUE) + 1);
  }
}
