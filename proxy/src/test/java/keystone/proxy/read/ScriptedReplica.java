package keystone.proxy.read;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import keystone.model.Direction;
import keystone.model.TransactionId;
import keystone.model.io.ByteReader;
import keystone.model.read.Rows;
import keystone.simkit.SimProcess;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.storage.Busy;
import keystone.wire.storage.Read;
import keystone.wire.storage.ReadCursor;
import keystone.wire.storage.ReadReply;
import keystone.wire.storage.SetAside;
import keystone.wire.storage.StorageTags;
import org.jspecify.annotations.Nullable;

/**
 * A replica of a tiny graph. Vertex k has edges to 100k, 100k + 1 and so on, k % 12 of them. When k
 * is a multiple of 5, a pending transaction, with k as its sequence, adds one to 100k + 99.
 */
final class ScriptedReplica implements Receiver {
  static final long SESSION = 1;
  private static final int CHUNK_ROWS = 8;

  final SimProcess process;
  IntPredicate refuses = _ -> false;
  ReadReply.Reason reason = ReadReply.Reason.WRONG_COPY;
  long delayNanos;
  LongPredicate isDelayed = _ -> true;
  boolean resident = true;
  boolean busy;
  boolean queues;
  boolean deafAtReadAddress;
  int readsAtReadAddress;
  final List<Long> askedKeys = new ArrayList<>();

  ScriptedReplica(SimProcess process) {
    this.process = process;
  }

  static List<Long> farEnds(long key, boolean committed) {
    List<Long> ends = new ArrayList<>();
    for (int edge = 0; edge < key % 12; edge++) {
      ends.add(100 * key + edge);
    }
    if (committed) {
      ends.add(100 * key + 99);
    }
    return ends;
  }

  void receiveAtReadAddress(Peer from, int tag, ByteReader body) {
    readsAtReadAddress += tag == StorageTags.READ ? 1 : 0;
    if (!deafAtReadAddress) {
      receive(from, tag, body);
    }
  }

  @Override
  public void receive(Peer from, int tag, ByteReader body) {
    if (tag == StorageTags.READ) {
      Read read = Read.read(body);
      boolean delayed =
          IntStream.range(0, read.input().size())
              .mapToLong(read.input().vertices()::key)
              .anyMatch(isDelayed);
      if (delayed && delayNanos > 0) {
        from.send(new SetAside(read.requestId(), resident, queues));
      }
      process.schedule(
          delayed ? delayNanos : 0,
          () -> {
            if (busy) {
              from.send(new Busy());
            }
            from.send(answer(read));
          });
    }
  }

  private ReadReply answer(Read read) {
    Rows rows = new Rows(read.spec().projection(), CHUNK_ROWS);
    List<TransactionId> pending = new ArrayList<>();
    List<ReadReply.Refusal> refused = new ArrayList<>();
    @Nullable ReadCursor next = null;
    for (int target = 0; target < read.input().size() && next == null; target++) {
      long key = read.input().vertices().key(target);
      askedKeys.add(key);
      if (refuses.test((int) key)) {
        refused.add(new ReadReply.Refusal(target, reason));
        continue;
      }
      TransactionId writer = new TransactionId(SESSION, key);
      if (key % 5 == 0 && !read.verdicts().containsKey(writer)) {
        pending.add(writer);
      }
      List<Long> ends = farEnds(key, read.verdicts().containsKey(writer));
      byte[] within = read.cursor().within();
      int from = target == 0 && within.length > 0 ? within[0] : 0;
      int to = Math.min(ends.size(), from + CHUNK_ROWS - rows.size());
      ends.subList(from, to).forEach(end -> rows.vertices().add(0, end, null));
      rows.endGroup(target, 0, Direction.OUT, to - from);
      if (to < ends.size()) {
        next = new ReadCursor(target, to == 0 ? new byte[0] : new byte[] {(byte) to});
      }
    }
    return new ReadReply(read.requestId(), rows, 0, pending, refused, next, resident, 0);
  }
}
