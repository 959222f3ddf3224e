package keystone.node.history;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.change.Change;
import keystone.model.change.RowChanges;
import keystone.model.io.ByteReader;
import keystone.wire.history.ChangeFile;
import keystone.wire.history.FeedKey;

/**
 * What one transaction did in one partition, as far as the change feed shows it.
 *
 * @param rows the net change of each vertex's row
 */
record TransactionChanges(
    long version,
    TransactionId id,
    byte[] origin,
    Map<VertexId, Change> rows,
    List<Change.EdgeChange> halves) {
  /**
   * Decodes, one at a time, those of a section of commits that ask for their events. Each statement
   * of a group counts as one (D20).
   */
  static void forEach(
      int partition, byte[] commits, IntConsumer pace, Consumer<TransactionChanges> sink) {
    TransactionChanges open = null;
    TransactionId logged = null;
    boolean isOfGroup = false;
    for (ByteReader in = new ByteReader(commits); in.remaining() > 0; ) {
      ChangeFile.Part part = ChangeFile.readPart(partition, in);
      if (open != null && !part.id().equals(logged)) {
        sink.accept(open);
        open = null;
      }
      logged = part.id();
      for (Change change : part.changes()) {
        if (change instanceof Change.Capture capture) {
          if (open != null) {
            sink.accept(open);
          }
          open = begunBy(capture, part);
          isOfGroup = capture.statement() != null;
        } else if (open != null && !(isOfGroup && RowChanges.isOne(change))) {
          open.add(change);
        }
      }
      pace.accept(part.changes().size());
    }
    if (open != null) {
      sink.accept(open);
    }
  }

  FeedKey key(FeedKey.Kind kind, long order) {
    return new FeedKey(version, id, kind, order);
  }

  private static TransactionChanges begunBy(Change.Capture capture, ChangeFile.Part part) {
    Change.Capture.Statement statement = capture.statement();
    TransactionChanges begun =
        new TransactionChanges(
            part.version(),
            statement == null ? part.id() : statement.idIn(part.id()),
            capture.origin(),
            new LinkedHashMap<>(),
            new ArrayList<>());
    if (statement != null) {
      statement.rows().forEach(begun::add);
    }
    return begun;
  }

  private void add(Change change) {
    if (change.vertex().label() >= Catalog.FIRST_INTERNAL_LABEL) {
      return;
    }
    if (change instanceof Change.EdgeChange half) {
      halves.add(half);
    } else if (RowChanges.isOne(change)) {
      rows.merge(change.vertex(), change, RowChanges::combine);
    }
  }
}
