package keystone.blob.s3;

import org.jspecify.annotations.Nullable;

/**
 * An object that one endpoint has and no other, by which a connection shows that it has reached
 * that endpoint (B10). Any thread.
 */
final class Landmark {
  private volatile @Nullable String name;
  private volatile boolean found;

  /** Null while nobody has named one. */
  @Nullable String name() {
    return name;
  }

  /** One that has been found stays. */
  synchronized void propose(String object) {
    name = found ? name : object;
  }

  synchronized void found(String object) {
    name = object;
    found = true;
  }

  /** Until then it may be yet to be written, so its absence proves nothing. */
  boolean wasFound() {
    return found;
  }
}
