package keystone.wire.directory;

/**
 * Why a storage node is benched, or a member is slow. The ordinals are stored, so new ones go last.
 */
public enum Slowness {
  /** It is not slow. */
  NONE(""),
  /** Its peers find it late, and it finds nothing wrong with itself: most likely the network. */
  LATE("it answers late"),
  DISK("its disk syncs slowly"),
  STALLS("its process stands still at times"),
  LOSS("it loses packets");

  private final String reason;

  Slowness(String reason) {
    this.reason = reason;
  }

  /** In words for operators. */
  public String reason() {
    return reason;
  }
}
