package keystone.node.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.column.VertexColumn;
import keystone.node.replica.NodeParts;
import keystone.wire.Peer;
import keystone.wire.history.ReadEnds;

/** Answers {@link ReadEnds} from a node's copies (D10). Call it on the node's loop only. */
final class EndReads {
  private static final long ENOUGH_BYTES = 1 << 20;

  private final NodeParts node;
  private final Map<Long, Duty> running = new HashMap<>();

  EndReads(NodeParts node) {
    this.node = node;
  }

  void answer(Peer from, ReadEnds request) {
    running.values().removeIf(duty -> !duty.isRunning());
    if (running.containsKey(request.id())) {
      from.send(new ReadEnds.Reply(request.id(), true, Map.of()));
      return;
    }
    running
        .computeIfAbsent(request.id(), _ -> new Duty(node.loop()))
        .startIfIdle(() -> {
          FoundEnds found = new FoundEnds(ENOUGH_BYTES);
          try {
            LocalReads reads = new LocalReads(node.store().newReader(), request.decisions());
            List<LocalReads.Request> fetches =
                request.shares().stream()
                    .filter(share -> serves(request, share))
                    .map(share -> fetch(request, share, found))
                    .toList();
            reads.run(
                node.store(),
                fetches.stream().map(LocalReads.Request::data).toList(),
                0,
                () -> fetches.forEach(reads::start));
          } finally {
            from.send(new ReadEnds.Reply(request.id(), false, found.rows()));
          }
        });
  }

  /** R2. */
  private boolean serves(ReadEnds request, ReadEnds.Share share) {
    return request.process() == node.replicas().process()
        && share.partition() < node.replicas().count()
        && node.replicas().get(share.partition()).served(share.serial()) != null;
  }

  private LocalReads.Request fetch(ReadEnds request, ReadEnds.Share share, FoundEnds found) {
    return new LocalReads.Request(
        node.replicas().get(share.partition()).heldCopy().data(),
        request.version(),
        request.ends().fetch(),
        VertexColumn.of(share.vertices().toArray(VertexId[]::new)),
        rows -> {
          for (int row = 0; row < rows.size(); row++) {
            int own = row;
            found.addIfAbsent(
                share.vertices().get(rows.input(row)),
                request.ends().among(at -> rows.property(at).get(own)));
          }
          if (found.isFull()) {
            throw new CancellationException("the coordinator will ask for the rest");
          }
        },
        () -> share.vertices().forEach(vertex -> found.addIfAbsent(vertex, PropertyMap.EMPTY)));
  }
}
