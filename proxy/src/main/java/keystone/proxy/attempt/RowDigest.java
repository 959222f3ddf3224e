package keystone.proxy.attempt;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.math.BigInteger;
import java.security.MessageDigest;
import java.util.function.Consumer;
import keystone.model.Digests;
import keystone.model.io.ByteWriter;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.model.value.ValueCodec;
import keystone.query.graph.Read;

/**
 * Stands for the rows that a read has given, whatever their chunks. Their order counts only if it
 * is the stable one, in which a row's place tells whose it is.
 */
final class RowDigest {
  /** Hears of each row, or of a count's equal rows at once. */
  interface Visitor {
    void visit(int input, long hash, int alike);
  }

  private final boolean isOfCounts;
  private final boolean isStable;
  private final long salt;
  private final Int2LongOpenHashMap rowsByInput = new Int2LongOpenHashMap(0);
  private long rows;

  /** Of each row's SHA-256. */
  private BigInteger sum = BigInteger.ZERO;

  /** The salt keeps a writer from choosing other rows with the same sum. */
  RowDigest(ReadSpec spec, long salt) {
    this(spec.projection().countOnly(), spec.limit().stable(), salt);
  }

  private RowDigest(boolean isOfCounts, boolean isStable, long salt) {
    this.isOfCounts = isOfCounts;
    this.isStable = isStable;
    this.salt = salt;
  }

  /** An empty one, for another answer to the same read. */
  RowDigest another() {
    return new RowDigest(isOfCounts, isStable, salt);
  }

  long rows() {
    return rows;
  }

  boolean isSameAs(RowDigest other) {
    return rows == other.rows && sum.equals(other.sum);
  }

  /** Adds a read's chunks until it has this many rows or they end, and hands each on. */
  void addFrom(Read read, long enoughRows, Consumer<Rows> each) {
    while (rows < enoughRows) {
      Rows chunk = read.next();
      if (chunk == null) {
        return;
      }
      add(chunk);
      each.accept(chunk);
    }
  }

  void add(Rows chunk) {
    add(chunk, (_, _, _) -> {});
  }

  void add(Rows chunk, Visitor visitor) {
    MessageDigest hash = Digests.sha256();
    ByteWriter out = new ByteWriter();
    for (int group = 0; group < chunk.groupCount(); group++) {
      int alike = isOfCounts ? chunk.end(group) - chunk.start(group) : 1;
      for (int row = chunk.start(group); row < chunk.end(group); row += alike) {
        out.clear();
        out.writeLong(salt);
        out.writeVarInt(chunk.input(group));
        out.writeVarInt(chunk.type(group));
        out.writeEnum(chunk.direction(group));
        if (!isOfCounts) {
          out.writeVarLong(isStable ? rowsByInput.addTo(chunk.input(group), 1) : 0);
          writeColumns(chunk, row, out);
        }
        hash.update(out.array(), 0, out.size());
        BigInteger ofRow = new BigInteger(hash.digest());
        sum = sum.add(ofRow.multiply(BigInteger.valueOf(alike)));
        visitor.visit(chunk.input(group), ofRow.longValue(), alike);
      }
    }
    rows += chunk.size();
  }

  private static void writeColumns(Rows chunk, int row, ByteWriter out) {
    if (chunk.vertices().size() > 0) {
      chunk.vertices().get(row).write(out);
    }
    if (chunk.hasStarts()) {
      chunk.starts().get(row).write(out);
    }
    if (chunk.edgeIds().size() > 0) {
      out.writeLong(chunk.edgeIds().getLong(row));
    }
    for (int i = 0; i < chunk.propertyCount(); i++) {
      ValueCodec.write(out, chunk.property(i).get(row));
    }
    if (!chunk.wholeRows().isEmpty()) {
      chunk.wholeRows().get(row).write(out);
    }
  }
}
