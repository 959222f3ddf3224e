package keystone.verify.fault;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A second bucket, and a follower that copies a cluster's history into it. Any thread may call. */
public final class SecondRegion implements Closeable {
  private final Commands ofCluster;
  private final Path folder;
  private final String address;
  private final List<Process> processes = new ArrayList<>();
  private final Thread onExit = new Thread(this::stop);

  /** Starts nothing yet. */
  public SecondRegion(Commands ofCluster, Path folder) throws IOException {
    this.ofCluster = ofCluster;
    this.folder = folder;
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = "127.0.0.1:" + free.getLocalPort();
    }
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  String endpoint() {
    return "http://" + address;
  }

  /** Whether {@link #revive} has been called. */
  public synchronized boolean hasBegun() {
    return !processes.isEmpty();
  }

  /** Starts what is not running. A follower ends if a fault meets it as it starts. */
  public synchronized void revive() throws IOException {
    Files.createDirectories(folder);
    if (processes.isEmpty()) {
      processes.add(
          ofCluster.start(
              folder.resolve("blob.log"),
              List.of("blob", "--dir=" + folder.resolve("bucket"), "--listen=" + address)));
    }
    if (processes.size() == 2 && !processes.getLast().isAlive()) {
      processes.removeLast();
    }
    if (processes.size() == 1) {
      processes.add(
          ofCluster.start(
              folder.resolve("follower.log"),
              ofCluster.aimed("follow", "--to-endpoint=" + endpoint())));
    }
  }

  /** As in a crash, wherever it happens to be. */
  synchronized void killFollower() throws InterruptedException {
    if (processes.size() == 2) {
      processes.removeLast().destroyForcibly().waitFor();
    }
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(onExit);
    stop();
  }

  private synchronized void stop() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }
}
