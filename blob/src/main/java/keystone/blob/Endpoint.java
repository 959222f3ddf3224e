package keystone.blob;

/**
 * One of the servers that a store spreads its objects over.
 *
 * @param store sends every name to this server
 */
public record Endpoint(String bucket, String address, BlobStore store) {
  @Override
  public String toString() {
    return "the bucket '" + bucket + "' at " + address;
  }
}
