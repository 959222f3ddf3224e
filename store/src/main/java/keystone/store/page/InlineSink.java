package keystone.store.page;

import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Keeps an object back if it is small, and otherwise passes it on. */
public final class InlineSink implements PageSink {
  private final PageSink next;
  private final LongPredicate claimRoom;
  private boolean passesOn;
  private byte @Nullable [] kept;

  /** The test is given the size of a whole object, and takes room for it if it says yes. */
  public InlineSink(PageSink next, LongPredicate claimRoom) {
    this.next = next;
    this.claimRoom = claimRoom;
  }

  /** The whole object, if it was kept back. */
  public byte @Nullable [] kept() {
    return kept;
  }

  @Override
  public String objectName() {
    return next.objectName();
  }

  @Override
  public void write(byte[] slab) {
    // Only the last slab is short.
    passesOn = passesOn || slab.length == Page.SLAB_BYTES || !claimRoom.test(slab.length);
    if (passesOn) {
      next.write(slab);
    } else {
      kept = slab;
    }
  }

  @Override
  public void finish() {
    if (passesOn) {
      next.finish();
    }
  }
}
