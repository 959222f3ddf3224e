package keystone.node.primary;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import keystone.blob.MemoryBlobStore;
import keystone.model.PropertyMap;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.change.ChangeCodec;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.node.log.LogEntries;
import keystone.node.log.PartitionLog;
import keystone.node.log.RecordKind;
import keystone.node.log.Records;
import keystone.node.replica.Copy;
import keystone.node.replica.Replica;
import keystone.node.replica.Replicas;
import keystone.node.wal.CorruptLogException;
import keystone.node.wal.WalRecovery;
import keystone.node.wal.WriteAheadLog;
import keystone.simkit.SimDisk;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.store.Store;
import keystone.store.StoreSettings;
import keystone.store.manifest.KeptHistory;
import keystone.store.manifest.Manifest;
import keystone.store.memory.MemoryTable;
import keystone.wire.storage.Outcome;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Cuts, truncates, recovers and searches a log of many marks at random, and compares each result
 * with what a pass over the whole history gives.
 */
final class LongLogTest {
  private static final int MAX_PARTS = 3;
  private static final long UNDECIDED = -1;

  private final Simulation simulation = new Simulation(1);
  private final RandomGenerator random = simulation.random();
  private final List<Transaction> all = new ArrayList<>();
  private final List<Transaction> open = new ArrayList<>();
  private final List<Runnable> undoUnreplicated = new ArrayList<>();
  private final SimDisk disk = simulation.newDisk();
  private SimProcess process;
  private WriteAheadLog wal;
  private Replica replica;
  private long clock = 1;

  private static final class Transaction {
    final TransactionId id;
    final long snapshot;
    int parts;
    long version = UNDECIDED;
    boolean outcomeIsLogged;

    Transaction(long number, long snapshot) {
      this.id = new TransactionId(1, number);
      this.snapshot = snapshot;
    }
  }

  @BeforeEach
  void create() throws IOException, CorruptLogException {
    start();
    replica.adopt(replica.newCopy(new PartitionLog()));
  }

  private void start() throws IOException, CorruptLogException {
    process = simulation.newProcess("node");
    LogEntries.Replay saved = new LogEntries.Replay();
    wal = new WriteAheadLog(process, disk, process, 4096, WalRecovery.replay(disk, saved), _ -> {});
    Store store = new Store(new MemoryBlobStore(Runnable::run), StoreSettings.defaults(), process);
    Replicas replicas = new Replicas(new LogEntries(wal), store);
    replicas.restore(saved, () -> {});
    replicas.setCount(1);
    replica = replicas.get(0);
  }

  @Test
  void nothingDependsOnWhereASearchStarts() throws IOException, CorruptLogException {
    for (int step = 1; step <= 40_000; step++) {
      if (open.isEmpty() || random.nextInt(100) < 50 - open.size()) {
        Transaction transaction = new Transaction(all.size(), clock);
        all.add(transaction);
        open.add(transaction);
        prepare(transaction);
      } else {
        // The oldest is passed over for long, as a large transaction would be.
        int first = open.size() > 1 && random.nextInt(100) > 0 ? 1 : 0;
        advance(open.get(random.nextInt(first, open.size())));
      }
      if (random.nextInt(200) == 0) {
        truncate();
        check();
      }
      if (step % 4_000 == 0) {
        flush();
        check();
      } else if (step % 1_500 == 0) {
        merge();
        check();
      } else if (step % 7_000 == 0) {
        restart();
        check();
      }
    }
  }

  /** Only an entry of its own tells the disk that a merge's manifest has taken effect. */
  private void restart() throws IOException, CorruptLogException {
    // A truncation is saved with the append that follows it.
    append(RecordKind.NEW_TERM, new ByteWriter());
    undoUnreplicated.clear();
    Manifest installed = copy().data().manifest();
    long lastIndex = copy().log().lastIndex();
    CompletableFuture<Boolean> durable = new CompletableFuture<>();
    wal.whenDurable(() -> durable.complete(true));
    wal.syncSoon();
    simulation.await(durable, Duration.ofSeconds(1));
    process.kill();

    start();
    assertThat(copy().data().manifest()).isEqualTo(installed);
    assertThat(copy().log().lastIndex()).isEqualTo(lastIndex);
  }

  private void advance(Transaction transaction) {
    if (transaction.version == UNDECIDED && transaction.parts < MAX_PARTS && random.nextBoolean()) {
      prepare(transaction);
      return;
    }
    if (transaction.version == UNDECIDED) {
      transaction.version = random.nextInt(5) == 0 ? Outcome.ABORTED : ++clock;
    }
    ByteWriter body = new ByteWriter();
    transaction.id.write(body);
    body.writeVarLong(transaction.version);
    append(RecordKind.OUTCOME, body);
    transaction.outcomeIsLogged = true;
    open.remove(transaction);
    undoUnreplicated.add(() -> {
      transaction.outcomeIsLogged = false;
      open.add(transaction);
      open.sort(Comparator.comparingLong(each -> each.id.sequence()));
    });
  }

  private void prepare(Transaction transaction) {
    ByteWriter body = new ByteWriter();
    transaction.id.write(body);
    body.writeVarLong(transaction.snapshot);
    VertexId vertex = VertexId.of(1, keyOf(transaction, transaction.parts++));
    ChangeCodec.writeAll(body, List.of(new Change.PutVertex(vertex, PropertyMap.EMPTY)));
    append(RecordKind.PREPARE, body);
    undoUnreplicated.add(new UndoPrepare(transaction));
  }

  private final class UndoPrepare implements Runnable {
    final Transaction transaction;

    UndoPrepare(Transaction transaction) {
      this.transaction = transaction;
    }

    @Override
    public void run() {
      if (--transaction.parts == 0) {
        open.remove(transaction);
      }
    }
  }

  /** It stops at a prepare of a committed transaction, which must have been replicated. */
  private void truncate() {
    long index = copy().log().lastIndex();
    while (!undoUnreplicated.isEmpty()
        && random.nextInt(10) > 0
        && !(undoUnreplicated.getLast() instanceof UndoPrepare last
            && last.transaction.version > 0)) {
      undoUnreplicated.removeLast().run();
      index--;
    }
    replica.truncateAfter(index);
  }

  private void flush() {
    while (!open.isEmpty() && open.getFirst().snapshot <= copy().data().manifest().version()) {
      advance(open.getFirst());
    }
    long version =
        open.stream()
            .mapToLong(each -> each.snapshot)
            .reduce(clock - random.nextInt(300), Math::min);
    long index = logManifest(version);
    byte[] expected = imageOf(copy().log().sealedThrough(index, version, 0));
    replica.install(copy().uninstalled().getLast());
    assertThat(imageOf(copy().log())).isEqualTo(expected);
  }

  /** Two manifests take effect at once. The log's image must name only the second. */
  private void merge() {
    long version = copy().data().manifest().version();
    logManifest(version);
    long index = logManifest(version);
    PartitionLog log = copy().log();
    byte[] expected = imageOf(log.sealedThrough(index, version, 0));
    replica.install(copy().uninstalled().getLast());

    assertThat(copy().log()).as("a long log is not copied").isSameAs(log);
    Copy joined = replica.newCopy(PartitionLog.readImage(new ByteReader(imageOf(log))));
    assertThat(joined.data().manifest().retired()).containsExactly("before " + index);
    assertThat(joined.pending().keySet()).containsExactlyElementsOf(copy().pending().keySet());
    assertThat(imageOf(sealedAgain(joined.log())))
        .isEqualTo(imageOf(sealedAgain(PartitionLog.readImage(new ByteReader(expected)))));
  }

  /** Leaves out the aborted transactions, which a log may or may not keep. */
  private static PartitionLog sealedAgain(PartitionLog log) {
    ByteWriter record = new ByteWriter();
    ByteWriter body = new ByteWriter();
    body.setLevel(Level.NEWEST);
    Records.write(record, 1, RecordKind.MANIFEST, body);
    log.append(record.array(), 0, record.size());
    return log.sealedThrough(log.lastIndex(), Outcome.ABORTED, 0);
  }

  private long logManifest(long version) {
    long index = copy().log().lastIndex() + 1;
    ByteWriter body = new ByteWriter();
    new Manifest(version, List.of(), List.of(), List.of("before " + index), KeptHistory.NONE)
        .write(body);
    append(RecordKind.MANIFEST, body);
    undoUnreplicated.clear();
    copy().noteReplicated(index);
    return index;
  }

  private void check() {
    assertThat(copy().pending().keySet())
        .containsExactlyElementsOf(open.stream().map(each -> each.id).toList());
    copy()
        .pending()
        .forEach((id, pending) -> {
          assertThat(pending.parts()).isEqualTo(all.get((int) id.sequence()).parts);
          assertThat(pending.snapshot()).isEqualTo(all.get((int) id.sequence()).snapshot);
        });
    long above = random.nextLong(copy().data().manifest().version(), clock + 1);
    Commits commits = new Commits(copy());
    List<String> expected = new ArrayList<>();
    for (Transaction each : all.reversed()) {
      if (each.version == UNDECIDED || each.version > above) {
        for (int part = 0; part < each.parts; part++) {
          expected.add(keyOf(each, part) + " " + (each.version == UNDECIDED));
        }
        assertThat(commits.contains(each.id, Math.max(above, each.snapshot)))
            .isEqualTo(each.outcomeIsLogged);
      }
    }
    assertThat(entriesAbove(above)).isEqualTo(expected.stream().sorted().toList());
  }

  private List<String> entriesAbove(long version) {
    MemoryTable memory = copy().data().view().memory();
    MemoryTable kept = new MemoryTable();
    memory.copyAbove(version, MemoryTable.FIRST_OFFSET, memory.end(), kept);
    List<String> entries = new ArrayList<>();
    kept.forEach(entry -> entries.add(entry.key() + " " + entry.isPending()));
    return entries.stream().sorted().toList();
  }

  private void append(RecordKind kind, ByteWriter body) {
    ByteWriter record = new ByteWriter();
    body.setLevel(Level.NEWEST);
    Records.write(record, 1, kind, body);
    replica.append(record.array(), 0, record.size());
  }

  private Copy copy() {
    return replica.heldCopy();
  }

  private static long keyOf(Transaction transaction, int part) {
    return transaction.id.sequence() * MAX_PARTS + part;
  }

  private static byte[] imageOf(PartitionLog log) {
    ByteWriter out = new ByteWriter();
    log.writeImage(out);
    return out.toArray();
  }
}
