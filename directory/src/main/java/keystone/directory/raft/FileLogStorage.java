package keystone.directory.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import keystone.directory.admission.StoredLog;
import keystone.directory.consensus.ReplicatedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * JRaft's log, written to {@link LogFiles} and read from memory, which frequent snapshots keep
 * small. One JRaft thread writes, and any reads. A failed write makes JRaft stop the member.
 */
final class FileLogStorage implements LogStorage {
  static final LogEntryCodecFactory CODEC = LogEntryV2CodecFactory.getInstance();
  private static final Logger LOG = LoggerFactory.getLogger(FileLogStorage.class);
  private static final long SYNC_MEMORY_NANOS = SECONDS.toNanos(10);

  private interface Write {
    void run() throws IOException;
  }

  private record Syncs(long lastNanos, long previousNanos, long endedAtNanos) {}

  private final LogFiles files;
  private final ConcurrentSkipListMap<Long, byte[]> entries = new ConcurrentSkipListMap<>();

  /** When the write that is under way began, if one is. */
  private volatile @Nullable Long writingSinceNanos;

  private volatile Syncs syncs = new Syncs(0, 0, 0);

  /** Takes files that hold just the given log's entries. */
  FileLogStorage(LogFiles files, StoredLog log) {
    this.files = files;
    long index = log.snapshotEnd().index();
    for (byte[] entry : log.entries()) {
      entries.put(++index, entry);
    }
  }

  /** The shorter of the last two appends, so that one hiccup is not reported. 0 when idle. */
  long syncNanos() {
    Long since = writingSinceNanos;
    long stalledNanos = since == null ? 0 : System.nanoTime() - since;
    if (stalledNanos > ReplicatedLog.STALLED_SYNC_NANOS) {
      return stalledNanos;
    }
    Syncs latest = syncs;
    return System.nanoTime() - latest.endedAtNanos > SYNC_MEMORY_NANOS
        ? 0
        : Math.min(latest.lastNanos, latest.previousNanos);
  }

  @Override
  public boolean init(LogStorageOptions options) {
    for (byte[] bytes : entries.values()) {
      LogEntry entry = CODEC.decoder().decode(bytes);
      if (entry.getType() == EnumOutter.EntryType.ENTRY_TYPE_CONFIGURATION) {
        options
            .getConfigurationManager()
            .add(
                new ConfigurationEntry(
                    entry.getId(), new Configuration(entry.getPeers()), new Configuration()));
      }
    }
    return true;
  }

  @Override
  public void shutdown() {
    attempt(files::close);
  }

  @Override
  public long getFirstLogIndex() {
    return entries.isEmpty() ? 1 : entries.firstKey();
  }

  @Override
  public long getLastLogIndex() {
    return entries.isEmpty() ? 0 : entries.lastKey();
  }

  @Override
  public @Nullable LogEntry getEntry(long index) {
    byte[] bytes = entries.get(index);
    return bytes == null ? null : CODEC.decoder().decode(bytes);
  }

  @Deprecated
  @Override
  public long getTerm(long index) {
    LogEntry entry = getEntry(index);
    return entry == null ? 0 : entry.getId().getTerm();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> batch) {
    if (batch.isEmpty()) {
      return 0;
    }
    long firstIndex = batch.getFirst().getId().getIndex();
    List<byte[]> encoded = batch.stream().map(CODEC.encoder()::encode).toList();
    long startNanos = System.nanoTime();
    if (!attempt(() -> files.append(firstIndex, encoded))) {
      return 0;
    }
    long endNanos = System.nanoTime();
    syncs = new Syncs(endNanos - startNanos, syncs.lastNanos, endNanos);
    for (int i = 0; i < encoded.size(); i++) {
      entries.put(firstIndex + i, encoded.get(i));
    }
    return encoded.size();
  }

  @Override
  public boolean truncatePrefix(long firstIndexKept) {
    entries.headMap(firstIndexKept).clear();
    return attempt(() -> files.dropBefore(firstIndexKept));
  }

  @Override
  public boolean truncateSuffix(long lastIndexKept) {
    entries.tailMap(lastIndexKept, false).clear();
    return attempt(() -> files.dropAfter(lastIndexKept));
  }

  @Override
  public boolean reset(long nextLogIndex) {
    return truncateSuffix(0);
  }

  private synchronized boolean attempt(Write write) {
    writingSinceNanos = System.nanoTime();
    try {
      write.run();
      return true;
    } catch (IOException e) {
      LOG.error("Cannot write the directory's log", e);
      return false;
    } finally {
      writingSinceNanos = null;
    }
  }
}
