package keystone.proxy.feed;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.Feed;
import keystone.model.catalog.WriteScope;
import keystone.model.io.ByteReader;
import keystone.model.io.Level;
import keystone.model.value.EdgeIds;
import keystone.model.value.ElementIds;
import keystone.model.value.Seal;
import keystone.query.graph.ChangeEvent;
import keystone.query.graph.ChangeFeed;
import keystone.wire.directory.ClusterImage;
import keystone.wire.history.CommitSchema;
import keystone.wire.history.FeedKey;
import keystone.wire.history.FeedRecord;
import org.jspecify.annotations.Nullable;

/** Joins a shard's records into events, and gives each its cursor. */
public final class FeedEvents {
  private final FeedAccess access;

  private final Predicate<Author> showsMetadataOf;
  private final ShardRange shard;
  private final boolean mayHideKeys;
  private final FeedRecords records;
  private final Map<FeedKey, FeedRecord.End> ends = new HashMap<>();
  private final Seal seal;
  private Cursor cursor;
  private @Nullable EdgeIds edgeIds;
  private @Nullable CommitSchema schema;
  private @Nullable Origin origin;
  private Map<String, @Nullable Object> metadata = Map.of();

  private FeedEvents(
      FeedAccess access, Predicate<Author> showsMetadataOf, String from, ChangeFeed.Shard shard) {

    this.access = access;

    this.showsMetadataOf = showsMetadataOf;
    ClusterImage cluster = access.directory().latestImage();
    this.shard = ShardRange.of(shard, cluster.partitionCount());
    seal = Cursor.sealOf(cluster);
    cursor = Cursor.parse(from, cluster, seal);
    cursor.requireSameNaming(access.sight());
    mayHideKeys = !this.shard.isWhole() && access.sight().mayHideProperties();
    records = new FeedRecords(access, cursor, this.shard, mayHideKeys);
  }

  /**
   * As {@link ChangeFeed#after}.
   *
   * @param showsMetadataOf passes the users whose transactions' metadata it may see
   */
  public static Stream<ChangeEvent> after(
      String from, ChangeFeed.Shard shard, FeedAccess access, Predicate<Author> showsMetadataOf) {

    FeedEvents events = new FeedEvents(access, showsMetadataOf, from, shard);
    // It must not keep the event that it has given, which nothing charges for.
    return Stream.generate(events::next)
        .takeWhile(Optional::isPresent)
        .map(Optional::orElseThrow)
        .onClose(events.records::close);
  }

  private Optional<ChangeEvent> next() {
    for (FeedRecord record = records.next(); record != null; record = records.next()) {
      ChangeEvent.Subject subject = take(record);
      if (records.isOfFirstLevel() && cursor.key().isBefore(record.key())) {
        // Release 0.3.0 counts the transactions without events too (D11).
        cursor = cursor.at(record.key());
      }
      if (subject != null) {
        cursor =
            cursor
                .at(record.key())
                .pastEvent(records.anchor(), !records.isOfFirstLevel(), access.sight());
        TransactionId id = record.key().transaction();
        return Optional.of(
            new ChangeEvent(
                cursor.text(seal),
                cursor.txId(),
                cursor.seq() - 1,
                record.key().version()
                    + (origin == null ? "" : "-" + id.session() + "-" + id.sequence()),
                origin == null ? Feed.Mode.FULL : origin.mode(),
                metadata,
                subject));
      }
    }
    return Optional.empty();
  }

  /** Moves the cursor, and returns the event that the record completes, if the user may see it. */
  private ChangeEvent.@Nullable Subject take(FeedRecord record) {
    FeedKey key = record.key();
    ByteReader body = new ByteReader(record.body());
    return switch (key.kind()) {
      case ORIGIN -> {
        origin = Origin.decode(CommitSchema.removeFrom(record.body()));
        schema = CommitSchema.in(record.body());
        metadata = origin.metadata(key.transaction(), showsMetadataOf);
        WriteScope imported = origin.imported();
        yield imported != null && cursor.key().isBefore(key) ? subjects().of(imported) : null;
      }
      case VERTEX_CREATED, VERTEX_UPDATED, VERTEX_DELETED -> {
        FeedRecord.Vertex vertex = FeedRecord.Vertex.read(body);
        yield isInShard(vertex.id())
            ? subjects().of(key.kind(), vertex, requireNonNull(origin))
            : null;
      }
      case EDGE_CREATED, EDGE_UPDATED, EDGE_DELETED -> takeEdgePart(key, body);
      case EXPIRY -> {
        origin = null;
        metadata = Map.of();
        yield subjects().of(Expiry.read(body));
      }
      case END, FAR_END -> null;
    };
  }

  private ChangeEvent.@Nullable Subject takeEdgePart(FeedKey key, ByteReader body) {
    FeedKey start = FeedRecord.EdgePart.START.beside(key);
    FeedKey end = FeedRecord.EdgePart.END.beside(key);
    // An update that changed nothing has left its ends, and no rows.
    ends.keySet().retainAll(List.of(start, end));
    if (key.equals(start) || key.equals(end)) {
      ends.put(key, FeedRecord.End.read(key.kind(), body));
      return null;
    }
    FeedRecord.Edge rows = FeedRecord.Edge.read(body);
    if (!isInShard(rows.start())) {
      return null;
    }
    return subjects()
        .of(
            new Subjects.EdgeParts(
                key.kind(),
                rows,
                ends.getOrDefault(start, FeedRecord.End.BARE),
                ends.getOrDefault(end, FeedRecord.End.BARE),
                records.expiryAt(key, rows.type()),
                records.isOfFirstLevel()),
            requireNonNull(origin));
  }

  /** A partition would tell of a hidden key, so such a vertex's place takes the secret (D13). */
  private boolean isInShard(VertexId vertex) {
    if (!mayHideKeys) {
      return true;
    }
    Subjects subjects = subjects();
    if (subjects.hidesKeyOf(vertex, requireNonNull(origin))) {
      if (records.isOfAllPartitions()) {
        long digest = ElementIds.hashedId(vertex, subjects.catalog().idSecret());
        return shard.has(Math.floorMod(digest, shard.partitionCount()));
      }
      if (access.directory().latestImage().has(Level.THIRD)) {
        throw Cursor.refusal(
            "is from before an upgrade that moved the vertices whose keys are hidden from this user to other shards");
      }
    }
    return shard.has(vertex.partition(shard.partitionCount()));
  }

  private Subjects subjects() {
    Catalog catalog = access.directory().latestCatalog();
    edgeIds = EdgeIds.reusing(edgeIds, catalog.firstLocatedEdge(), catalog.idSecret());
    return new Subjects(
        catalog,
        edgeIds,
        access.visibility().apply(catalog),
        schema == null ? CommitSchema.of(catalog) : schema);
  }
}
