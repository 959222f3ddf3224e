package keystone.wire.directory;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import org.jspecify.annotations.Nullable;

/**
 * What a node says of the bucket in each {@link Heartbeat}, and asks about it (B12, P16).
 *
 * @param faultyEndpoints where it has found something other than the cluster's bucket
 * @param newest those at the endpoints that the revision covers. It is null until the node has
 *     looked through its manifests
 * @param asked the endpoints of which it wants {@link BucketNews}, or null for all
 */
public record BucketReport(
    Usability usability,
    List<Integer> faultyEndpoints,
    @Nullable List<NewObject> newest,
    Revision revision,
    @Nullable List<Integer> asked) {
  public static final BucketReport NONE =
      new BucketReport(Usability.UNSURE, List.of(), null, Revision.UNNUMBERED, List.of());

  /** Whether a process can flush. Between the two lasting states, nothing is done about it. */
  public enum Usability {
    USABLE,
    UNSURE,
    UNUSABLE
  }

  /**
   * Which part of a process's newest objects a report has.
   *
   * @param number rises whenever they change
   * @param since the earlier number that the leader has said it holds. With 0, all are there
   * @param endpoints otherwise, those whose objects have changed since
   */
  public record Revision(long number, long since, List<Integer> endpoints) {
    static final Revision UNNUMBERED = new Revision(0, 0, List.of());

    public boolean isWhole() {
      return since == 0;
    }
  }

  static BucketReport read(ByteReader in) {
    boolean partial = in.has(Level.THIRD);
    return new BucketReport(
        in.readEnum(Usability.values()),
        readEndpoints(in),
        in.readOptional(from -> from.readList(NewObject::read)),
        partial
            ? new Revision(in.readVarLong(), in.readVarLong(), readEndpoints(in))
            : Revision.UNNUMBERED,
        partial ? in.readOptional(BucketReport::readEndpoints) : null);
  }

  void write(ByteWriter out) {
    boolean partial = out.has(Level.THIRD);
    out.writeEnum(usability);
    writeEndpoints(faultyEndpoints, out);
    out.writeOptional(
        partial || revision.isWhole() ? newest : null,
        (list, to) -> to.writeList(list, NewObject::write));
    if (partial) {
      out.writeVarLong(revision.number);
      out.writeVarLong(revision.since);
      writeEndpoints(revision.endpoints, out);
      out.writeOptional(asked, BucketReport::writeEndpoints);
    }
  }

  static List<Integer> readEndpoints(ByteReader in) {
    return in.readList(ByteReader::readVarInt);
  }

  static void writeEndpoints(List<Integer> endpoints, ByteWriter out) {
    out.writeList(endpoints, (endpoint, to) -> to.writeVarInt(endpoint));
  }
}
