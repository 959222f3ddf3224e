package keystone.directory.raft;

import com.alipay.sofa.jraft.entity.RaftOutter;
import com.alipay.sofa.jraft.rpc.RpcRequests;
import java.util.List;
import keystone.directory.admission.LogEnd;

/**
 * Lets a follower accept an append that starts inside its snapshot.
 *
 * <p>A readmitted member has a snapshot that is ahead of the leader's own, and no log. JRaft would
 * refuse whatever starts below it, and the leader only ever steps further back, so the member would
 * get nothing until the leader's next snapshot. But a snapshot holds only committed entries, which
 * every later leader has too. So that part matches, and JRaft is given the rest. It still refuses a
 * leader of an earlier term.
 */
final class CoveredAppends {
  private CoveredAppends() {}

  static RpcRequests.AppendEntriesRequest trim(
      RpcRequests.AppendEntriesRequest append, LogEnd snapshotEnd) {
    if (append.getPrevLogIndex() >= snapshotEnd.index()) {
      return append;
    }
    List<RaftOutter.EntryMeta> entries = append.getEntriesList();
    int covered = (int) Math.min(entries.size(), snapshotEnd.index() - append.getPrevLogIndex());
    long coveredBytes =
        entries.subList(0, covered).stream().mapToLong(RaftOutter.EntryMeta::getDataLen).sum();
    return append.toBuilder()
        .setPrevLogIndex(snapshotEnd.index())
        .setPrevLogTerm(snapshotEnd.term())
        .clearEntries()
        .addAllEntries(entries.subList(covered, entries.size()))
        .setData(append.getData().substring(Math.toIntExact(coveredBytes)))
        .build();
  }
}
