package keystone.bulk.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.BiFunction;
import java.util.zip.CRC32C;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.bulk.Progress;
import keystone.bulk.backup.BackupFile.Copy;
import keystone.bulk.backup.BackupFile.Source;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CommonValue;
import keystone.model.catalog.Index;
import keystone.model.catalog.Tokens;
import keystone.model.io.Level;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.SegmentRef;
import keystone.store.page.MemorySink;
import keystone.store.segment.SegmentWriter;
import keystone.wire.directory.Mark;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a folder of backups keeps, reuses and refuses. */
final class BackupSeriesTest {
  private static final Source CLUSTER = new Source(7, 0);

  @TempDir private Path folder;
  private final MemoryBlobStore bucket = new MemoryBlobStore(Runnable::run);
  private Catalog catalog = Catalog.EMPTY;
  private long version;
  private long office = 1;
  private Source source = CLUSTER;

  private record Stored(SegmentRef ref, byte[] bytes) {
    Stored corrupt() {
      byte[] flipped = bytes.clone();
      flipped[12] ^= 1;
      return new Stored(ref, flipped);
    }
  }

  @Test
  void aCorruptObjectFailsTheBackupAndSparesTheEarlierOne() throws IOException {
    Path first = backUp(segment("a", "first")).file();
    Stored second = segment("b", "second");

    assertThatThrownBy(() -> backUp(second.corrupt())).hasMessageContaining("b is corrupt");
    assertThat(check(folder)).isEqualTo(first);
    assertThat(backUp(second).file()).isEqualTo(check(folder));
    assertThat(backUp(second).copiedBytes()).isZero();
  }

  /** The directory's log is beyond the reach of erasure. */
  @Test
  void anEarlierReleasesCommonTextIsNotRestored() throws IOException {
    Index plain = new Index(1, "wards", false, 0, List.of(0), 100);
    Tokens names = new Tokens(List.of("ward"));
    List<Index> indexes = List.of(plain.withCommon(new CommonValue("Oncology")));
    catalog = Catalog.ofSchema(1, names, names, names, List.of(), List.of(), indexes, List.of());

    Restore restore = new Restore(addUnvetted(segment("a", "first")), Progress.SILENT);

    assertThat(restore.catalog().indexes()).containsExactly(plain);
  }

  @Test
  void aCorruptCopyOfAnEarlierReleaseIsFoundAndThenMended() throws IOException {
    Stored object = segment("a", "first");
    Path old = Files.move(addUnvetted(object.corrupt()), folder.resolve("old.backup"));
    assertThatThrownBy(() -> check(old)).hasMessageContaining("corrupt when it was copied");

    Path later = backUp(object).file();

    assertThat(check(later)).isEqualTo(later);
    assertThat(check(old)).isEqualTo(old);
    assertThat(new BackupFolder(folder).fileOf("a")).hasBinaryContent(object.bytes);
  }

  @Test
  void anotherHistorysCopyOfTheSameNameAndSizeIsNeitherUsedNorReplaced() throws IOException {
    Stored mistake = segment("a", "mistake");
    Stored correct = segment("a", "correct");
    assertThat(correct.bytes).hasSameSizeAs(mistake.bytes);
    Path old = addUnvetted(mistake);

    assertThatThrownBy(() -> backUp(correct)).hasMessageContaining("diverged");
    assertThat(check(old)).isEqualTo(old);
  }

  @ParameterizedTest
  @ValueSource(strings = {"kept.backup", "kept", "000001-1970-01-01T000000Z-1.backup"})
  void aRenamedBackupKeepsItsObjects(String name) throws IOException {
    Files.writeString(folder.resolve(backUp(segment("a", "first")).file() + ".txt"), "A note.");
    Path kept = Files.move(backUp(segment("b", "second")).file(), folder.resolve(name));

    Path latest = backUp(segment("c", "third")).file();

    assertThat(check(kept)).isEqualTo(kept);
    assertThat(check(folder)).isEqualTo(latest);
    assertThat(new BackupFolder(folder).fileOf("a")).doesNotExist();
  }

  @Test
  void theLatestBackupIsStillTheLatestUnderAnotherName() throws IOException {
    addUnvetted(segment("a", "first"));
    Path kept = Files.move(addUnvetted(segment("b", "second")), folder.resolve("kept.backup"));

    assertThat(check(folder)).isEqualTo(kept);
  }

  @Test
  void aDamagedBackupIsNotPassedOverUnderAnotherName() throws IOException {
    addUnvetted(segment("a", "first"));
    Path kept = Files.move(addUnvetted(segment("b", "second")), folder.resolve("kept.backup"));
    byte[] bytes = Files.readAllBytes(kept);
    bytes[bytes.length / 2] ^= 1;
    Files.write(kept, bytes);

    assertThatThrownBy(() -> check(folder)).hasMessageContaining("kept.backup cannot be read");
  }

  @Test
  void aHugeFileOfAnotherProgramIsPassedOver() throws IOException {
    backUp(segment("a", "first"));
    try (RandomAccessFile sparse =
        new RandomAccessFile(folder.resolve("db.backup").toFile(), "rw")) {
      sparse.setLength(3L << 30);
    }

    Path latest = backUp(segment("b", "second")).file();

    assertThat(check(latest)).isEqualTo(latest);
  }

  @Test
  void aNewFileSystemCountsAsEmpty() throws IOException {
    Files.createDirectory(folder.resolve("lost+found"));
    Path other = Files.createDirectory(folder.resolve("photos"));
    assertThatThrownBy(() -> backUp(segment("a", "first")))
        .hasMessageContaining("nor an empty one");
    Files.delete(other);

    assertThat(backUp(segment("b", "second")).file()).isEqualTo(check(folder));
  }

  @Test
  void aSiblingOfTheSameOwnerEpochIsRefusedAndRemovesNothing() throws IOException {
    Path first = backUp(segment("a", "first")).file();
    office = 2;

    assertThatThrownBy(() -> backUp(segment("b", "second"))).hasMessageContaining("another way");
    assertThat(check(folder)).isEqualTo(first);
  }

  @Test
  void aFolderThatACopyAndItsOriginalShareHasNoLatest() throws IOException {
    Path first = backUp(segment("a", "first")).file();
    source = new Source(CLUSTER.clusterId(), 1);
    Path ofCopy = backUp(segment("b", "second")).file();
    assertThatThrownBy(() -> check(folder))
        .hasMessageContainingAll("Name the one to use", first.toString(), ofCopy.toString());
    assertThat(check(ofCopy)).isEqualTo(ofCopy);
    source = CLUSTER;
    backUp(segment("c", "third"));

    assertThatThrownBy(() -> check(folder)).hasMessageContaining("Name the one to use");
  }

  private static Stored segment(String name, String value) {
    MemorySink sink = new MemorySink();
    SegmentWriter writer = new SegmentWriter(sink, Catalog.EMPTY);
    writer.vertex(1, 1, null);
    writer.row();
    writer.put(0, value);
    return new Stored(writer.finish().renamed(_ -> name), sink.slabs().getFirst());
  }

  private PinnedGraph graphOf(Stored object) {
    version++;
    return new PinnedGraph(
        version, 1, catalog, List.of(new Manifest(version, List.of(object.ref))));
  }

  private BackupSummary backUp(Stored object) throws IOException {
    bucket.put(object.ref.name(), ByteBuffer.wrap(object.bytes), Priority.DURABILITY).join();
    Backup.Cluster cluster =
        new Backup.Cluster() {
          @Override
          public int level() {
            return Level.NEWEST;
          }

          @Override
          public BackupFile pinned(BiFunction<PinnedGraph, Mark, BackupFile> work) {
            return work.apply(graphOf(object), new Mark(office, version));
          }

          @Override
          public boolean includes(Mark mark) {
            return mark.office() == office;
          }
        };
    return Backup.run(source, cluster, bucket, folder, 1, Instant.EPOCH, Progress.SILENT);
  }

  /** As format 2 did: it recorded the checksum of whatever arrived. */
  private Path addUnvetted(Stored object) throws IOException {
    BackupFolder series = BackupFolder.forWriting(folder);
    Files.write(series.fileOf(object.ref.name()), object.bytes);
    CRC32C checksum = new CRC32C();
    checksum.update(object.bytes);
    Copy copy = new Copy(object.ref.name(), object.bytes.length, (int) checksum.getValue());
    return series.add(
        new BackupFile(
            Instant.EPOCH, CLUSTER, graphOf(object), List.of(copy), null, Level.FIRST.number()));
  }

  private static Path check(Path path) throws IOException {
    return new Restore(path, Progress.SILENT).check().file();
  }
}
