package keystone.model.read;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * What a plan will use of a read that finds vertices of any label. It is not sent to storage. The
 * proxy holds a user's rights against this, and drops the other rows before the plan sees them.
 *
 * @param starts the identifying labels that a scanned edge's start must have; null for any
 * @param vertices the same for a far end, or a scanned vertex
 * @param degreesOnly the answer only counts each input's edges, or helps to choose another read
 */
public record Wanted(@Nullable BitSet starts, @Nullable BitSet vertices, boolean degreesOnly) {
  public static final Wanted EVERYTHING = new Wanted(null, null, false);
  public static final Wanted DEGREES = new Wanted(null, null, true);

  public static Wanted labelled(@Nullable BitSet vertices) {
    return vertices == null ? EVERYTHING : new Wanted(null, vertices, false);
  }

  /** Whether {@link #of} can drop rows from such a read's answer, and leave it complete. */
  public boolean narrows(ReadSpec spec) {
    return vertices != null
        && !spec.limit().isBounded()
        && spec.projection().vertices()
        && !spec.projection().countOnly()
        && (!(spec instanceof ReadSpec.EdgeScan scan) || (starts != null && scan.starts()));
  }

  /** The rows that the plan will use. */
  public Rows of(Rows rows) {
    return rows.select(row ->
        (vertices == null || vertices.get(rows.vertices().label(row)))
            && (starts == null || starts.get(rows.starts().label(row))));
  }
}
