package keystone.wire;

import keystone.model.io.FormatException;
import keystone.model.io.Levels;
import keystone.runtime.ActiveLevel;

/**
 * The format level of what one end of a connection sends. It is the active one, unless a process
 * has yet to hear of that, or is about to be refused (V3). Nothing that a peer says here changes
 * what this process stores, since the peer may belong to another cluster.
 */
public final class ConnectionLevel {
  private final ActiveLevel own;
  private int floor;
  private int ceiling;

  public ConnectionLevel(ActiveLevel own) {
    this.own = own;
    ceiling = own.supported().newest();
  }

  /** Takes the peer's range, and refuses one that has no level in common with this build's (V1). */
  public void greeted(Levels peer) {
    if (!peer.meets(own.supported())) {
      throw new FormatException(
          "its build supports %s of the formats, and this one %s. %s"
              .formatted(peer, own.supported(), Levels.UPGRADE_STEP));
    }
    floor = peer.oldest();
    ceiling = Math.min(peer.newest(), own.supported().newest());
  }

  public Levels supported() {
    return own.supported();
  }

  /** No answer is written at a lower level than its request. */
  public void received(int level) {
    floor = Math.max(floor, level);
  }

  public int forSending() {
    return Math.min(ceiling, Math.max(floor, own.number()));
  }
}
