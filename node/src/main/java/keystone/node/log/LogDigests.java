package keystone.node.log;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import keystone.model.TransactionId;
import keystone.model.io.ByteReader;
import keystone.wire.storage.Outcome;

/** Sums up the start of a log, so that two can be compared without being sent (P7). */
public final class LogDigests {
  private LogDigests() {}

  /**
   * The checksums of the records through the 1st prepare, the 2nd, the 4th and so on, as far as a
   * commit shows that all members have them. A log that has been sealed gives none.
   */
  public static List<Integer> of(PartitionLog log) {
    if (log.baseIndex() > 0) {
      return List.of();
    }
    List<Integer> digests = new ArrayList<>();
    Map<TransactionId, Integer> digestsAtPrepare = new HashMap<>();
    CRC32C sum = new CRC32C();
    int prepares = 0;
    int replicated = 0;
    for (Records records = log.allRecords(); records.next(); ) {
      sum.update(records.array(), records.start(), records.end() - records.start());
      ByteReader body = records.body();
      if (records.kind() == RecordKind.PREPARE) {
        if (Integer.bitCount(++prepares) == 1) {
          digests.add((int) sum.getValue());
        }
        digestsAtPrepare.putIfAbsent(TransactionId.read(body), digests.size());
      } else if (records.kind() == RecordKind.OUTCOME) {
        Integer count = digestsAtPrepare.remove(TransactionId.read(body));
        if (count != null && body.readVarLong() != Outcome.ABORTED) {
          replicated = Math.max(replicated, count);
        }
      }
    }
    return List.copyOf(digests.subList(0, replicated));
  }
}
