package keystone.blob.s3;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An object that one endpoint has and no other, by which a connection shows that it has reached
 * that endpoint (B10). Any thread.
 */
final class Landmark {
  private volatile @Nullable String name;
  private boolean found;

  /** Null while nobody has named one. */
  @Nullable String name() {
    return name;
  }

  synchronized void propose(@Nullable String object, boolean seen) {
    found = seen || (found && Objects.equals(object, name));
    name = object;
  }

  synchronized void found(String object) {
    found = found || object.equals(name);
  }

  /** Until then it may be yet to be written, so its absence proves nothing. */
  synchronized boolean wasFound() {
    return found;
  }
}
