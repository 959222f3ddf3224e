package keystone.verify.record;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** One transaction that a client asks for. It determines the Cypher that is sent. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
@JsonSubTypes({
  @JsonSubTypes.Type(Write.class),
  @JsonSubTypes.Type(Claim.class),
  @JsonSubTypes.Type(Badge.IssueBadge.class),
  @JsonSubTypes.Type(Badge.RetireBadge.class),
  @JsonSubTypes.Type(Badge.ThinBadges.class),
  @JsonSubTypes.Type(Badge.ConstrainBadges.class),
  @JsonSubTypes.Type(Badge.InspectBadges.class),
  @JsonSubTypes.Type(Parcel.SendParcel.class),
  @JsonSubTypes.Type(Parcel.Reform.class),
  @JsonSubTypes.Type(Parcel.Retain.class),
  @JsonSubTypes.Type(Parcel.TraceParcels.class),
  @JsonSubTypes.Type(Duty.AddDuty.class),
  @JsonSubTypes.Type(Duty.InspectShift.class),
  @JsonSubTypes.Type(Operation.Repeat.class),
  @JsonSubTypes.Type(Operation.Read.class),
  @JsonSubTypes.Type(Operation.Turn.class),
  @JsonSubTypes.Type(Operation.Audit.class),
  @JsonSubTypes.Type(Operation.Census.class),
  @JsonSubTypes.Type(Operation.Lookup.class),
  @JsonSubTypes.Type(Operation.Schema.class),
  @JsonSubTypes.Type(Operation.OpenLot.class),
  @JsonSubTypes.Type(Operation.Import.class),
  @JsonSubTypes.Type(Operation.DropLot.class),
  @JsonSubTypes.Type(Operation.Stock.class),
  @JsonSubTypes.Type(Operation.Lease.class),
  @JsonSubTypes.Type(Operation.Expire.class),
  @JsonSubTypes.Type(Operation.ListLeases.class)
})
public sealed interface Operation
    permits Write,
        Claim,
        Badge,
        Parcel,
        Duty,
        Operation.Repeat,
        Operation.Read,
        Operation.Turn,
        Operation.Audit,
        Operation.Census,
        Operation.Lookup,
        Operation.Schema,
        Operation.OpenLot,
        Operation.LotChange,
        Operation.Stock,
        Operation.OnLeases {

  /** Sends a keyed write again, after it was acknowledged or its outcome was unknown. */
  record Repeat(Write write) implements Operation {}

  /** Reads all of some groups. */
  record Read(List<Integer> groups, Form form) implements Operation {
    /** How it is sent. */
    public enum Form {
      AUTO_COMMIT,
      /** As the only statement of an explicit transaction, which is what executeQuery sends. */
      ALONE,
      /** As several statements of an explicit transaction. */
      IN_PARTS
    }
  }

  /** Turns a bank of {@link Gauges} by one. */
  record Turn(int bank) implements Operation {}

  /** Reads some groups and some banks of gauges. It must hold what any read sent then would. */
  record Audit(Way way, List<Integer> groups, List<Integer> banks, int seconds)
      implements Operation {
    /** How and where it reads. */
    public enum Way {
      AT_ONCE,
      /** Twice in a read-only transaction, the seconds apart. */
      HELD,
      /** In a new cluster, from an export that begins when the request is sent. */
      EXPORTED,
      /** The same, from a backup. */
      RESTORED,
      /** The same, from the bucket's history, once that has passed the time of the request. */
      REPLAYED,
      /** The same, from a follower's copy of that history. The follower is killed first. */
      FOLLOWED
    }
  }

  /** Lists all groups twice in one transaction: by the hub's edges, and by a scan. */
  record Census() implements Operation {}

  /** Finds the vertices or edges with a tag twice in one transaction: by index, and by a scan. */
  record Lookup(int tag, boolean edges, boolean range) implements Operation {}

  /** Creates or drops the index on the tags of vertices or edges. */
  record Schema(boolean create, boolean edges) implements Operation {}

  /** Creates the vertex of one of the {@link Lots}. */
  record OpenLot(int lot) implements Operation {}

  /** Happens to a lot once at most. */
  sealed interface LotChange extends Operation {
    int lot();
  }

  /** Runs the import command, and kills it after this time unless that is 0. */
  record Import(int lot, long killAfterMillis) implements LotChange {}

  /** Deletes a lot's vertex with its edges. */
  record DropLot(int lot) implements LotChange {}

  /** About the edges that expire. Each has a serial number for its time. */
  sealed interface OnLeases extends Operation {}

  record Lease(int serial) implements OnLeases {}

  record Expire(int before) implements OnLeases {}

  /** Lists them by each of their ends and by a scan, and counts them, in one statement. */
  record ListLeases() implements OnLeases {}

  /** Counts the vertices and edges of some lots. */
  record Stock(List<Integer> lots) implements Operation {}
}
