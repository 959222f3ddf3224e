package keystone.bulk.backup;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import keystone.bulk.BulkException;
import keystone.bulk.Folders;
import keystone.runtime.Checked;
import keystone.runtime.FileDisk;

/**
 * A series of backups: a {@link BackupFile} for each, named {@code <number>-<time>.backup}, and in
 * {@code keystone-objects} one file for each object. Objects never change, so backups share their
 * copies. A backup's file that the operator has renamed or copied is still a backup.
 */
record BackupFolder(Path root) {
  private static final String COPIES = "keystone-objects";
  private static final int NUMBER_DIGITS = 6;
  private static final Pattern NAME =
      Pattern.compile("[0-9]{6}-[0-9]{4}-[0-9]{2}-[0-9]{2}T[0-9]{6}Z\\.backup");
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

  /** Opens a series, or starts one in a folder that is new or empty. */
  static BackupFolder forWriting(Path root) throws IOException {
    Path copies = root.resolve(COPIES);
    if (!Files.isDirectory(copies)) {
      if (!Folders.isUnused(root)) {
        throw new BulkException(root + " is neither a folder of backups nor an empty one.");
      }
      var _ = new FileDisk(copies);
      // It will hold the whole graph, and the users' password hashes.
      if (Files.getFileStore(root).supportsFileAttributeView("posix")) {
        Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwx------"));
      }
    }
    return new BackupFolder(root);
  }

  static BackupFolder holding(Path backup) {
    return new BackupFolder(backup.toAbsolutePath().resolveSibling(""));
  }

  /** Those that the operator has named, and then the numbered ones, oldest first. */
  List<Path> backups() throws IOException {
    List<Path> found = new ArrayList<>();
    for (Path file : list(root)) {
      if (Files.isRegularFile(file) && isBackup(file)) {
        found.add(file);
      }
    }
    found.sort(Comparator.comparing(BackupFolder::isNumbered));
    return found;
  }

  static boolean isNumbered(Path backup) {
    return NAME.matcher(backup.getFileName().toString()).matches();
  }

  /** Never opens the lock's empty file, since closing it would end the lock. */
  private static boolean isBackup(Path file) throws IOException {
    String name = file.getFileName().toString();
    // macOS keeps a file's attributes beside it, under its name with this prefix.
    return (name.endsWith(".backup") && !name.startsWith("._"))
        || (!name.endsWith(".backup" + Checked.UNFINISHED)
            && Files.size(file) > 0
            && Files.isReadable(file)
            && Checked.looksLikeOneFrame(file));
  }

  Path fileOf(String object) {
    return root.resolve(COPIES).resolve(object.replace('/', '+'));
  }

  /** Makes a backup exist, once the contents of its copies are durable. Returns its file. */
  Path add(BackupFile backup) throws IOException {
    try (FileChannel copies = FileChannel.open(root.resolve(COPIES), READ)) {
      copies.force(true);
    }
    List<Path> earlier = backups().stream().filter(BackupFolder::isNumbered).toList();
    int last =
        earlier.isEmpty()
            ? 0
            : Integer.parseInt(earlier.getLast().getFileName().toString(), 0, NUMBER_DIGITS, 10);
    String name =
        String.format(Locale.ROOT, "%06d-%s.backup", last + 1, TIME.format(backup.taken()));
    backup.write(new FileDisk(root), name);
    return root.resolve(name);
  }

  /** Durably, so that no backup comes back after its copies have gone. */
  void remove(Path backup) throws IOException {
    new FileDisk(root).delete(backup.getFileName().toString());
  }

  void removeCopiesExcept(Predicate<String> isNeeded) throws IOException {
    for (Path file : list(root.resolve(COPIES))) {
      if (!isNeeded.test(file.getFileName().toString().replace('+', '/'))) {
        Files.delete(file);
      }
    }
  }

  private static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.sorted().toList();
    }
  }
}
