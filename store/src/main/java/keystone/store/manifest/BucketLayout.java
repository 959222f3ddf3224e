package keystone.store.manifest;

import java.util.List;

/**
 * Names a cluster's objects, so that none is ever used twice (F3).
 *
 * <pre>
 * HH/CLUSTER/pPARTITION/TERM-JOB-TENURE-...      what a primary makes
 * H/CLUSTER/import/SESSION/PARTITION-TENURE-...  what an importing process uploads (C3)
 * </pre>
 *
 * <p>H is a hex digit of the partition, the lowest first. S3 limits the requests for each prefix,
 * and can divide a bucket only where its keys differ. Imports have one digit, since each session
 * that ends costs a listing for each of their prefixes. Release 0.1.0 wrote neither the digits nor
 * the tenure.
 *
 * @param tenure that of the bucket's claim (B5). Copies of a cluster repeat its terms and sessions
 */
public record BucketLayout(long clusterId, int tenure) {
  /** The start of the names of one job's objects. A term's one primary numbers its jobs. */
  public String jobPrefix(int partition, long term, long job) {
    return partitionFolders(partition).getFirst() + term + "-" + job + "-" + tenure + "-";
  }

  /** Where a partition's primaries put objects now, and where they did in release 0.1.0. */
  public List<String> partitionFolders(int partition) {
    String folder = "%016x/p%d/".formatted(clusterId, partition);
    return List.of("%x%x/".formatted(partition % 16, partition / 16 % 16) + folder, folder);
  }

  /** The start of the names that a session uploads, for this partition's primary to sweep. */
  public String importPrefix(long session, int partition) {
    return importFolders(session, partition).getFirst() + partition + "-" + tenure + "-";
  }

  /** Where a session's uploads for a partition are, and where they were in release 0.1.0. */
  public List<String> importFolders(long session, int partition) {
    String folder = "%016x/import/%d/".formatted(clusterId, session);
    return List.of("%x/".formatted(partition % 16) + folder, folder);
  }

  static boolean isImported(String name) {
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
