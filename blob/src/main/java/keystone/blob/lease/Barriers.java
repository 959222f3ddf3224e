package keystone.blob.lease;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keystone.wire.directory.UploadBarrier;

/**
 * Names upload barriers (B8). Each is an object of one byte, named {@code
 * <cluster>/claim-seal-<endpoint>-<owner epoch>-<number>-<nonce>}.
 */
public final class Barriers {
  private static final Pattern NAME =
      Pattern.compile(".*/claim-seal-(\\d{1,9})-(\\d{1,9})-(\\d{1,18})-(\\p{XDigit}{16})");

  private Barriers() {}

  public static boolean isBarrier(String name) {
    return NAME.matcher(name).matches();
  }

  /** The start of the names of all of a cluster's barriers. */
  public static String prefix(long clusterId) {
    return Markers.folderOf(clusterId) + "claim-seal-";
  }

  public static String nameOf(long clusterId, UploadBarrier barrier) {
    return prefix(clusterId)
        + "%s-%s-%s-%016x"
            .formatted(barrier.endpoint(), barrier.ownerEpoch(), barrier.number(), barrier.nonce());
  }

  /** Whether a name is that of a barrier which came before one on its endpoint, or lost to it. */
  public static boolean isBefore(String name, UploadBarrier barrier) {
    Matcher fields = NAME.matcher(name);
    if (!fields.matches()) {
      return false;
    }
    UploadBarrier named =
        new UploadBarrier(
            Integer.parseInt(fields.group(1)),
            Integer.parseInt(fields.group(2)),
            Long.parseLong(fields.group(3)),
            Long.parseUnsignedLong(fields.group(4), 16));
    return named.endpoint() == barrier.endpoint()
        && !named.equals(barrier)
        && (named.ownerEpoch() < barrier.ownerEpoch()
            || (named.ownerEpoch() == barrier.ownerEpoch() && named.number() <= barrier.number()));
  }
}
