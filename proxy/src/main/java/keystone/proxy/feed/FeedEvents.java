package keystone.proxy.feed;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.TransactionId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.Feed;
import keystone.model.catalog.WriteScope;
import keystone.model.io.ByteReader;
import keystone.query.graph.ChangeEvent;
import keystone.query.graph.ChangeFeed;
import keystone.query.graph.Visibility;
import keystone.wire.directory.ClusterImage;
import keystone.wire.history.FeedKey;
import keystone.wire.history.FeedRecord;
import org.jspecify.annotations.Nullable;

/** Joins a shard's records into events, and gives each its cursor. */
public final class FeedEvents {
  private final FeedAccess access;
  private final Function<Catalog, Visibility> visibility;
  private final Predicate<Author> showsMetadataOf;
  private final FeedRecords records;
  private final Map<FeedKey, PropertyMap> ends = new HashMap<>();
  private Cursor cursor;
  private @Nullable Origin origin;
  private Map<String, @Nullable Object> metadata = Map.of();

  private FeedEvents(
      FeedAccess access,
      Function<Catalog, Visibility> visibility,
      Predicate<Author> showsMetadataOf,
      String from,
      ChangeFeed.Shard shard) {
    this.access = access;
    this.visibility = visibility;
    this.showsMetadataOf = showsMetadataOf;
    ClusterImage cluster = access.directory().latestImage();
    int partitions = cluster.partitionCount();
    if (shard.number() < 0 || shard.number() >= shard.count() || shard.count() > partitions) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "There can be from 1 to %d shards, which are numbered from 0".formatted(partitions));
    }
    cursor = Cursor.parse(from, cluster);
    records =
        new FeedRecords(
            access,
            cursor.key(),
            (int) (shard.number() * partitions / shard.count()),
            (int) ((shard.number() + 1) * partitions / shard.count()) - 1);
  }

  /**
   * As {@link ChangeFeed#after}.
   *
   * @param visibility gives what the user may see now, by a catalog's tokens
   * @param showsMetadataOf passes the users whose transactions' metadata it may see
   */
  public static Stream<ChangeEvent> after(
      String from,
      ChangeFeed.Shard shard,
      FeedAccess access,
      Function<Catalog, Visibility> visibility,
      Predicate<Author> showsMetadataOf) {
    FeedEvents events = new FeedEvents(access, visibility, showsMetadataOf, from, shard);
    return Stream.iterate(events.next(), Optional::isPresent, _ -> events.next())
        .map(Optional::orElseThrow)
        .onClose(events.records::close);
  }

  private Optional<ChangeEvent> next() {
    for (FeedRecord record = records.next(); record != null; record = records.next()) {
      ChangeEvent.Subject subject = take(record);
      if (subject != null) {
        cursor = cursor.pastEvent();
        TransactionId id = record.key().transaction();
        return Optional.of(
            new ChangeEvent(
                cursor.text(),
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
        origin = Origin.decode(record.body());
        metadata = origin.metadata(key.transaction(), showsMetadataOf);
        WriteScope imported = origin.imported();
        if (key.compareTo(cursor.key()) <= 0) {
          yield null;
        }
        cursor = cursor.at(key);
        yield imported == null ? null : eventAt(key).of(imported);
      }
      case VERTEX_CREATED, VERTEX_UPDATED, VERTEX_DELETED ->
          eventAt(key).of(FeedRecord.Vertex.read(body), requireNonNull(origin));
      case EDGE_CREATED, EDGE_UPDATED, EDGE_DELETED -> takeEdgePart(key, body);
      case EXPIRY -> {
        origin = null;
        metadata = Map.of();
        yield eventAt(key).of(Expiry.read(body));
      }
      case END -> null;
    };
  }

  private ChangeEvent.@Nullable Subject takeEdgePart(FeedKey key, ByteReader body) {
    FeedKey start = FeedRecord.EdgePart.START.beside(key);
    FeedKey end = FeedRecord.EdgePart.END.beside(key);
    // An update that changed nothing has left its ends, and no rows.
    ends.keySet().retainAll(List.of(start, end));
    if (key.equals(start) || key.equals(end)) {
      ends.put(key, PropertyMap.read(body));
      return null;
    }
    return eventAt(key)
        .of(
            FeedRecord.Edge.read(body),
            ends.getOrDefault(start, PropertyMap.EMPTY),
            ends.getOrDefault(end, PropertyMap.EMPTY),
            requireNonNull(origin));
  }

  private Subjects eventAt(FeedKey key) {
    cursor = cursor.at(key);
    Catalog catalog = access.directory().latestCatalog();
    return new Subjects(catalog, visibility.apply(catalog));
  }
}
