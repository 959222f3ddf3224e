package keystone.store.job;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import keystone.store.manifest.SegmentRef;
import keystone.store.manifest.Span;
import keystone.store.partition.Layer;
import org.jspecify.annotations.Nullable;

/** Adjacent segments that were written as one and cut by the hash. Merges are planned by these. */
public record Run(List<Layer> layers) {
  /** Groups a partition's layers, and keeps their order. */
  public static List<Run> of(List<Layer> layers) {
    List<Run> runs = new ArrayList<>();
    for (int from = 0, to = 1; from < layers.size(); to++) {
      if (to == layers.size() || !areOfOneRun(layers.get(from).ref(), layers.get(to).ref())) {
        runs.add(new Run(layers.subList(from, to)));
        from = to;
      }
    }
    return runs;
  }

  static List<Layer> layersOf(List<Run> runs) {
    return runs.stream().flatMap(run -> run.layers.stream()).toList();
  }

  static long bytesOf(List<Run> runs) {
    return runs.stream().mapToLong(Run::sizeBytes).sum();
  }

  /** All imports give their runs the same numbers, and a restore gives them one version too. */
  private static boolean areOfOneRun(SegmentRef one, SegmentRef other) {
    return one.span().run() != Span.NO_RUN
        && one.span().run() == other.span().run()
        && one.version() == other.version()
        && Objects.equals(one.span().role(), other.span().role());
  }

  Stream<SegmentRef> refs() {
    return layers.stream().map(Layer::ref);
  }

  long sum(ToLongFunction<SegmentRef> ofSegment) {
    long sum = 0;
    for (Layer layer : layers) {
      sum += ofSegment.applyAsLong(layer.ref());
    }
    return sum;
  }

  long sizeBytes() {
    return sum(SegmentRef::sizeBytes);
  }

  long rows() {
    return sum(ref -> ref.contents().rows());
  }

  /** The best sample of it. */
  SegmentRef largest() {
    return refs().max(Comparator.comparingLong(SegmentRef::sizeBytes)).orElseThrow();
  }

  SegmentRef.Age age() {
    return layers.getFirst().ref().age();
  }

  Span.@Nullable Role role() {
    return layers.getFirst().ref().span().role();
  }
}
