package keystone.bulk.load;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.blob.BlobStore;
import keystone.bulk.ImportRequest;
import keystone.bulk.ImportSchema;
import keystone.bulk.ImportSummary;
import keystone.bulk.ImportTarget;
import keystone.bulk.Progress;
import keystone.bulk.Workers;
import keystone.bulk.crew.Crew;
import keystone.bulk.mapping.Fingerprint;
import keystone.bulk.mapping.Labels;
import keystone.bulk.mapping.Layout;
import keystone.bulk.mapping.Mapping;
import keystone.bulk.table.Problems;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Unique;

/**
 * Loads files into a live cluster, all or nothing.
 *
 * <ol>
 *   <li>Parse the files, and spill their rows to local disk by partition.
 *   <li>Fence the labels and types. Find the ends that values name. Check keys and starts, against
 *       each other and the cluster.
 *   <li>Check each partition's ends, and upload its rows as segments. Nothing refers to these yet.
 *   <li>Publish the schema and the keys, and attach every segment in one transaction.
 * </ol>
 *
 * <p>Several processes run the same steps side by side, each on its share of the rows and then of
 * the partitions. Between steps they pool what they found, and shuffle what they spilled.
 */
public final class Importer {
  private final ImportRequest request;
  private final ImportTarget target;
  private final ImportSchema schema;
  private final Crew crew;
  private final Readings readings;
  private final Progress progress;
  private final Workers workers;
  private final Uploads uploads;
  private final Labels labels;
  private final Mapping mapping;
  private final Entries entries;

  private Importer(
      ImportRequest request,
      ImportTarget target,
      ImportSchema schema,
      Crew crew,
      Readings readings,
      Uploads uploads,
      Progress progress) {
    this.schema = schema;
    this.readings = readings;
    this.crew = crew;
    this.request = request;
    this.target = target;
    this.progress = progress;
    this.workers = new Workers(request.threads(), progress, crew::checkAlive);
    this.uploads = uploads;
    Catalog catalog = target.catalog();
    this.labels = new Labels(target, catalog);
    this.entries = new Entries(catalog);
    this.mapping = new Mapping(request, labels);
  }

  /** If this throws, nothing was loaded, unless the failure says that the outcome is unknown. */
  public static ImportSummary run(
      ImportRequest request, ImportTarget target, BlobStore blobs, Progress progress)
      throws IOException {
    return run(request, target, ImportSchema.NONE, blobs, progress);
  }

  /** The same, for rows that bring a schema. */
  public static ImportSummary run(
      ImportRequest request,
      ImportTarget target,
      ImportSchema schema,
      BlobStore blobs,
      Progress progress)
      throws IOException {
    try (Crew crew = Crew.join(request.share(), target, blobs, progress)) {
      try {
        Uploads uploads = new Uploads(blobs, target, crew, request.memoryBytes() / 8);
        Readings readings = new Readings(target, schema, crew, progress);
        return readings.run(
            () -> new Importer(request, target, schema, crew, readings, uploads, progress).run());
      } catch (IOException | RuntimeException e) {
        crew.fail(e);
        throw e;
      }
    }
  }

  private ImportSummary run() throws IOException {
    crew.requireSame(
        Fingerprint.of(request, mapping),
        "were given different flags, or files that differ in their order or contents");
    mapping.followStoredTypes(target, crew);
    mapping.choices().forEach(progress::note);
    FileScan<Layout.Vertices> vertexScan =
        new FileScan<>(
            "Reading vertices", mapping.vertices(), crew, request.memoryBytes(), progress);
    FileScan<Layout.Edges> edgeScan =
        new FileScan<>("Reading edges", mapping.edges(), crew, request.memoryBytes(), progress);
    vertexScan.sample();
    edgeScan.sample();
    List<Layout> files =
        Stream.<Layout>concat(mapping.vertices().stream(), mapping.edges().stream()).toList();
    try (Buckets buckets = new Buckets(request, files, target.partitionCount(), crew)) {
      Names names = new Names(target, mapping, labels);
      vertexScan.run(
          workers, new VertexSink(target, mapping, labels, names, entries, readings, buckets));
      mapping.poolVertices(target, crew);
      mapping.describeEnds().forEach(progress::note);
      Shuffle.complete(crew, workers, buckets, buckets.vertices, "vertices");
      EdgeTimes times = new EdgeTimes(target.catalog());
      EdgeSink edges = new EdgeSink(mapping, names, buckets, times);
      edgeScan.run(workers, edges);
      names.poolTypes(crew);
      mapping.requireTypesOfRows(target, crew);
      if (mapping.lookups().constraints().isEmpty()) {
        Shuffle.complete(crew, workers, buckets, buckets.outgoing, "edges");
      }
      noteInferredTypes();
      noteLateEdges(crew.numbers(times.lateEdges()).sum());
      try {
        return load(names, buckets, times, edges.dangling());
      } finally {
        target.unfence();
        uploads.discardUnlessAttached();
      }
    }
  }

  /**
   * Closes the labels and types, and starts again unless the rows were read under today's rules.
   */
  private Catalog fence(Names names, EdgeTimes times) {
    List<Unique> ofEnds = mapping.lookups().constraints();
    labels.addCarriers(ofEnds, target.catalog());
    int[] usedLabels = labels.names().stream().mapToInt(names::label).toArray();
    if (crew.leads()) {
      readings.awaitRestored(usedLabels, names.usedTypes(), ofEnds);
      target.fence(
          IntStream.concat(
                  IntStream.of(usedLabels),
                  Entries.labelsFor(usedLabels, names.usedTypes(), target.catalog()))
              .toArray(),
          names.usedTypes());
    }
    // No member gets past this before the leader has the fence.
    crew.exchange(new byte[0]);
    Catalog catalog = target.catalog();
    readings.restartIfAny(labels.releaseIn(catalog));
    labels.recheck(catalog);
    times.requireCurrent(names.usedTypes(), catalog);
    readings.restartIfAny(
        names
            .changeIn(catalog)
            .or(() -> entries.changeIn(usedLabels, names.usedTypes(), catalog))
            .or(() -> labels.newCarrierIn(ofEnds, catalog))
            .or(() -> EndsByValue.gapIn(ofEnds, catalog))
            .or(() -> schema.changeIn(catalog)));
    mapping.requireStoredTypes(target, crew);
    return catalog;
  }

  private void findEndsByValue(Buckets buckets, Problems dangling, Problems ambiguous)
      throws IOException {
    if (mapping.lookups().constraints().isEmpty()) {
      return;
    }
    workers.onEach(buckets.byValue::seal);
    EndsByValue ends =
        new EndsByValue(
            target, mapping.lookups(), buckets, dangling, ambiguous, request.memoryBytes() / 4);
    workers
        .atMost(buckets.affordableWorkers())
        .forEach("Finding ends", buckets.count(), ends::resolve);
    buckets.byValue.close();
    Shuffle.complete(crew, workers, buckets, buckets.outgoing, "edges");
  }

  private ImportSummary load(Names names, Buckets buckets, EdgeTimes times, Problems dangling)
      throws IOException {
    Catalog catalog = fence(names, times);
    Problems ambiguous = new Problems();
    findEndsByValue(buckets, dangling, ambiguous);
    long edgesRead = crew.numbers(buckets.total(buckets.outgoing) + dangling.count()).sum();
    EdgeIds edgeIds = new EdgeIds(target, buckets);
    Linker linker = link(catalog, buckets, edgeIds, dangling, ambiguous);
    SegmentBuilder builder =
        new SegmentBuilder(buckets, edgeIds, schema.withTimes(catalog), uploads);
    if (request.skipDanglingEdges()) {
      // To skip an edge, both of its buckets must know before either is written.
      forEachBucket("Checking edges", buckets, linker::checkEnds);
      judgeEnds(linker);
      Shuffle.complete(crew, workers, buckets, buckets.dropped, "skips");
      forEachBucket("Writing segments", buckets, (worker, at) -> builder.build(worker, at, null));
    } else {
      forEachBucket("Writing segments", buckets, (worker, at) -> builder.build(worker, at, linker));
      judgeEnds(linker);
    }
    checkEdgeConstraints(names.usedTypes(), linker, builder);
    ImportSummary summary =
        new ImportSummary(
            crew.numbers(buckets.total(buckets.vertices)).sum(),
            edgesRead - dangling.count(),
            dangling.count(),
            crew.numbers(uploads.storedBytes()).sum());
    progress.update("Attaching", 0);
    workers.onEach(buckets::discard);
    if (!request.reading().exported()) {
      labels.recordIds();
    }
    Uploads.Stored stored = uploads.complete();
    // The fence does not keep clients from taking a name.
    readings.restartIfAny(crew.leads() ? schema.publish() : Optional.empty());
    stored.attach(() ->
        labels
            .undeclaredKeys()
            .forEach((label, key) -> target.declareKey(names.label(label), names.property(key))));
    return summary;
  }

  private Linker link(
      Catalog catalog, Buckets buckets, EdgeIds edgeIds, Problems dangling, Problems ambiguous) {
    BitSet populated = new BitSet();
    labels.names().stream()
        .filter(labels::isPopulated)
        .forEach(label -> populated.set(catalog.labels().token(label)));
    catalog.uniques().forEach(unique -> populated.set(unique.entryLabel()));
    Problems duplicates = new Problems();
    StoredVertices stored = new StoredVertices(target, populated);
    Twins twins = new Twins(stored, catalog, buckets, ambiguous);
    Linker linker =
        new Linker(stored, catalog, buckets, edgeIds, duplicates, dangling, twins, readings);
    forEachBucket("Checking keys", buckets, linker::linkStarts);
    duplicates
        .pool(crew)
        .throwIfAny(
            "Keys must be unique, as must the values of unique constraints. Repeats: "
                + duplicates.count()
                + ".");
    Shuffle.complete(crew, workers, buckets, buckets.incoming, "ends");
    return linker;
  }

  private void checkEdgeConstraints(int[] types, Linker linker, SegmentBuilder builder) {
    List<Unique> constraints =
        Entries.covering(linker.catalog().enforcedUniques(), new int[0], types, linker.catalog())
            .toList();
    if (constraints.isEmpty()) {
      return;
    }
    Buckets buckets = linker.buckets();
    Problems breaches = new Problems();
    EdgeConstraints edges = new EdgeConstraints(constraints, linker, builder, breaches);
    forEachBucket("Checking constraints", buckets, edges::check);
    breaches.pool(crew).throwIfAny("Edges that break a constraint: " + breaches.count() + ".");
    Shuffle.complete(crew, workers, buckets, buckets.edgeEntries, "entries");
    forEachBucket("Checking unique edges", buckets, edges::writeEntries);
    linker
        .duplicates()
        .pool(crew)
        .throwIfAny(
            "Edges that repeat the values of a unique constraint: "
                + linker.duplicates().count()
                + ".");
  }

  private void judgeEnds(Linker linker) {
    Problems ambiguous = linker.twins().ambiguous();
    Problems dangling = linker.dangling();
    ambiguous
        .pool(crew)
        .throwIfAny("Ids that could name either of two vertices: " + ambiguous.count() + ".");
    dangling.pool(crew);
    if (!request.skipDanglingEdges()) {
      dangling.throwIfAny(
          "Edges with a missing end: "
              + dangling.count()
              + ". To load the rest without them, pass --skip-dangling-edges.");
    }
    dangling.lines().forEach(line -> progress.note("Skipping " + line));
  }

  private void forEachBucket(String step, Buckets buckets, Workers.Task task) {
    int[] owned = buckets.owned();
    workers
        .atMost(buckets.affordableWorkers())
        .forEach(step, owned.length, (worker, piece) -> task.run(worker, owned[piece]));
  }

  private void noteLateEdges(long count) {
    if (count > 0) {
      progress.note("Edges with a time before their type's cutoff, which expire at once: " + count);
    }
  }

  private void noteInferredTypes() {
    if (!mapping.inferredTypes().isEmpty()) {
      progress.note(
          mapping.inferredTypes().entrySet().stream()
              .map(column -> column.getKey() + " " + column.getValue())
              .collect(Collectors.joining(", ", "Types taken from the values: ", "")));
    }
  }
}
