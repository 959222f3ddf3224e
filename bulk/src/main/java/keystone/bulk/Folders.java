package keystone.bulk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Says which paths a command may fill. */
public final class Folders {
  private Folders() {}

  /** Whether it does not exist, or is a folder with no more in it than a new file system has. */
  public static boolean isUnused(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return !Files.exists(path);
    }
    try (Stream<Path> files = Files.list(path)) {
      return files.allMatch(file -> file.endsWith("lost+found") && Files.isDirectory(file));
    }
  }
}
