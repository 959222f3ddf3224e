package keystone.store.partition;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keystone.store.manifest.HashRange;
import keystone.store.tier.Segment;

/** For each hash, the segments that answer for it, newest first. Immutable. */
final class Stacks {
  /** Where each stack but the first starts, with the sign flipped so that they ascend. */
  private final long[] starts;

  private final List<List<Layer>> layers;
  private final Segment[][] segments;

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
    layers = Stream.<List<Layer>>generate(ArrayList::new).limit(starts.length + 1L).toList();
    for (Layer layer : oldestFirst.reversed()) {
      HashRange live = layer.ref().live();
      if (live != null) {
        layers
            .subList(indexOf(live.from()), indexOf(live.to()) + 1)
            .forEach(stack -> stack.add(layer));
      }
    }
    segments =
        layers.stream()
            .map(stack -> stack.stream().map(Layer::segment).toArray(Segment[]::new))
            .toArray(Segment[][]::new);
  }

  Segment[] segmentsOf(long hash) {
    return segments[indexOf(hash)];
  }

  List<Layer> layersOf(long hash) {
    return layers.get(indexOf(hash));
  }

  private int indexOf(long hash) {
    return Math.abs(Arrays.binarySearch(starts, hash ^ Long.MIN_VALUE) + 1);
  }
}
