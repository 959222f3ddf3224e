package keystone.directory.client;

/** What the directory's log says about a commit. */
public sealed interface CommitOutcome {
  /** It is committed. Tell the participants, and then report it finished. */
  record Committed(long version) implements CommitOutcome {}

  /** It has not committed, and never will. */
  enum Aborted implements CommitOutcome {
    /** It was planned before the latest change to a fence or a key. */
    FENCE_CHANGED,
    SESSION_EXPIRED,
    /** A primary had it aborted for staying pending too long. */
    TOO_SLOW,
    /**
     * The leader refused its certificate. It does so too for one that a primary has had aborted.
     */
    NOT_CERTIFIED
  }

  /** The session expired so long ago that the directory no longer knows. */
  record Unknown() implements CommitOutcome {}
}
