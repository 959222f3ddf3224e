package keystone.proxy.feed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import keystone.model.TransactionId;
import keystone.wire.history.ChangeFileRef;
import keystone.wire.history.FeedKey;
import keystone.wire.history.FeedRecord;
import org.junit.jupiter.api.Test;

final class EpochMergeTest {
  private final Map<ChangeFileRef, List<FeedRecord>> files = new LinkedHashMap<>();
  private int reads;

  @Test
  void aSmallWindowGivesEachKeyOnceAndInOrder() {
    Random random = new Random(1);
    for (int file = 0; file < 20; file++) {
      addFile(
          file,
          file + 5,
          random
              .longs(50, file + 1, file + 6)
              .mapToObj(version -> record(version, random.nextInt(100)))
              .toList());
    }

    assertThat(merge(4_000))
        .isEqualTo(
            files.values().stream()
                .flatMap(List::stream)
                .map(FeedRecord::key)
                .distinct()
                .sorted()
                .toList());
  }

  @Test
  void aLargeTransactionsFilesAreNotAllReadForEachWindow() {
    for (int file = 0; file < 100; file++) {
      addFile(
          0,
          1,
          IntStream.range(file * 10, file * 10 + 10).mapToObj(order -> record(1, order)).toList());
    }

    assertThat(merge(4_000)).hasSize(1000);
    assertThat(reads).isLessThan(300);
  }

  private void addFile(long after, long through, List<FeedRecord> records) {
    files.put(new ChangeFileRef("file" + files.size(), 0, 0, 0, after, through), records);
  }

  private static FeedRecord record(long version, int order) {
    return new FeedRecord(
        new FeedKey(version, new TransactionId(1, 1), FeedKey.Kind.VERTEX_CREATED, order),
        0,
        new byte[order % 50]);
  }

  private List<FeedKey> merge(long windowBytes) {
    EpochMerge merge =
        new EpochMerge(
            List.copyOf(files.keySet()),
            (file, _, sink) -> {
              reads++;
              requireNonNull(files.get(file)).forEach(sink);
            },
            FeedKey.endOf(0),
            _ -> true,
            windowBytes);
    List<FeedKey> keys = new ArrayList<>();
    for (FeedRecord record = merge.next(); record != null; record = merge.next()) {
      assertThat(merge.heldBytes()).isLessThanOrEqualTo(windowBytes);
      keys.add(record.key());
    }
    return keys;
  }
}
