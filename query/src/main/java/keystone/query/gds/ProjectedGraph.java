package keystone.query.gds;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import keystone.model.column.VertexColumn;
import keystone.model.read.ReadSpec;

/**
 * Some vertices and the edges between them, as one user saw them at one version. The vertices are
 * numbered from 0. Once it is made, nothing changes it.
 *
 * @param stamps what tells each vertex from a later one with its key
 * @param numberById each vertex's number, by its {@code id()}, or else -1
 * @param scans the reads that it came from
 */
public record ProjectedGraph(
    VertexColumn vertices,
    LongList stamps,
    Long2IntMap numberById,
    Map<String, BitSet> labels,
    Map<String, Edges> types,
    List<ReadSpec> scans,
    long sizeBytes,
    Instant made) {
  /** Edges as they are to be followed, so an undirected one is here twice. */
  record Edges(IntArrayList from, IntArrayList to, Map<String, DoubleArrayList> properties) {}

  public long edgeCount() {
    return types.values().stream().mapToLong(edges -> edges.from.size()).sum();
  }
}
