package keystone.bench.audit;

import static java.util.Objects.requireNonNull;
import static keystone.model.Direction.IN;
import static keystone.model.Direction.OUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.model.Direction;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Cutoffs;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.Index;
import keystone.model.catalog.TimeProperty;
import keystone.model.catalog.Tokens;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueEntries;
import keystone.runtime.Fiber;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.store.index.IndexWriter;
import keystone.store.job.StoredRows;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.SegmentRef;
import keystone.store.page.BlobSink;
import keystone.store.segment.ListTag;
import keystone.store.segment.SegmentLimits;
import keystone.store.segment.SegmentWriter;
import org.junit.jupiter.api.Test;

/** The audit finds each kind of damage. The graph is one vertex, with edges to itself. */
class PartitionAuditTest {
  private static final int LABEL = 1;
  private static final int TYPE = 0;
  private static final int PROPERTY = 0;
  private static final Index INDEX = new Index(1, "i", false, LABEL, List.of(PROPERTY), 100);

  private final Simulation simulation = new Simulation(1);
  private final SimProcess process = simulation.newProcess("audit");
  private final MemoryBlobStore blobs = new MemoryBlobStore(Runnable::run);
  private final List<SegmentRef> segments = new ArrayList<>();
  private Catalog catalog = Catalog.EMPTY;
  private int objects;

  @Test
  void anEdgeThatWasDeletedAtBothEndsIsGone() {
    segments.add(withEdge(5, 5));
    assertThat(audit().problems()).isEmpty();
    assertThat(audit().outgoing()).isEqualTo(1);

    segments.add(withTombstone(OUT));
    assertThat(audit().problems()).singleElement().asString().contains("halves");

    segments.add(withTombstone(IN));
    assertThat(audit().problems()).isEmpty();
    assertThat(audit().outgoing()).isZero();

    segments.add(withTombstone(IN));
    assertThat(audit().problems()).isNotEmpty();
  }

  @Test
  void halvesWithDifferentPropertiesAreFound() {
    segments.add(withEdge(5, 6));

    assertThat(audit().problems()).singleElement().asString().contains("halves");
  }

  @Test
  void whatHasExpiredMayBeDroppedAtOneEndFirst() {
    segments.add(withEdge(5, 6));
    expireBefore(6);
    assertThat(audit().problems()).singleElement().asString().contains("halves");

    expireBefore(7);
    segments.add(withTombstone(OUT));
    segments.add(withTombstone(OUT));
    assertThat(audit().problems()).isEmpty();
    assertThat(audit().outgoing()).isZero();
  }

  @Test
  void anIndexOfOtherValuesIsFound() {
    SegmentRef rows = withRow(1);
    segments.add(rows.withIndexFiles(List.of(indexOf(rows))));
    assertThat(audit().problems()).isEmpty();
    assertThat(audit().indexEntries()).isEqualTo(1);

    segments.add(withRow(2).withIndexFiles(List.of(indexOf(rows))));
    assertThat(audit().problems()).singleElement().asString().contains("differs from the rows");
    assertThat(audit().vertices()).isEqualTo(1);
  }

  @Test
  void aUniqueEntryThatIsMissingOrStaleIsFound() {
    Unique unique =
        new Unique(
            1,
            "u",
            LABEL,
            List.of(PROPERTY),
            Unique.FIRST_ENTRY_LABEL,
            Unique.State.READY,
            0,
            Unique.NO_WORKER);
    Tokens labels = new Tokens(List.of("", "L"));
    catalog =
        Catalog.ofSchema(
            1,
            labels,
            Tokens.EMPTY,
            Tokens.EMPTY,
            List.of(),
            List.of(),
            List.of(),
            List.of(unique));
    segments.add(withRow(1));
    assertThat(audit().problems()).singleElement().asString().contains("unique entries");

    VertexId entry = requireNonNull(UniqueEntries.of(unique, List.of(1.0)));
    SegmentWriter writer = new SegmentWriter(newSink(), Catalog.EMPTY);
    writer.vertex(entry.label(), entry.key(), entry.text());
    writer.row();
    writer.putLong(UniqueEntries.OWNER_LABEL, LABEL);
    writer.putLong(UniqueEntries.OWNER_KEY, 7);
    segments.add(writer.finish());
    assertThat(audit().problems()).isEmpty();
    assertThat(List.of(audit().vertices(), audit().uniqueEntries())).containsExactly(1L, 1L);

    segments.add(withRow(2));
    assertThat(audit().problems()).singleElement().asString().contains("unique entries");
  }

  private void expireBefore(long time) {
    Cutoffs cutoffs = Cutoffs.NONE.raisedTo(new Expiry(TYPE, PROPERTY, time, Expiry.NEVER), 1);
    List<TimeProperty> times = List.of(new TimeProperty(TYPE, PROPERTY).with(null, cutoffs));
    catalog =
        Catalog.ofSchema(
            1, Tokens.EMPTY, Tokens.EMPTY, Tokens.EMPTY, List.of(), times, List.of(), List.of());
  }

  private SegmentRef withEdge(long valueOut, long valueIn) {
    return segment(writer -> {
      writer.edge(OUT, TYPE, LABEL, 7, null, 100);
      writer.putLong(PROPERTY, valueOut);
      writer.edge(IN, TYPE, LABEL, 7, null, 100);
      writer.putLong(PROPERTY, valueIn);
    });
  }

  private SegmentRef withTombstone(Direction direction) {
    return segment(writer -> writer.edgeTombstone(ListTag.of(TYPE, direction), 100));
  }

  private SegmentRef withRow(long value) {
    return segment(writer -> {
      writer.row();
      writer.putLong(PROPERTY, value);
    });
  }

  private SegmentRef segment(Consumer<SegmentWriter> parts) {
    SegmentWriter writer = new SegmentWriter(newSink(), Catalog.EMPTY);
    writer.vertex(LABEL, 7, null);
    parts.accept(writer);
    return writer.finish();
  }

  private SegmentRef.IndexFile indexOf(SegmentRef segment) {
    IndexWriter writer = new IndexWriter(INDEX, newSink(), SegmentLimits.DEFAULT);
    read(stored -> stored.forEachPart(0, segment, (vertex, _, row) -> writer.add(vertex, row)));
    return writer.finish();
  }

  private BlobSink newSink() {
    return new BlobSink(blobs, "o" + objects++, Priority.BACKGROUND, future -> future.join());
  }

  private Tally audit() {
    Tally tally = new Tally(1);
    Manifest manifest = new Manifest(1, segments);
    read(stored -> new PartitionAudit(stored, catalog, 0, tally).run(manifest));
    return tally;
  }

  private void read(Consumer<StoredRows> work) {
    simulation.await(
        Fiber.submit(
            process,
            () -> {
              work.accept(new StoredRows(blobs, process));
              return true;
            }),
        Duration.ofMinutes(1));
  }
}
