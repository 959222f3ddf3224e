package keystone.node;

import keystone.blob.BlobStore;
import keystone.blob.ForwardingBlobStore;

/** A test's layer over the bucket, which a node takes for the bucket itself. */
class Origin extends ForwardingBlobStore {
  Origin(BlobStore below) {
    super(below);
  }

  @Override
  public final BlobStore origin() {
    return this;
  }
}
