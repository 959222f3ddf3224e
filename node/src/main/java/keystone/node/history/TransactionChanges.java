package keystone.node.history;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import keystone.model.PropertyMap;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.change.Change;
import keystone.model.io.ByteReader;
import keystone.wire.history.ChangeFile;
import keystone.wire.history.FeedKey;
import org.jspecify.annotations.Nullable;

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
  /** Decodes, one at a time, those of a section of commits that ask for their events. */
  static void forEach(
      int partition, byte[] commits, IntConsumer pace, Consumer<TransactionChanges> sink) {
    TransactionChanges open = null;
    for (ByteReader in = new ByteReader(commits); in.remaining() > 0; ) {
      ChangeFile.Part part = ChangeFile.readPart(partition, in);
      if (open != null && !open.id.equals(part.id())) {
        sink.accept(open);
        open = null;
      }
      for (Change change : part.changes()) {
        if (change instanceof Change.Capture capture) {
          open =
              new TransactionChanges(
                  part.version(),
                  part.id(),
                  capture.origin(),
                  new LinkedHashMap<>(),
                  new ArrayList<>());
        } else if (open != null && change.vertex().label() < Catalog.FIRST_INTERNAL_LABEL) {
          open.add(change);
        }
      }
      pace.accept(part.changes().size());
    }
    if (open != null) {
      sink.accept(open);
    }
  }

  /** The change of a row that has the effect of two. */
  static Change combine(Change first, Change second) {
    if (!(second
        instanceof Change.PatchVertex(VertexId vertex, PropertyMap patch, boolean shared))) {
      return second;
    }
    return switch (first) {
      case Change.PutVertex put -> new Change.PutVertex(vertex, put.properties().patched(patch));
      case Change.PatchVertex earlier ->
          new Change.PatchVertex(vertex, earlier.patch().then(patch), shared);
      default -> first;
    };
  }

  /** A row after a change, if there is one. Null stands for a vertex that does not exist. */
  static @Nullable PropertyMap apply(@Nullable Change change, @Nullable PropertyMap row) {
    return switch (change) {
      case null -> row;
      case Change.PutVertex put -> put.properties();
      case Change.PatchVertex patch when row != null -> row.patched(patch.patch());
      default -> null;
    };
  }

  FeedKey key(FeedKey.Kind kind, long order) {
    return new FeedKey(version, id, kind, order);
  }

  private void add(Change change) {
    switch (change) {
      case Change.EdgeChange half -> halves.add(half);
      case Change.PutVertex _, Change.PatchVertex _, Change.DeleteVertex _ ->
          rows.merge(change.vertex(), change, TransactionChanges::combine);
      default -> {}
    }
  }
}
