package keystone.proxy.feed;

import static java.util.stream.Collectors.toSet;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keystone.model.DatabaseName;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Feed;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.WriteScope;
import keystone.model.change.Change;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.model.value.ElementIds;
import keystone.proxy.packstream.PackStreamReader;
import keystone.proxy.packstream.PackStreamWriter;
import keystone.runtime.ActiveLevel;
import keystone.runtime.Loop;
import keystone.wire.history.CommitSchema;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction tells the change feed of itself (D1). Every partition that it writes stores a
 * copy, as the fields in order, so that each shard has one. The metadata is in PackStream. From
 * {@link Level#SECOND} on, the user's id follows them.
 *
 * @param commitMillis the proxy's time as the prepares left
 * @param keys the key property of each label that it writes, since a label can get another later
 * @param imported what an import has closed to other writers
 */
public record Origin(
    Feed.Mode mode,
    Author author,
    long startMillis,
    long commitMillis,
    Map<Integer, Integer> keys,
    @Nullable WriteScope imported) {
  private static final int MAX_METADATA_BYTES = 16 << 10;

  /**
   * Has each share that users can see ask for its events, if the feed is on.
   *
   * @param catalog that of the snapshot, whose fence version the commit names, with every name that
   *     the shares use
   * @param fences those of an import, and otherwise none
   */
  public static SortedMap<Integer, List<Change>> addTo(
      SortedMap<Integer, List<Change>> shares,
      Catalog catalog,
      Author author,
      long startMillis,
      Loop loop,
      List<Catalog.Fence> fences) {
    if (!catalog.feed().isOn()) {
      return shares;
    }
    List<Integer> marks =
        loop.level().has(Level.SECOND) ? marksIn(shares.values(), catalog) : List.of();
    // The far ends of a relabelled vertex's edges may have any labels (D9).
    IntStream labels =
        marks.isEmpty()
            ? shares.values().stream()
                .flatMap(List::stream)
                .mapToInt(change -> change.vertex().label())
            : catalog.keys().stream().mapToInt(Catalog.Key::label);
    byte[] fields =
        new Origin(
                catalog.feed().mode(),
                author,
                startMillis,
                loop.epochMillis(),
                keysOf(labels, catalog),
                fences.isEmpty() ? null : scopeOf(fences))
            .encode(loop.level());
    byte[] origin =
        (marks.isEmpty()
                ? CommitSchema.of(catalog, shares.values())
                : CommitSchema.relabelling(catalog, marks))
            .shuffledBy(loop.level().has(Level.THIRD) ? shuffleOf(shares, catalog) : 0)
            .appendTo(fields);
    SortedMap<Integer, List<Change>> captured = new TreeMap<>(shares);
    captured.replaceAll((_, share) -> {
      if (share.stream().allMatch(Origin::isInternal)) {
        return share;
      }
      List<Change> longer = new ArrayList<>(share.size() + 1);
      longer.add(new Change.Capture(share.getFirst().vertex(), origin));
      longer.addAll(share);
      return longer;
    });
    return captured;
  }

  static Origin decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    Origin origin =
        new Origin(
            in.readEnum(Feed.Mode.values()),
            new Author(
                in.readString(),
                in.readString(),
                in.readString(),
                new PackStreamReader(Unpooled.wrappedBuffer(in.readBytes())).readMap()),
            in.readLong(),
            in.readLong(),
            in.readList(from -> Map.entry(from.readVarInt(), from.readVarInt())).stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
            in.readOptional(WriteScope::read));
    return in.remaining() == 0 ? origin : origin.withUserId(in.readString());
  }

  private Origin withUserId(String id) {
    return new Origin(mode, author.withUserId(id), startMillis, commitMillis, keys, imported);
  }

  /** As Neo4j lays it out. */
  Map<String, @Nullable Object> metadata(TransactionId id, Predicate<Author> showsMetadataOf) {
    Map<String, @Nullable Object> map = new LinkedHashMap<>();
    map.put("executingUser", author.user());
    map.put("authenticatedUser", author.authenticatedUser());
    map.put("captureMode", mode.name());
    map.put("databaseName", DatabaseName.DEFAULT);
    map.put("serverId", Long.toString(id.session()));
    map.put("connectionType", author.protocol());
    map.put("connectionClient", null);
    map.put("connectionServer", null);
    map.put("txStartTime", Instant.ofEpochMilli(startMillis).atZone(ZoneOffset.UTC));
    map.put("txCommitTime", Instant.ofEpochMilli(commitMillis).atZone(ZoneOffset.UTC));
    map.put("txMetadata", showsMetadataOf.test(author) ? author.metadata() : Map.of());
    return map;
  }

  private byte[] encode(ActiveLevel level) {
    ByteBuf metadata = Unpooled.buffer(Long.BYTES);
    new PackStreamWriter(metadata).writeValue(author.metadata());
    if (metadata.readableBytes() > MAX_METADATA_BYTES) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED,
          "While the change feed is on, a write's metadata may take at most %d KiB. Nothing was applied"
              .formatted(MAX_METADATA_BYTES >> 10));
    }
    ByteWriter out = new ByteWriter();
    out.writeEnum(mode);
    out.writeString(author.user());
    out.writeString(author.authenticatedUser());
    out.writeString(author.protocol());
    out.writeBytes(ByteBufUtil.getBytes(metadata));
    out.writeLong(startMillis);
    out.writeLong(commitMillis);
    out.writeList(
        keys.entrySet(),
        (key, to) -> {
          to.writeVarInt(key.getKey());
          to.writeVarInt(key.getValue());
        });
    out.writeOptional(imported, WriteScope::write);
    if (level.has(Level.SECOND)) {
      out.writeString(author.userId());
    }
    return out.toArray();
  }

  private static long shuffleOf(SortedMap<Integer, List<Change>> shares, Catalog catalog) {
    return shares.isEmpty()
        ? 0
        : ElementIds.hashedId(
            shares.firstEntry().getValue().getFirst().vertex(), catalog.idSecret() + 1);
  }

  private static boolean isInternal(Change change) {
    return change.vertex().label() >= Catalog.FIRST_INTERNAL_LABEL
        && !(change instanceof Change.AttachSegment);
  }

  /** A vertex that is deleted and created again may have gained or lost any. */
  private static List<Integer> marksIn(Collection<List<Change>> shares, Catalog catalog) {
    Set<Integer> marks = new TreeSet<>();
    Set<VertexId> deleted = new HashSet<>();
    Set<Integer> replaced = new HashSet<>();
    shares.stream()
        .flatMap(List::stream)
        .filter(change -> !isInternal(change))
        .forEach(change -> {
          switch (change) {
            case Change.PatchVertex row ->
                IntStream.range(0, row.patch().size())
                    .map(row.patch()::keyAt)
                    .filter(property -> LabelMarks.isMark(catalog.properties().name(property)))
                    .forEach(marks::add);
            case Change.DeleteVertex _ -> deleted.add(change.vertex());
            case Change.PutVertex _ when deleted.contains(change.vertex()) ->
                replaced.add(change.vertex().label());
            default -> {}
          }
        });
    if (!replaced.isEmpty()) {
      LabelMarks.all(catalog.labels(), catalog.properties()).stream()
          .filter(mark -> replaced.contains(mark.carrier()))
          .forEach(mark -> marks.add(mark.property()));
    }
    return List.copyOf(marks);
  }

  private static Map<Integer, Integer> keysOf(IntStream labels, Catalog catalog) {
    Map<Integer, Integer> keys = new TreeMap<>();
    labels.forEach(label -> keys.computeIfAbsent(label, catalog::keyProperty));
    keys.values().removeIf(property -> property == Catalog.UNKNOWN);
    return keys;
  }

  private static WriteScope scopeOf(List<Catalog.Fence> fences) {
    return new WriteScope(
        fences.stream().flatMap(fence -> Arrays.stream(fence.labels()).boxed()).collect(toSet()),
        fences.stream().flatMap(fence -> Arrays.stream(fence.types()).boxed()).collect(toSet()),
        false);
  }
}
