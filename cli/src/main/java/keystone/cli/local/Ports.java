package keystone.cli.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;

/**
 * Finds loopback ports for the cluster in a folder.
 *
 * <p>A port that is free now may belong to another cluster whose process is down. So each is
 * claimed by a link, in the temporary folder, to its cluster's folder. The claim ends when that is
 * deleted.
 */
record Ports(Path owner) {
  /** A process that was killed a moment ago may not have let go of its ports yet. */
  static final Duration RELEASE_LIMIT = Duration.ofSeconds(3);

  // Below the ranges that outgoing connections commonly draw from, so none is taken during a
  // restart.
  private static final int FIRST = 12_000;
  private static final int LAST = 16_000;
  private static final Path CLAIMS =
      Path.of(
          System.getProperty("java.io.tmpdir"),
          "keystone-ports-" + System.getProperty("user.name"));

  static boolean isFree(int port) {
    try (ServerSocket probe = new ServerSocket()) {
      probe.setReuseAddress(true);
      probe.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  List<Integer> pick(int count, IntPredicate reserved) {
    List<Integer> ports =
        ThreadLocalRandom.current()
            .ints(LAST - FIRST, FIRST, LAST)
            .distinct()
            .filter(port -> !reserved.test(port) && isFree(port) && claim(port))
            .limit(count)
            .boxed()
            .toList();
    if (ports.size() < count) {
      throw new IllegalArgumentException("no port is free between " + FIRST + " and " + LAST);
    }
    return ports;
  }

  boolean claim(int port) {
    Path link = CLAIMS.resolve(String.valueOf(port));
    try {
      Files.createDirectories(CLAIMS);
      if (Files.isSymbolicLink(link) && Files.notExists(link)) {
        Files.deleteIfExists(link);
      }
      Files.createSymbolicLink(link, owner);
      return true;
    } catch (FileAlreadyExistsException _) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot record a port in " + CLAIMS + ": " + e, e);
    }
  }
}
