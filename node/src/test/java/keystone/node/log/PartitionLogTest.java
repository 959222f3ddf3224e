package keystone.node.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import keystone.model.TransactionId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import org.junit.jupiter.api.Test;

final class PartitionLogTest {
  private final PartitionLog log = new PartitionLog();

  @Test
  void theCutKeepsWhatIsPendingOrCommittedAboveTheFlush() {
    prepare(1);
    prepare(2);
    prepare(3);
    prepare(4);
    outcome(1, 10);
    outcome(2, 11);
    outcome(3, 0);
    append(1, RecordKind.MANIFEST, 0, 0);
    // This outcome is not yet replicated, and may be truncated: its prepare must stay.
    outcome(4, 0);

    PartitionLog cut = log.sealedThrough(8, 10, 0);
    assertThat(describe(cut.sealedRecords()))
        .containsExactly("MANIFEST 0", "PREPARE 2", "PREPARE 4", "OUTCOME 2");
    assertThat(describe(cut.recordsAfter(8))).containsExactly("OUTCOME 4");
    assertThat(cut.lastIndex()).isEqualTo(9);
  }

  @Test
  void anIdThatWasAbortedAndPreparedAgainIsKeptOnce() {
    prepare(1);
    outcome(1, 0);
    prepare(1);
    append(1, RecordKind.MANIFEST, 0, 0);
    assertThat(describe(log.sealedThrough(4, 10, 0).allRecords()))
        .containsExactly("MANIFEST 0", "PREPARE 1");
  }

  @Test
  void anImageGivesTheSameLog() {
    prepare(1);
    append(2, RecordKind.MANIFEST, 0, 0);
    append(300, RecordKind.NEW_TERM, 0, 0);
    ByteWriter image = new ByteWriter();
    log.sealedThrough(2, 0, 0).writeImage(image);

    PartitionLog copy = PartitionLog.readImage(new ByteReader(image.toArray()));
    assertThat(describe(copy.allRecords()))
        .containsExactly("MANIFEST 0", "PREPARE 1", "NEW_TERM 0");
    assertThat(copy.has(1, 1)).as("a sealed record has no index").isFalse();
    assertThat(copy.has(2, 2)).isTrue();
    assertThat(copy.has(3, 300)).isTrue();
  }

  @Test
  void aLaterTermIsAheadOfALongerLog() {
    prepare(1);
    prepare(2);
    prepare(3);
    ByteWriter image = new ByteWriter();
    log.writeImage(image);
    PartitionLog longer = PartitionLog.readImage(new ByteReader(image.toArray()));
    log.truncateAfter(1);
    assertThat(longer.isAheadOf(log)).isTrue();
    append(2, RecordKind.NEW_TERM, 0, 0);
    assertThat(log.isAheadOf(longer)).isTrue();
    assertThat(longer.isAheadOf(log)).isFalse();
  }

  @Test
  void aBatchHoldsWholeRecordsAndAtLeastOne() {
    for (int id = 1; id <= 5; id++) {
      prepare(id);
    }
    int recordBytes = log.offsetAfter(1);
    assertThat(log.lastIndexWithin(1, 1)).isEqualTo(2);
    assertThat(log.lastIndexWithin(1, 2 * recordBytes)).isEqualTo(3);
    assertThat(log.lastIndexWithin(1, 3 * recordBytes - 1)).isEqualTo(3);
    assertThat(log.lastIndexWithin(5, 1)).isEqualTo(5);
  }

  private void prepare(long id) {
    append(1, RecordKind.PREPARE, id, 5);
  }

  private void outcome(long id, long version) {
    append(1, RecordKind.OUTCOME, id, version);
  }

  private void append(long term, RecordKind kind, long id, long version) {
    ByteWriter body = new ByteWriter();
    new TransactionId(1, id).write(body);
    body.writeVarLong(version);
    ByteWriter record = new ByteWriter();
    body.setLevel(Level.NEWEST);
    Records.write(record, term, kind, body);
    log.append(record.array(), 0, record.size());
  }

  private static List<String> describe(Records records) {
    List<String> lines = new ArrayList<>();
    while (records.next()) {
      lines.add(records.kind() + " " + TransactionId.read(records.body()).sequence());
    }
    return lines;
  }
}
