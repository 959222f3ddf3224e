package keystone.verify.record;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;

/**
 * One line of a record. A request is recorded before it is sent and a reply after it arrives, so
 * the order of the lines is an order in real time, and no check reads a clock.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
@JsonSubTypes({
  @JsonSubTypes.Type(Event.Request.class),
  @JsonSubTypes.Type(Event.Reply.class),
  @JsonSubTypes.Type(Event.Note.class),
  @JsonSubTypes.Type(Event.Observation.class),
  @JsonSubTypes.Type(Event.OnlyPlanned.class),
  @JsonSubTypes.Type(Event.Calm.class),
  @JsonSubTypes.Type(Event.CalmEnded.class),
  @JsonSubTypes.Type(Event.ReadBack.class)
})
public sealed interface Event {

  /** A transaction that is about to be sent to a proxy. */
  record Request(long id, int proxy, Operation operation) implements Event {}

  /**
   * How a request ended.
   *
   * @param error the server's code and message, the driver's exception, or nothing
   * @param results the rows of each step that the server marked complete
   */
  record Reply(long id, Outcome outcome, String error, Map<Step, List<List<Long>>> results)
      implements Event {
    public static final String ALREADY_APPLIED = "Neo.ClientError.Transaction.AlreadyApplied";

    public static Reply notApplied(long id, String error) {
      return new Reply(id, Outcome.NOT_APPLIED, error, Map.of());
    }
  }

  /** A fault, or anything else that helps a person to read the record. */
  record Note(String text) implements Event {}

  /** A judgement of the cluster's processes, which requests and replies cannot show. */
  record Observation(Promise promise, boolean kept, String text) implements Event {}

  /** Nothing will fail in this run, so no request may, except for a conflict. */
  record OnlyPlanned() implements Event {}

  /** Marks each second of a spell in which every request must be served, and promptly. */
  record Calm() implements Event {
    /** The first mark comes this long after the last fault was undone. */
    public static final int SETTLE_SECONDS = 10;

    public static final int ANSWER_SECONDS = 5;
  }

  /** Faults may follow. */
  record CalmEnded() implements Event {}

  /** The load has stopped. Every group must be read again after this. */
  record ReadBack() implements Event {}

  /** What a client knows of its transaction. */
  enum Outcome {
    DONE,
    /** It got a transient error, could not connect, or never asked to commit. */
    NOT_APPLIED,
    UNKNOWN
  }

  /** The steps of transactions. */
  enum Step {
    /** All of some groups, before any write of this transaction. */
    VIEW,
    /** A write's own answer: one row if it matched, which its receipt repeats. */
    SAW,
    VIEW_AFTER,
    GAUGES,
    GAUGES_AFTER,
    STOCK,
    /** Rows of a way of reading (out, in, scanned) and a serial, and last of 3 and the degree. */
    LEASES,
    /**
     * If the unique constraint exists, a row of whether it is ready, and its missing and stray
     * entries.
     */
    ENTRIES,
    /** An answer that may come from an index or the hub, to be compared with the scan. */
    SOUGHT,
    SCANNED,
    /** One row if the plan of a lookup named an index just before it ran. */
    INDEX_PLANNED
  }
}
