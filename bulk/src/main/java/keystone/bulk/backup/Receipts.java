package keystone.bulk.backup;

import java.util.List;
import keystone.store.history.HistoryLayout;

/**
 * Says which workers have done their shares of one backup (K16). Each leaves an object of one byte,
 * named after the backup's plan.
 *
 * <pre>
 * history/shares/CLUSTER/FIELDS/WORKER-of-WORKERS
 * </pre>
 */
record Receipts(String plan) {
  String of(BucketBackup.Share share) {
    return folder() + share.worker() + ending(share);
  }

  List<String> in(BucketContents contents) {
    String folder = folder();
    return contents.names().stream().filter(name -> name.startsWith(folder)).toList();
  }

  /** Whether others of this worker's crew have done their shares, and it has not. */
  boolean await(BucketBackup.Share share, BucketContents contents) {
    List<String> found = in(contents);
    return !found.contains(of(share))
        && found.stream().anyMatch(name -> name.endsWith(ending(share)));
  }

  private String folder() {
    return "history/shares/" + plan.substring(HistoryLayout.NOTICES.length()) + "/";
  }

  private static String ending(BucketBackup.Share share) {
    return "-of-" + share.workers();
  }
}
