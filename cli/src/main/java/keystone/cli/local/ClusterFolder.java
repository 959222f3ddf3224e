package keystone.cli.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import keystone.cli.CommandFailure;
import keystone.runtime.FileDisk;
import keystone.wire.netty.Security;

/**
 * The folder of a local cluster: {@code cluster.json}, a data folder for each process, and their
 * logs and process ids under {@code logs} and {@code run}.
 */
record ClusterFolder(Path root) {
  static final ObjectMapper JSON = new ObjectMapper().enable(SerializationFeature.INDENT_OUTPUT);

  private static final String SETTINGS = "cluster.json";

  ClusterFolder {
    root = root.toAbsolutePath().normalize();
  }

  boolean holdsCluster() {
    return Files.exists(root.resolve(SETTINGS));
  }

  Layout load() throws IOException {
    if (!holdsCluster()) {
      throw new CommandFailure("there is no cluster in " + root + "; 'keystone up' makes one");
    }
    Path file = root.resolve(SETTINGS);
    try {
      int format = JSON.readTree(file.toFile()).path("format").asInt();
      if (format != Layout.FORMAT) {
        throw new CommandFailure(
            file + " has format " + format + ", and this build reads only " + Layout.FORMAT);
      }
      return JSON.readValue(file.toFile(), Layout.class);
    } catch (JsonProcessingException e) {
      throw new CommandFailure(file + " is damaged: " + e.getOriginalMessage(), e);
    }
  }

  void save(Layout layout) throws IOException {
    String next = SETTINGS + ".next";
    Files.write(
        root.resolve(next), JSON.writeValueAsBytes(layout), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    new FileDisk(root).rename(next, SETTINGS);
  }

  /** Waits for any other command that is starting or stopping this cluster. Close it to let go. */
  FileChannel lock() throws IOException {
    Files.createDirectories(root.resolve("run"));
    FileChannel channel = FileChannel.open(root.resolve("run/lock"), CREATE, WRITE);
    channel.lock();
    return channel;
  }

  /** The certificates that all of its processes use, if the folder has any. */
  Optional<Path> certificates() {
    return Optional.of(certificateFolder()).filter(Files::exists);
  }

  Path certificateFolder() {
    return root.resolve("tls");
  }

  /** The address of each proxy's status page. */
  List<String> pages() throws IOException {
    String scheme = certificates().filter(Security::servesClients).isPresent() ? "https" : "http";
    return load().withRole(Role.PROXY).stream()
        .map(proxy -> scheme + "://" + proxy.secondAddress() + "/")
        .toList();
  }

  Path dataFolder(Member member) {
    return root.resolve(member.name());
  }

  Path logFile(Member member) {
    return root.resolve("logs").resolve(member.name() + ".log");
  }

  Path pidFile(Member member) {
    return root.resolve("run").resolve(member.name() + ".pid");
  }
}
