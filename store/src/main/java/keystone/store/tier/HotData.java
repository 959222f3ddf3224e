package keystone.store.tier;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.blob.cache.CachingBlobStore;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What is being read of some objects, as one node tells it to another that may take their reads
 * (P8d). For the worker.
 *
 * <p>Vertices are placed by hash, so a hot set is a few bytes in nearly every block. Its cached
 * lists and pages therefore travel themselves, which costs the blob store nothing. Blocks travel as
 * counts of the reads that memory has missed.
 *
 * <pre>
 * data   = piece* 0 count object* padding          (numbers are varints)
 * piece  = place [name] uses detail length bytes   (places count from 1; a new one has a name)
 * object = name nearBytes count reads*             (the reads of each block, or of none)
 * </pre>
 */
public final class HotData {
  /** A sweep through the cache goes in steps, each of a few milliseconds. */
  private static final int SHARDS_A_STEP = 128;

  private static final int BYTES_A_STEP = 256 << 10;

  /** They may never be read here, so they must be this much hotter than the lists that are. */
  private static final int DISCOUNT = 2;

  private final ObjectTable objects;
  private final PieceCache cache;
  private final CachingBlobStore blobs;
  private final Residency residency;

  /**
   * One step of a sweep.
   *
   * @param next where the next begins, or 0 if this was the last
   */
  public record Step(int next, byte[] data) {}

  HotData(ObjectTable objects, PieceCache cache, CachingBlobStore blobs, Residency residency) {
    this.objects = objects;
    this.cache = cache;
    this.blobs = blobs;
    this.residency = residency;
  }

  /**
   * Gives what has been read more than once.
   *
   * @param whole false for only the pieces whose uses have doubled since they were last given
   * @param withBlocks whether to tell of the disk too
   */
  public CompletableFuture<Step> give(
      List<StoredObject> some, int from, boolean whole, boolean withBlocks) {
    Int2ObjectMap<StoredObject> byNumber = new Int2ObjectOpenHashMap<>();
    some.forEach(object -> byNumber.put(object.number, object));
    ByteWriter out = new ByteWriter();
    Names names = new Names();
    int shard = Math.clamp(from, 0, cache.shardCount());
    int end = Math.min(cache.shardCount(), shard + SHARDS_A_STEP);
    while (shard < end && out.size() < BYTES_A_STEP) {
      cache.giveHot(
          shard++,
          whole,
          byNumber::containsKey,
          (number, uses, detail, piece) -> {
            names.write(byNumber.get(number), out);
            out.writeVarInt(uses);
            out.writeVarLong(detail);
            out.writeVarInt(piece.remaining());
            out.writeRaw(piece.array(), piece.position(), piece.remaining());
          });
    }
    out.writeVarInt(0);
    int next = shard % cache.shardCount();
    List<StoredObject> described = withBlocks ? some : List.of();
    return blobs
        .recentReads(described.stream().map(StoredObject::name).toList())
        .thenApply(reads -> {
          out.writeList(described, (object, _) -> describe(object, reads, out));
          // The padding that unpacking needs.
          out.writeLong(0);
          return new Step(next, out.toArray());
        });
  }

  /** Keeps what another node gave, as far as it earns its room. Unknown objects are passed over. */
  public void take(byte[] data) {
    ByteReader in = new ByteReader(data);
    List<@Nullable StoredObject> named = new ArrayList<>();
    for (int place = in.readVarInt(); place > 0; place = in.readVarInt()) {
      if (place > named.size()) {
        named.add(objects.find(in.readString()));
      }
      StoredObject object = named.get(place - 1);
      int uses = in.readVarInt() / DISCOUNT;
      long detail = in.readVarLong();
      int length = in.readCount();
      ByteReader piece = new ByteReader(data, in.skip(length), length);
      if (object != null && object.slabs() == null) {
        object.hasToldPieces = true;
        cache.expect(Piece.hashOf(object, detail, piece), object.number, detail, piece, uses);
      }
    }
    takeBlocks(in);
  }

  private void describe(StoredObject object, Map<String, char[]> reads, ByteWriter out) {
    out.writeString(object.name());
    out.writeVarLong(object.isResident() ? object.sizeBytes() : blobs.cachedBytes(object.name()));
    char[] counts = reads.getOrDefault(object.name(), new char[0]);
    out.writeVarInt(counts.length);
    for (char count : counts) {
      out.writeVarInt(count);
    }
  }

  private void takeBlocks(ByteReader in) {
    Map<String, char[]> reads = new LinkedHashMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      StoredObject object = objects.find(in.readString());
      long nearBytes = in.readVarLong();
      char[] counts = new char[in.readCount()];
      for (int block = 0; block < counts.length; block++) {
        counts[block] = (char) in.readVarInt();
      }
      if (object != null) {
        object.bytesAtPrimary = nearBytes;
        if (counts.length > 0 && residency.keepOnDiskIfCold(object)) {
          reads.put(object.name(), counts);
        }
      }
    }
    blobs.expectReads(reads);
  }

  /** Writes each object's name only the first time. */
  private static final class Names {
    private final Int2IntMap places = new Int2IntOpenHashMap();

    void write(StoredObject object, ByteWriter out) {
      boolean isNew = places.putIfAbsent(object.number, places.size() + 1) == 0;
      out.writeVarInt(places.get(object.number));
      if (isNew) {
        out.writeString(object.name());
      }
    }
  }
}
