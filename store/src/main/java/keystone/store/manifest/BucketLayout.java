package keystone.store.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import keystone.model.Digests;

/**
 * Names a cluster's objects, so that none is ever used twice (F3).
 *
 * <pre>
 * HH/CLUSTER/pPARTITION/TERM-JOB-TENURE-NONCE-...      what a primary makes
 * H/CLUSTER/import/SESSION/PARTITION-TENURE-NONCE-...  what an importing process uploads (C3)
 * HH/CLUSTER/pPARTITION/0-0-TENURE-DIGEST...           what a restore stages (A11)
 * </pre>
 *
 * <p>H is a hex digit of the partition, the lowest first. S3 limits the requests for each prefix,
 * and can divide a bucket only where its keys differ. Imports have one digit, since each session
 * that ends costs a listing for each of their prefixes. Release 0.1.0 wrote neither the digits nor
 * the owner epoch.
 *
 * <p>A cluster that is put back to a snapshot of its folders repeats everything but the random
 * nonce, and backups and disk caches know an object by its name. Older names have no nonce.
 *
 * @param ownerEpoch that of the bucket's owner record (B5). Copies of a cluster repeat its terms
 *     and sessions
 */
public record BucketLayout(long clusterId, int ownerEpoch) {
  private static final int CLUSTER_DIGITS = 16;
  private static final Pattern CLUSTER_FOLDER = Pattern.compile("(?:^|/)([0-9a-f]{16})/");

  private static final Pattern GRAPH_FOLDER =
      Pattern.compile("([0-9a-f]{1,2}/)?[0-9a-f]{16}/(p[0-9]+|import)/");

  /** The start of the names of one job's objects. A term's one primary numbers its jobs. */
  public String jobPrefix(int partition, long term, long job, long nonce) {
    String folder = partitionFolders(partition).getFirst();
    return folder + term + "-" + job + "-" + ownerEpoch + "-" + field(nonce);
  }

  /**
   * The start of the names of what a restore makes of one source. They outlive its session, and are
   * of a term before any primary's.
   */
  public String stagingPrefix(int partition, String source) {
    byte[] digest = Digests.sha256().digest(source.getBytes(UTF_8));
    return partitionFolders(partition).getFirst()
        + "0-0-"
        + ownerEpoch
        + "-"
        + HexFormat.of().formatHex(digest, 0, 16)
        + "-";
  }

  /** Takes a name in a partition's folder. */
  public static boolean isStaged(String name) {
    return leadingNumber(name) == 0;
  }

  /** Where a partition's primaries put objects now, and where they did in release 0.1.0. */
  public List<String> partitionFolders(int partition) {
    String folder = "%016x/p%d/".formatted(clusterId, partition);
    return List.of("%x%x/".formatted(partition % 16, partition / 16 % 16) + folder, folder);
  }

  /** The start of the names of the segments and index files that a session uploads. */
  public String uploadPrefix(long session, int partition, long nonce) {
    return importPrefix(session, partition) + field(nonce);
  }

  /**
   * The start of all that a session uploads for this partition's primary to sweep. By itself it
   * serves for messages, whose names the other processes of an import must be able to work out.
   */
  public String importPrefix(long session, int partition) {
    return importFolders(session, partition).getFirst() + partition + "-" + ownerEpoch + "-";
  }

  /** Where a session's uploads for a partition are, and where they were in release 0.1.0. */
  public List<String> importFolders(long session, int partition) {
    return importRoots(partition).stream().map(root -> root + session + "/").toList();
  }

  /** The folders that hold all sessions' uploads for a partition, beside those for others. */
  public List<String> importRoots(int partition) {
    String folder = "%016x/import/".formatted(clusterId);
    return List.of("%x/".formatted(partition % 16) + folder, folder);
  }

  /** Whether a name is in one of a cluster's folders. */
  public static boolean isOfCluster(String name, long clusterId) {
    return name.contains("%016x/".formatted(clusterId));
  }

  /** The cluster in whose folder a name is, or 0. */
  public static long clusterOf(String name) {
    Matcher folder = CLUSTER_FOLDER.matcher(name);
    return folder.find() ? HexFormat.fromHexDigitsToLong(folder.group(1)) : 0;
  }

  /** The clusters in whose folders some names are. */
  public static Set<Long> clustersOf(Collection<String> names) {
    return names.stream()
        .map(BucketLayout::clusterOf)
        .filter(cluster -> cluster != 0)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Whether a name is in the folder of a partition or of an import. */
  public static boolean isOfGraph(String name) {
    return GRAPH_FOLDER.matcher(name).lookingAt();
  }

  /** The session of a name in an import's folder, or -1. */
  public static long sessionOf(String name) {
    return isImported(name) ? leadingNumber(name.substring(0, name.lastIndexOf('/'))) : -1;
  }

  /**
   * The owner epoch of a name in a partition's or an import's folder: 0 in release 0.1.0. Or -1.
   */
  public static long ownerEpochOf(String name) {
    if (name.indexOf('/') == CLUSTER_DIGITS) {
      return 0;
    }
    String[] fields = name.substring(name.lastIndexOf('/') + 1).split("-", -1);
    int position = isImported(name) ? 1 : 2;
    return position < fields.length - 1 ? leadingNumber(fields[position]) : -1;
  }

  private static String field(long nonce) {
    return Long.toUnsignedString(nonce, Character.MAX_RADIX) + "-";
  }

  public static boolean isImported(String name) {
    return name.contains("/import/");
  }

  /** The job of a name in a partition's folder, or -1. */
  public static long jobOf(String name) {
    String file = name.substring(name.lastIndexOf('/') + 1);
    return leadingNumber(file.substring(file.indexOf('-') + 1));
  }

  /** The term of a name in a partition's folder, or the partition of an import's. Otherwise -1. */
  public static long leadingNumber(String name) {
    String head = name.substring(name.lastIndexOf('/') + 1).split("-", 2)[0];
    return head.matches("[0-9]{1,18}") ? Long.parseLong(head) : -1;
  }
}
