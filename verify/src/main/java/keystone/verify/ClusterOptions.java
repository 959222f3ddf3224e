package keystone.verify;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The shape of the local cluster that a run starts. */
public final class ClusterOptions {
  @Option(names = "--port", description = "The first proxy's port. Default: a free one.")
  int port;

  @Option(names = "--storage", paramLabel = "N", description = "Storage nodes. Default: 4.")
  int storage = 4;

  @Option(names = "--partitions", paramLabel = "N", description = "Default: 32.")
  int partitions = 32;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description = "Each storage node's. Default: 8m, which forces flushes and merges.")
  String memory = "8m";

  // Checks reads that wait for a failing blob store. It is off because the cluster then serves
  // fewer requests for the other checks. Turn it on after a change to tiers or caches, and before a
  // release. What it adds was not measured. See journal/verification.md.
  @Option(
      names = "--cold",
      description = "Use no disk cache, and a slow blob service that fails 2%% of requests.")
  boolean cold;

  /** Returns the options for {@code keystone up}. */
  List<String> forUp() throws IOException {
    List<String> options = new ArrayList<>();
    options.add("--port=" + (port == 0 ? freePort() : port));
    options.addAll(List.of("--storage=" + storage, "--partitions=" + partitions));
    options.addAll(List.of("--memory=" + memory, "--proxies=2"));
    options.addAll(List.of("--proxy-threads=2", "--storage-threads=2"));
    if (cold) {
      options.addAll(
          List.of("--disk-cache=0", "--blob-latency=5ms,40ms", "--blob-error-rate=0.02"));
    }
    return options;
  }

  /** Returns the options for a small cluster that can take a backup of this one. */
  public List<String> forCopy() throws IOException {
    return List.of(
        "--port=" + freePort(),
        "--partitions=" + partitions,
        "--memory=128m",
        "--proxy-threads=1",
        "--storage-threads=1");
  }

  private static int freePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
