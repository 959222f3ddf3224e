package keystone.sim.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import keystone.model.TransactionId;
import keystone.wire.Message;
import keystone.wire.history.ChangeFile;
import keystone.wire.storage.Prepare;

/**
 * The truth about what each transaction changed, from the prepares that were sent and the
 * directory's log.
 */
final class CommittedChanges {
  private final Map<TransactionId, Map<List<Integer>, Prepare>> undecided = new TreeMap<>();
  private final Set<TransactionId> decided = new HashSet<>();
  private final List<ChangeFile.Part> parts = new ArrayList<>();

  void onSend(Message message) {
    if (message instanceof Prepare prepare && !decided.contains(prepare.id())) {
      undecided
          .computeIfAbsent(prepare.id(), _ -> new LinkedHashMap<>())
          .putIfAbsent(List.of(prepare.partition(), prepare.part().number()), prepare);
    }
  }

  /** Call it after each entry of the log, with a lookup that gives 0 for "not committed". */
  void onEntry(ToLongFunction<TransactionId> commitVersion) {
    undecided
        .entrySet()
        .removeIf(transaction -> {
          long version = commitVersion.applyAsLong(transaction.getKey());
          if (version > 0) {
            decided.add(transaction.getKey());
            transaction
                .getValue()
                .values()
                .forEach(prepare ->
                    parts.add(
                        new ChangeFile.Part(
                            prepare.partition(), version, prepare.id(), prepare.changes())));
          }
          return version > 0;
        });
  }

  /** In the order of (version, id, part). */
  List<ChangeFile.Part> between(long after, long through) {
    return parts.stream()
        .filter(part -> part.version() > after && part.version() <= through)
        .toList();
  }
}
