package keystone.proxy.feed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import keystone.model.TransactionId;
import keystone.model.io.ByteWriter;
import keystone.wire.history.ChangeFile;
import keystone.wire.history.ChangeFileRef;
import keystone.wire.history.ChangesReply;
import keystone.wire.history.FeedKey;
import keystone.wire.history.FeedRecord;
import org.junit.jupiter.api.Test;

final class EpochMergeTest {
  private static final int MIB = 1 << 20;
  private static final FeedRange ALL = new FeedRange(FeedKey.endOf(0), 0, 1);

  private final Map<String, byte[]> objects = new HashMap<>();
  private final List<ChangeFileRef> files = new ArrayList<>();
  private final List<FeedRecord> covered = new ArrayList<>();
  private long fetchedBytes;
  private long peakBytes;

  /** Each read takes one unit of this time. */
  private int roundTrips;

  @Test
  void anyWindowGivesEachWantedKeyOnceAndInOrder() {
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      files.clear();
      covered.clear();
      for (int file = random.nextInt(1, 20); file > 0; file--) {
        int after = random.nextInt(5);
        List<FeedRecord> records =
            random
                .longs(random.nextInt(20, 400), 1, 9)
                .mapToObj(version ->
                    record(version, random.nextInt(100), random.nextInt(2), random.nextInt(900)))
                .toList();
        add(after, after + 4, records, seed % 3 == 0 ? unsorted(records) : encode(records, 100));
      }
      FeedRange range =
          new FeedRange(covered.get(random.nextInt(covered.size())).key(), 0, seed % 2);

      assertThat(merge(range, 2_000 << random.nextInt(10), Integer.MAX_VALUE))
          .as("seed %d", seed)
          .isEqualTo(
              covered.stream()
                  .filter(range::includes)
                  .map(FeedRecord::key)
                  .distinct()
                  .sorted()
                  .toList());
    }
  }

  @Test
  void anOutagesFilesAreReadOnceThoughTheyAllSpanIt() {
    for (int file = 0; file < 20; file++) {
      int order = file + 1;
      add(0, 200, IntStream.range(0, 200).mapToObj(at -> record(at + 1, order, 0, 5_000)).toList());
    }

    assertThat(merge(ALL, MIB, Integer.MAX_VALUE)).hasSize(4_000);
    assertThat(fetchedBytes).isLessThan(storedBytes() * 5 / 4);
    assertThat(peakBytes).isLessThanOrEqualTo(3 * MIB / 2);
  }

  @Test
  void aCursorInsideALargeTransactionReadsLittleOfIt() {
    for (int file = 0; file < 4; file++) {
      add(
          0,
          1,
          IntStream.range(file * 5_000, (file + 1) * 5_000)
              .mapToObj(order -> record(1, order, 0, 1_000))
              .toList());
    }

    assertThat(merge(new FeedRange(record(1, 12_345, 0, 0).key(), 0, 0), MIB, 3))
        .extracting(FeedKey::order)
        .containsExactly(0L, 12_346L, 12_347L);
    assertThat(fetchedBytes).isLessThan(storedBytes() / 20);
  }

  @Test
  void commitsAreNotFetched() {
    List<FeedRecord> records = List.of(record(1, 1, 0, 10));
    add(0, 1, records, encode(records, 10 * MIB));

    assertThat(merge(ALL, MIB, Integer.MAX_VALUE)).hasSize(1);
    assertThat(fetchedBytes).isLessThan(MIB);
  }

  @Test
  void manySpillsAreReadSideBySide() {
    for (int file = 0; file < 500; file++) {
      int order = file + 1;
      add(0, 10, IntStream.range(0, 10).mapToObj(at -> record(at + 1, order, 0, 4_000)).toList());
    }

    assertThat(merge(ALL, 8 * MIB, Integer.MAX_VALUE)).hasSize(5_000);
    assertThat(roundTrips).isLessThan(30);
  }

  @Test
  void aDamagedBlockIsRefused() {
    List<FeedRecord> records = List.of(record(1, 1, 0, 1_000));
    byte[] object = encode(records, 0);
    object[500] ^= 1;
    add(0, 1, records, object);

    assertThatThrownBy(() -> merge(ALL, MIB, 1)).hasMessageContaining("damaged");
  }

  private void add(long after, long through, List<FeedRecord> records) {
    add(after, through, records, encode(records, 0));
  }

  private void add(long after, long through, List<FeedRecord> records, byte[] object) {
    ChangeFileRef file =
        new ChangeFileRef("file" + files.size(), object.length, 0, 1, after, through);
    files.add(file);
    objects.put(file.name(), object);
    records.stream().filter(record -> file.covers(record.key().version())).forEach(covered::add);
  }

  private long storedBytes() {
    return files.stream().mapToLong(ChangeFileRef::sizeBytes).sum();
  }

  /** The order 0 stands for the origin. */
  private static FeedRecord record(long version, int order, int partition, int sizeBytes) {
    FeedKey.Kind kind = order == 0 ? FeedKey.Kind.ORIGIN : FeedKey.Kind.VERTEX_CREATED;
    return new FeedRecord(
        new FeedKey(version, new TransactionId(1, 1), kind, order), partition, new byte[sizeBytes]);
  }

  private static byte[] encode(List<FeedRecord> records, int commitBytes) {
    ChangeFile file = new ChangeFile();
    file.add(
        0,
        new ChangesReply.Chunk(0, List.of(), List.of(), new byte[commitBytes], bytesOf(records)));
    ByteBuffer encoded = file.encode();
    byte[] object = new byte[encoded.remaining()];
    encoded.get(object);
    return object;
  }

  /** As release 0.3.0 wrote them: in sections of any order, between those of commits. */
  private static byte[] unsorted(List<FeedRecord> records) {
    ByteWriter out = new ByteWriter();
    out.writeByte(2);
    for (int from = 0; from < records.size(); from += 150) {
      for (boolean isFeed : List.of(records.size() % 2 == 0, records.size() % 2 != 0)) {
        ByteWriter section = new ByteWriter();
        section.writeBoolean(isFeed);
        section.writeVarInt(0);
        section.writeBytes(
            isFeed
                ? bytesOf(records.subList(from, Math.min(records.size(), from + 150)))
                : new byte[100]);
        CRC32C checksum = new CRC32C();
        checksum.update(section.toArray());
        out.writeInt((int) checksum.getValue());
        out.writeRaw(section.array(), 0, section.size());
      }
    }
    return out.toArray();
  }

  private static byte[] bytesOf(List<FeedRecord> records) {
    ByteWriter out = new ByteWriter();
    records.forEach(record -> record.write(out));
    return out.toArray();
  }

  private Supplier<byte[]> start(String name, int offset, int sizeBytes) {
    byte[] object = requireNonNull(objects.get(name));
    assertThat(offset + sizeBytes).isLessThanOrEqualTo(object.length);
    fetchedBytes += sizeBytes;
    int arrival = roundTrips + 1;
    return () -> {
      roundTrips = Math.max(roundTrips, arrival);
      return Arrays.copyOfRange(object, offset, offset + sizeBytes);
    };
  }

  private List<FeedKey> merge(FeedRange range, long windowBytes, int limit) {
    EpochMerge merge =
        new EpochMerge(
            files,
            this::start,
            range,
            windowBytes,
            bytes -> peakBytes = Math.max(peakBytes, bytes));
    List<FeedKey> keys = new ArrayList<>();
    for (FeedRecord record = merge.next();
        record != null && keys.size() < limit;
        record = merge.next()) {
      assertThat(merge.heldBytes()).isLessThanOrEqualTo(windowBytes);
      keys.add(record.key());
    }
    return keys;
  }
}
