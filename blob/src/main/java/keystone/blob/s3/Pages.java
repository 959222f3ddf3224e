package keystone.blob.s3;

import java.util.Objects;
import keystone.blob.BlobException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;

/**
 * Tells a page of a listing from any other answer with the status 200. The SDK reads those as the
 * last page of an empty folder.
 */
final class Pages {
  private Pages() {}

  /**
   * Throws, as for a failure that may pass, unless the page is whole.
   *
   * @param token the one that asked for it
   */
  static ListObjectsV2Response whole(ListObjectsV2Response page, @Nullable String token) {
    String next = Objects.requireNonNullElse(page.nextContinuationToken(), "");
    require(next.isEmpty() || (Boolean.TRUE.equals(page.isTruncated()) && !next.equals(token)));
    require(page.keyCount() == null || page.keyCount() <= page.contents().size());
    require(
        page.contents().stream()
            .allMatch(
                each -> each.key() != null && each.size() != null && each.lastModified() != null));
    return whole(page, page.isTruncated(), next);
  }

  /**
   * The same for a page of any kind, which must say that it is the last, or where the next starts.
   */
  static <T> T whole(T page, @Nullable Boolean isTruncated, @Nullable String next) {
    require(isTruncated != null && (!isTruncated || (next != null && !next.isEmpty())));
    return page;
  }

  private static void require(boolean isSound) {
    if (!isSound) {
      throw new BlobException(
          BlobException.Kind.UNAVAILABLE,
          "the blob store answered with a listing that is malformed or cut short");
    }
  }
}
