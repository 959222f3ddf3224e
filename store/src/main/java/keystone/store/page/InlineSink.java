package keystone.store.page;

import org.jspecify.annotations.Nullable;

/** Keeps an object back if it is small, and otherwise passes it on. */
public final class InlineSink implements PageSink {
  private final PageSink next;
  private final long mostBytes;
  private boolean passesOn;
  private byte @Nullable [] kept;

  /** The limit is under a slab, so a first slab within it is also the last. */
  public InlineSink(PageSink next, long mostBytes) {
    this.next = next;
    this.mostBytes = Math.min(mostBytes, Page.SLAB_BYTES - 1);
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
    passesOn |= slab.length > mostBytes;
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
