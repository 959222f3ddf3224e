package keystone.proxy.commit;

import keystone.wire.storage.ForPrimary;
import org.jspecify.annotations.Nullable;

/** One partition of a commit, and the message that its primary has yet to answer. */
final class Participant {
  final int partition;

  /** The latest prepare, and later the outcome. It is null until its round comes. */
  @Nullable ForPrimary message;

  boolean answered = true;

  /** Whether it has gone through another node since it was last sent. */
  boolean relayed;

  /** Whether that was its only way. The other node may have failed, unnoticed so far. */
  boolean onlyRelayed;

  long sentAtNanos;
  long resendAfterNanos;

  /** The primary's term when the message was last sent. */
  long term;

  /** How often the link to that primary had broken by then. */
  int linkBreaks;

  Participant(int partition) {
    this.partition = partition;
  }
}
