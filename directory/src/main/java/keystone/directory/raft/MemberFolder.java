package keystone.directory.raft;

import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import keystone.directory.admission.LogEnd;
import keystone.directory.admission.StoredLog;
import keystone.directory.state.SnapshotForms;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.runtime.Checked;
import keystone.runtime.FileDisk;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's data folder. Calls block.
 *
 * <p>Each admission writes a whole new generation, a subfolder with the term, a snapshot and the
 * log files, and then points the file {@code current} at it. That file also gives the version of
 * this layout. Damage is treated as an old disk: what is intact is kept, and admission brings back
 * the rest.
 */
final class MemberFolder {
  private static final Logger LOG = LoggerFactory.getLogger(MemberFolder.class);
  private static final int FORMAT_VERSION = 1;
  private static final String CURRENT = "current";
  private static final String GENERATION = "generation-";
  private static final String SNAPSHOTS = "snapshots";
  private static final String STATE = "state";

  /** A generation that has just been written, ready for JRaft. */
  record Generation(Path snapshots, LogEnd snapshotEnd, FileLogStorage log, TermFile term)
      implements JRaftServiceFactory {
    @Override
    public LogStorage createLogStorage(String uri, RaftOptions options) {
      return log;
    }

    @Override
    public SnapshotStorage createSnapshotStorage(NodeOptions options) {
      return new LocalSnapshotStorage(snapshots.toString(), null, options.getRaftOptions());
    }

    @Override
    public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
      return term;
    }

    @Override
    public LogEntryCodecFactory createLogEntryCodecFactory() {
      return FileLogStorage.CODEC;
    }
  }

  private final Path root;
  private final List<PeerId> peers;
  private final PeerId self;
  private final RaftLog.SnapshotUpgrade upgrade;

  MemberFolder(Path root, List<PeerId> peers, PeerId self, RaftLog.SnapshotUpgrade upgrade) {
    this.root = root;
    this.peers = peers;
    this.self = self;
    this.upgrade = upgrade;
  }

  StoredLog read() throws IOException {
    Path folder = root.resolve(GENERATION + currentGeneration());
    if (!Files.isDirectory(folder)) {
      return StoredLog.EMPTY;
    }
    long term = TermFile.read(folder, peers.size());
    StoredLog base = readSnapshot(folder);
    LogEnd end = base.end();
    List<byte[]> entries = new ArrayList<>();
    List<byte[]> stored = LogFiles.readAll(folder);
    for (byte[] bytes : stored) {
      LogId id = FileLogStorage.CODEC.decoder().decode(bytes).getId();
      boolean diverges = id.getIndex() == end.index() && id.getTerm() != end.term();
      if (diverges || id.getIndex() > end.index() + 1) {
        LOG.warn("The log does not go on from {}; dropping the rest", end);
        break;
      }
      if (id.getIndex() > end.index()) {
        entries.add(bytes);
        end = new LogEnd(id.getTerm(), id.getIndex());
      }
    }
    byte[] snapshot = upgrade.apply(base.snapshot(), coveredBy(base.end(), stored));
    return new StoredLog(Math.max(term, end.term()), base.end(), snapshot, entries, end);
  }

  /**
   * The commands of the unbroken run of entries that ends in a snapshot's last. It is committed.
   */
  private static SortedMap<Long, byte[]> coveredBy(LogEnd snapshotEnd, List<byte[]> stored) {
    SortedMap<Long, byte[]> covered = new TreeMap<>();
    long previousIndex = 0;
    for (byte[] bytes : stored) {
      LogEntry entry = FileLogStorage.CODEC.decoder().decode(bytes);
      long index = entry.getId().getIndex();
      if (index != previousIndex + 1) {
        covered.clear();
      }
      previousIndex = index;
      RaftLog.commandsOf(entry).ifPresent(commands -> covered.put(index, commands));
      if (snapshotEnd.equals(new LogEnd(entry.getId().getTerm(), index))) {
        return covered;
      }
    }
    return new TreeMap<>();
  }

  Generation replace(StoredLog log) throws IOException {
    long generation = currentGeneration() + 1;
    Path folder = root.resolve(GENERATION + generation);
    FileUtils.deleteDirectory(folder.toFile());
    FileDisk disk = new FileDisk(folder);
    TermFile.write(disk, peers.size(), log.term());
    if (log.snapshotEnd().index() > 0) {
      writeSnapshot(folder, log);
    }
    LogFiles files = new LogFiles(disk);
    if (!log.entries().isEmpty()) {
      files.append(log.snapshotEnd().index() + 1, log.entries());
    }
    ByteWriter pointer = new ByteWriter();
    pointer.writeByte(FORMAT_VERSION);
    pointer.writeLong(generation);
    Checked.writeFile(new FileDisk(root), CURRENT, pointer.toArray());
    try (Stream<Path> children = Files.list(root)) {
      for (Path child : children.toList()) {
        if (child.getFileName().toString().startsWith(GENERATION) && !child.equals(folder)) {
          FileUtils.deleteDirectory(child.toFile());
        }
      }
    }
    return new Generation(
        snapshots(folder),
        log.snapshotEnd(),
        new FileLogStorage(files, log),
        new TermFile(disk, peers.size(), log.term(), self));
  }

  /**
   * Puts the machine's state in a snapshot that JRaft is writing, after its term and index. JRaft
   * stores those too, but with no checksum.
   */
  static void writeState(SnapshotWriter writer, LogEnd end, byte[] state) throws IOException {
    byte[] stored = SnapshotForms.forItsLevel(state);
    ByteWriter start = new ByteWriter();
    end.write(start);
    start.writeVarInt(stored.length);
    Checked.writeFile(new FileDisk(Path.of(writer.getPath())), STATE, start.toArray(), stored);
    writer.addFile(STATE);
  }

  /** What a snapshot's folder holds, or null if it is damaged. */
  static @Nullable StoredLog readState(Path snapshot) throws IOException {
    byte[] bytes = Checked.readFile(snapshot.resolve(STATE));
    if (bytes == null) {
      return null;
    }
    ByteReader in = new ByteReader(bytes);
    LogEnd end = LogEnd.read(in);
    in.readVarInt();
    return StoredLog.ofSnapshot(end, SnapshotForms.compact(in));
  }

  private long currentGeneration() throws IOException {
    byte[] pointer = Checked.readFile(root.resolve(CURRENT));
    if (pointer == null) {
      return 0;
    }
    ByteReader in = new ByteReader(pointer);
    in.readFormat("the folder " + root, FORMAT_VERSION);
    return in.readLong();
  }

  private static StoredLog readSnapshot(Path folder) throws IOException {
    StoredLog latest = StoredLog.EMPTY;
    for (Path snapshot : finishedSnapshots(folder)) {
      StoredLog found = readState(snapshot);
      latest = found != null && found.end().compareTo(latest.end()) > 0 ? found : latest;
    }
    return latest;
  }

  private static List<Path> finishedSnapshots(Path folder) throws IOException {
    try (Stream<Path> children = Files.list(snapshots(folder))) {
      return children
          .filter(
              child -> child.getFileName().toString().startsWith(Snapshot.JRAFT_SNAPSHOT_PREFIX))
          .toList();
    }
  }

  private void writeSnapshot(Path folder, StoredLog log) throws IOException {
    try (SnapshotWriter writer = snapshotStorage(folder).create()) {
      if (writer == null) {
        throw new IOException("cannot start a snapshot in " + folder);
      }
      writeState(writer, log.snapshotEnd(), log.snapshot());
      writer.saveMeta(
          RaftOutter.SnapshotMeta.newBuilder()
              .setLastIncludedTerm(log.snapshotEnd().term())
              .setLastIncludedIndex(log.snapshotEnd().index())
              .addAllPeers(peers.stream().map(PeerId::toString).toList())
              .build());
    }
    // JRaft reports some failures to finish a snapshot only in its log.
    List<Path> finished = finishedSnapshots(folder);
    if (finished.isEmpty() || Checked.readFile(finished.getFirst().resolve(STATE)) == null) {
      throw new IOException("cannot write a snapshot in " + folder);
    }
  }

  private static SnapshotStorage snapshotStorage(Path folder) throws IOException {
    RaftOptions options = new RaftOptions();
    options.setSyncMeta(true);
    SnapshotStorage storage = new LocalSnapshotStorage(snapshots(folder).toString(), null, options);
    if (!storage.init(null)) {
      throw new IOException("cannot open the snapshots in " + folder);
    }
    return storage;
  }

  /** Made here because JRaft would not make the folder's own name durable. */
  private static Path snapshots(Path folder) throws IOException {
    Path path = folder.resolve(SNAPSHOTS);
    new FileDisk(path).list();
    return path;
  }
}
