package keystone.directory.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import java.io.IOException;
import java.nio.file.Path;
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
 */
final class TermFile implements RaftMetaStorage {
  private static final Logger LOG = LoggerFactory.getLogger(TermFile.class);
  private static final String NAME = "term";
  private static final int FORMAT = 1;

  private final Disk disk;
  private final int groupSize;
  private volatile long term;
  private volatile PeerId votedFor;

  TermFile(Disk disk, int groupSize, long term, PeerId self) {
    this.disk = disk;
    this.groupSize = groupSize;
    this.term = term;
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

  /** JRaft carries on after some failures here, so one is also thrown at the process. */
  @Override
  public synchronized boolean setTermAndVotedFor(long newTerm, PeerId peer) {
    boolean changed = newTerm != term;
    term = newTerm;
    votedFor = peer;
    try {
      if (changed) {
        write(disk, groupSize, newTerm);
      }
      return true;
    } catch (IOException e) {
      LOG.error("Cannot store the term", e);
      Thread.currentThread()
          .getUncaughtExceptionHandler()
          .uncaughtException(Thread.currentThread(), e);
      return false;
    }
  }
}
