package keystone.store.locate;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keystone.blob.Urgency;
import keystone.model.VertexHash;
import keystone.model.catalog.Arc;
import keystone.model.catalog.Fingerprints;
import keystone.model.catalog.Index;
import keystone.runtime.Fiber;
import keystone.store.column.Shapes;
import keystone.store.index.IndexObject;
import keystone.store.index.IndexRun;
import keystone.store.index.SortedLongs;
import keystone.store.manifest.SegmentRef;
import keystone.store.partition.Layer;
import keystone.store.partition.PartitionView;
import keystone.store.tier.Footers;
import keystone.wire.locate.ReadValues;
import org.jspecify.annotations.Nullable;

/**
 * Reads the fingerprints that an index has in partitions (N3). Call it on a fiber of the worker.
 */
public final class PartitionValues {
  /** A reply ends with the run that takes it past this many fingerprints. */
  private static final int REPLY_FINGERPRINTS = 1 << 16;

  /**
   * Every locator gets all partial fingerprints, so a partition may have only its share of these.
   */
  private static final int MOST_PARTIAL = 1 << 22;

  private final Footers footers;
  private final Shapes shapes;

  public PartitionValues(Footers footers, Shapes shapes) {
    this.footers = footers;
    this.shapes = shapes;
  }

  /** Answers a request from a view of each of its targets, which is null for one not held here. */
  public List<ReadValues.Answer> answer(
      ReadValues request, Index index, List<@Nullable PartitionView> views, int partitionCount) {
    List<ReadValues.Answer> answers = new ArrayList<>();
    long room = REPLY_FINGERPRINTS;
    for (int target = 0; target < views.size() && room > 0; target++) {
      PartitionView view = views.get(target);
      Map<Long, SortedLongs> stored = view == null ? null : runsOf(view, index);
      if (view == null
          || stored == null
          || partial(view, index).length > MOST_PARTIAL / partitionCount) {
        answers.add(ReadValues.Answer.REFUSAL);
        continue;
      }

      Set<Long> missing = new LinkedHashSet<>(stored.keySet());
      request.targets().get(target).knownRuns().forEach(missing::remove);
      List<ReadValues.Run> runs = new ArrayList<>();
      for (Iterator<Long> names = missing.iterator(); names.hasNext() && room > 0; ) {
        long name = names.next();
        runs.add(
            new ReadValues.Run(
                name, within(request.arc(), List.of(requireNonNull(stored.get(name))))));
        room -= runs.getLast().fingerprints().length;
      }

      ReadValues.Rest rest = null;
      if (runs.size() == missing.size()) {
        long[] unflushed =
            LongStream.concat(
                    LongStream.of(
                        within(request.arc(), view.unflushedFingerprints(index).current(shapes))),
                    LongStream.of(partial(view, index)))
                .toArray();
        rest = new ReadValues.Rest(view.snapshotVersion(), List.copyOf(stored.keySet()), unflushed);
        room -= unflushed.length;
      }
      answers.add(new ReadValues.Answer(runs, rest));
    }
    return answers;
  }

  /** A partition's least few fingerprints, in order, as far as its files can tell. */
  public long[] least(int count, PartitionView view, Index index) {
    List<SortedLongs> sets = new ArrayList<>(view.unflushedFingerprints(index).current(shapes));
    sets.addAll(
        Objects.requireNonNullElse(runsOf(view, index), Map.<Long, SortedLongs>of()).values());
    return sets.stream()
        .flatMapToLong(set -> set.least(count))
        .sorted()
        .distinct()
        .limit(count)
        .toArray();
  }

  /** The runs of all the index's files, by name. Null if some segment's values are not known. */
  private @Nullable Map<Long, SortedLongs> runsOf(PartitionView view, Index index) {
    List<Layer> layers = Stream.concat(view.layers().stream(), view.imports().stream()).toList();
    if (!layers.stream().allMatch(layer -> layer.ref().isIndexedBy(index))) {
      return null;
    }
    Map<Long, SortedLongs> runs = new LinkedHashMap<>();
    for (Layer layer : layers) {
      SegmentRef.IndexFile file = layer.ref().indexFile(index.id());
      IndexObject object = file == null ? null : layer.indexObject(file);
      if (file == null || object == null) {
        continue;
      }
      long name = VertexHash.ofText(layer.ref().name() + file.name()) + file.inline().hashCode();
      for (IndexRun run :
          ((IndexObject.Contents) Fiber.await(footers.fetch(object, Urgency.BACKGROUND))).runs()) {
        SortedLongs fingerprints = run.fingerprints();
        if (fingerprints == null) {
          return null;
        }
        name = VertexHash.mix(name + 1);
        runs.put(name, fingerprints);
      }
    }
    return runs;
  }

  private long[] partial(PartitionView view, Index index) {
    LongArrayList found = new LongArrayList();
    for (SortedLongs set : view.unflushedFingerprints(index).current(shapes)) {
      set.forEachBetween(Fingerprints.MAX + 1, Fingerprints.MAX_PARTIAL, found::add);
    }
    return found.toLongArray();
  }

  private static long[] within(Arc arc, List<SortedLongs> sets) {
    LongArrayList found = new LongArrayList();
    boolean wraps = arc.first() > arc.last();
    for (SortedLongs set : sets) {
      set.forEachBetween(arc.first(), wraps ? Fingerprints.MAX : arc.last(), found::add);
      if (wraps) {
        set.forEachBetween(0, arc.last(), found::add);
      }
    }
    return found.toLongArray();
  }
}
