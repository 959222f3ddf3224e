package keystone.node.log;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import keystone.model.TransactionId;
import keystone.model.change.Change;
import keystone.model.change.ChangeCodec;
import keystone.model.io.ByteReader;
import keystone.wire.directory.PartitionRequest.ReportHistory.FarHalf;
import keystone.wire.storage.Outcome;

/**
 * Finds what a log proves of other partitions' logs: a transaction that added half of an edge here
 * prepared the other half there, before it committed (P7).
 */
public final class FarHalves {
  /**
   * A log loses its end, so the latest say most. All would grow as the square of the partitions.
   */
  private static final int MAX_PARTITIONS = 16;

  private FarHalves() {}

  /** The last such commit for each of the partitions that were reached last. */
  public static List<FarHalf> of(PartitionLog log, int partitionCount) {
    Map<TransactionId, List<ByteReader>> prepares = new HashMap<>();
    SequencedMap<Integer, FarHalf> latest = new LinkedHashMap<>();
    for (Records records = log.allRecords(); records.next(); ) {
      ByteReader body = records.body();
      if (records.kind() == RecordKind.PREPARE) {
        prepares.computeIfAbsent(TransactionId.read(body), _ -> new ArrayList<>()).add(body);
      } else if (records.kind() == RecordKind.OUTCOME) {
        TransactionId id = TransactionId.read(body);
        long version = body.readVarLong();
        List<ByteReader> parts = prepares.remove(id);
        if (parts != null && version != Outcome.ABORTED) {
          parts.stream()
              .flatMap(part -> farPartitions(part, partitionCount).stream())
              .forEach(far -> latest.putLast(far, new FarHalf(far, id, version)));
        }
      }
    }
    return latest.reversed().values().stream().limit(MAX_PARTITIONS).toList();
  }

  /** Takes a prepare's body after its id. */
  private static List<Integer> farPartitions(ByteReader prepare, int partitionCount) {
    long _ = prepare.readVarLong();
    return ChangeCodec.readAll(prepare).stream()
        .filter(Change.AddEdge.class::isInstance)
        .map(change -> ((Change.AddEdge) change).far().partition(partitionCount))
        .distinct()
        .toList();
  }
}
