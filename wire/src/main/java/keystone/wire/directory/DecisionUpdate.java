package keystone.wire.directory;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * What a proxy lacks of the decisions that are unfinished at its reply's version (R5).
 *
 * @param oldestVersion the proxy may forget the runs that it holds from before this
 * @param runs in rising order of version. Replies share these bytes
 */
public record DecisionUpdate(long oldestVersion, List<Run> runs) {
  /** The proxy needs no decision, old or new. */
  public static final DecisionUpdate NONE = new DecisionUpdate(Long.MAX_VALUE, List.of());

  /** Encoded decisions: those made at this version, or all that were unfinished at it. */
  public record Run(long version, byte[] encoded) {
    public static Run of(long version, Decisions decisions) {
      ByteWriter out = new ByteWriter();
      decisions.write(out);
      return new Run(version, out.toArray());
    }

    public Decisions decode() {
      return Decisions.read(new ByteReader(encoded));
    }

    private static Run read(ByteReader in) {
      return new Run(in.readVarLong(), in.readBytes());
    }

    private void write(ByteWriter out) {
      out.writeVarLong(version);
      out.writeBytes(encoded);
    }
  }

  /** Replaces all that the proxy holds. */
  public static DecisionUpdate whole(long version, Decisions decisions) {
    return decisions.batches().isEmpty()
        ? NONE
        : new DecisionUpdate(Long.MAX_VALUE, List.of(Run.of(version, decisions)));
  }

  public static DecisionUpdate read(ByteReader in) {
    return new DecisionUpdate(in.readVarLong(), in.readList(Run::read));
  }

  public void write(ByteWriter out) {
    out.writeVarLong(oldestVersion);
    out.writeList(runs, Run::write);
  }
}
