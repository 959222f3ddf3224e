package keystone.directory.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.runtime.Checked;
import keystone.runtime.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The member's term, in a file that also carries the format of the whole folder: a format byte, the
 * size of the group and the term. A vote is not stored, because a member never votes in the term
 * that it starts in. An election waits for this file, so it is overwritten in place, within one
 * sector, with one sync.
 *
 * <p>JRaft sets a term under its lock, which the member's loop takes too. So a thread of this file
 * stores it, and the {@link TermGate} holds back JRaft's messages until then.
 */
final class TermFile implements RaftMetaStorage {
  private static final Logger LOG = LoggerFactory.getLogger(TermFile.class);
  private static final String NAME = "term";
  private static final int FORMAT = 1;

  private final Disk disk;
  private final int groupSize;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("raft-term").factory());
  private volatile Runnable onStored = () -> {};
  private volatile long storedTerm;
  private volatile long term;
  private volatile PeerId votedFor;

  TermFile(Disk disk, int groupSize, long term, PeerId self) {
    this.disk = disk;
    this.groupSize = groupSize;
    this.term = term;
    this.storedTerm = term;
    this.votedFor = self;
  }

  /** The stored term, or 0 if the file is missing or damaged. */
  static long read(Path folder, int groupSize) throws IOException {
    byte[] bytes = Checked.readFile(folder.resolve(NAME));
    if (bytes == null) {
      return 0;
    }
    ByteReader in = new ByteReader(bytes);
    in.readFormat("the term file in " + folder, FORMAT);
    int storedSize = in.readVarInt();
    if (storedSize != groupSize) {
      throw new IOException(
          folder + " belongs to a directory of " + storedSize + " members, not " + groupSize);
    }
    return in.readVarLong();
  }

  static void write(Disk disk, int groupSize, long term) throws IOException {
    ByteWriter out = new ByteWriter();
    out.writeByte(FORMAT);
    out.writeVarInt(groupSize);
    out.writeVarLong(term);
    try (Disk.File file = disk.open(NAME)) {
      Checked.overwrite(file, out.toArray());
      file.force();
    }
  }

  @Override
  public boolean init(RaftMetaStorageOptions options) {
    return true;
  }

  @Override
  public void shutdown() {}

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public PeerId getVotedFor() {
    return votedFor;
  }

  @Override
  public boolean setTerm(long newTerm) {
    return setTermAndVotedFor(newTerm, votedFor);
  }

  @Override
  public boolean setVotedFor(PeerId peer) {
    return setTermAndVotedFor(term, peer);
  }

  @Override
  public synchronized boolean setTermAndVotedFor(long newTerm, PeerId peer) {
    boolean changed = newTerm != term;
    term = newTerm;
    votedFor = peer;
    if (changed && !writer.isShutdown()) {
      writer.execute(this::store);
    }
    return true;
  }

  long storedTerm() {
    return storedTerm;
  }

  /** The task runs on the storing thread, whenever the stored term has risen. */
  void onStored(Runnable task) {
    onStored = task;
  }

  /** Blocks until all that has been set is stored. Nothing is stored afterwards. */
  void awaitStored() {
    synchronized (this) {
      writer.shutdown();
    }
    writer.close();
  }

  /** A failure ends the process. */
  private void store() {
    long latest = term;
    try {
      if (latest != storedTerm) {
        write(disk, groupSize, latest);
        storedTerm = latest;
        onStored.run();
      }
    } catch (IOException e) {
      LOG.error("Cannot store the term", e);
      Thread.currentThread()
          .getUncaughtExceptionHandler()
          .uncaughtException(Thread.currentThread(), e);
    }
  }
}
