package keystone.runtime;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** A {@link Disk} in a real folder. */
public final class FileDisk implements Disk {
  private static final int MAX_DIRECT_ALIGNMENT = AlignedFile.ALIGNMENT;

  private final Path folder;
  private final Set<OpenOption> options = new HashSet<>(Set.of(READ, WRITE));
  private boolean direct;

  /** Creates the folder if need be. */
  public FileDisk(Path folder) throws IOException {
    this.folder = folder.toAbsolutePath();
    createDurably(this.folder);
  }

  /**
   * A disk that bypasses the page cache where the file system can. Every read and write must then
   * be of whole, aligned 4 KiB pages.
   */
  public static FileDisk direct(Path folder) throws IOException {
    FileDisk disk = new FileDisk(folder);
    Path probe = folder.resolve("direct-probe");
    try {
      // The option is in an optional module, which a trimmed runtime may lack.
      OpenOption direct =
          (OpenOption)
              Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
      FileChannel.open(probe, CREATE, WRITE, direct).close();
      if (Files.getFileStore(folder).getBlockSize() <= MAX_DIRECT_ALIGNMENT) {
        disk.options.add(direct);
        disk.direct = true;
      }
    } catch (IOException | ReflectiveOperationException | UnsupportedOperationException e) {
      LoggerFactory.getLogger(FileDisk.class)
          .warn("Files in {} will pass through the page cache: {}", folder, e.toString());
    }
    Files.deleteIfExists(probe);
    return disk;
  }

  /**
   * The calling thread's aligned buffer, of up to 512 KiB, which a direct file uses without a copy.
   * It holds whatever it held before, and any other access to such a file overwrites it.
   */
  public static ByteBuffer threadBuffer(int sizeBytes) {
    return AlignedFile.threadBuffer(sizeBytes);
  }

  /** Whether the files bypass the page cache. */
  public boolean isDirect() {
    return direct;
  }

  @Override
  public List<String> list() throws IOException {
    try (Stream<Path> paths = Files.list(folder)) {
      return paths
          .filter(Files::isRegularFile)
          .map(path -> path.getFileName().toString())
          .sorted()
          .toList();
    }
  }

  @Override
  public File open(String name) throws IOException {
    Path path = folder.resolve(name);
    if (Files.notExists(path)) {
      FileChannel.open(path, CREATE, WRITE).close();
      forceFolder(folder);
    }
    File file = new OpenFile(FileChannel.open(path, options));
    return direct ? new AlignedFile(file) : file;
  }

  @Override
  public void rename(String from, String to) throws IOException {
    Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE);
    forceFolder(folder);
  }

  @Override
  public void delete(String name) throws IOException {
    if (Files.deleteIfExists(folder.resolve(name))) {
      forceFolder(folder);
    }
  }

  @Override
  public SwapSpace newSwapSpace() {
    return new MappedSwapSpace(folder);
  }

  private static void createDurably(Path folder) throws IOException {
    Path parent = folder.getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      createDurably(parent);
      Files.createDirectories(folder);
      forceFolder(parent);
    }
  }

  private static void forceFolder(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder, READ)) {
      channel.force(true);
    }
  }

  private record OpenFile(FileChannel channel) implements File {
    @Override
    public long size() throws IOException {
      return channel.size();
    }

    @Override
    public int read(long position, ByteBuffer target) throws IOException {
      int total = 0;
      while (target.hasRemaining()) {
        int count = channel.read(target, position + total);
        if (count < 0) {
          break;
        }
        total += count;
      }
      return total;
    }

    @Override
    public void write(long position, ByteBuffer source) throws IOException {
      long at = position;
      while (source.hasRemaining()) {
        at += channel.write(source, at);
      }
    }

    @Override
    public void truncate(long sizeBytes) throws IOException {
      channel.truncate(sizeBytes);
    }

    @Override
    public void force() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
