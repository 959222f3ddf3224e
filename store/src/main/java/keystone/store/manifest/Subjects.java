package keystone.store.manifest;

import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collections;
import java.util.stream.IntStream;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * What a segment has for an index to be about. Every replica keeps its manifests in memory and in
 * its log, so a reference must not grow with the indexes that have nothing to do with it.
 *
 * @param labels those with a row or a row's tombstone, in order
 * @param types those with an outgoing edge, in order
 */
public record Subjects(IntList labels, IntList types) {
  public static Subjects of(IntStream labels, IntStream types) {
    return new Subjects(sorted(labels), sorted(types));
  }

  static Subjects read(ByteReader in) {
    return of(IntStream.of(in.readIntArray()), IntStream.of(in.readIntArray()));
  }

  void write(ByteWriter out) {
    out.writeIntArray(labels.toIntArray());
    out.writeIntArray(types.toIntArray());
  }

  boolean include(boolean onEdges, int labelOrType) {
    return Collections.binarySearch(onEdges ? types : labels, labelOrType) >= 0;
  }

  private static IntList sorted(IntStream tokens) {
    return new IntImmutableList(tokens.sorted().toArray());
  }
}
