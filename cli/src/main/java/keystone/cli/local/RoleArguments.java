package keystone.cli.local;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The command line of one member of a local cluster. */
record RoleArguments(Layout layout, Member member, Path dataFolder) {
  private static final long MIB = 1 << 20;

  List<String> command() {
    List<String> words = new ArrayList<>(List.of(member.role().toString()));
    add(words, "--listen", member.address());
    add(words, "--monitor", member.monitorAddress());
    switch (member.role()) {
      case DIRECTORY -> {
        add(words, "--dir", dataFolder);
        add(words, "--members", layout.directory());
        add(words, "--partitions", layout.partitions());
        add(words, "--expect-nodes", layout.foundingNodes());
      }
      case STORAGE -> {
        add(words, "--dir", dataFolder);
        add(words, "--name", member.name());
        add(words, "--read-listen", member.secondAddress());
        add(words, "--directory", layout.directory());
        add(words, "--blob-endpoint", String.join(",", layout.blobEndpoints()));
        add(words, "--memory", dataMemoryBytes());
        pass(words, Tuning.DISK_CACHE, "--disk-cache");
        pass(words, Tuning.ERASE_WITHIN, "--erase-within");
        pass(words, Tuning.HISTORY, "--history");
        add(words, "--threads", threads(Tuning.STORAGE_THREADS, 4));
      }
      case PROXY -> {
        add(words, "--page", member.secondAddress());
        pass(words, Tuning.ALLOW_ORIGIN, "--allow-origin");
        add(words, "--name", member.name());
        add(words, "--directory", layout.directory());
        add(words, "--threads", threads(Tuning.PROXY_THREADS, 2));
      }
      case BLOB -> {
        add(words, "--dir", dataFolder);
        pass(words, Tuning.BLOB_LATENCY, "--latency");
        pass(words, Tuning.BLOB_BANDWIDTH, "--bandwidth");
        pass(words, Tuning.BLOB_ERROR_RATE, "--error-rate");
      }
    }
    return words;
  }

  /** The JVM's default, a quarter of the machine for each process, would overcommit it. */
  String heapOption() {
    return "-Xmx" + shares().heapBytes(member.role(), dataMemoryBytes()) / MIB + "m";
  }

  private long dataMemoryBytes() {
    String chosen = layout.tuning().get(Tuning.MEMORY);
    return chosen != null ? Long.parseLong(chosen) : shares().defaultDataBytes();
  }

  private MemoryShares shares() {
    return new MemoryShares(
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        layout.withRole(Role.STORAGE).size(),
        layout.withRole(Role.PROXY).size());
  }

  /** A role's own default is for a machine that it has to itself. */
  private String threads(String savedAs, int coresPerThread) {
    int share = Math.max(1, Runtime.getRuntime().availableProcessors() / coresPerThread);
    return layout.tuning().getOrDefault(savedAs, String.valueOf(share));
  }

  private void pass(List<String> words, String savedAs, String flag) {
    String value = layout.tuning().get(savedAs);
    if (value != null && !value.isEmpty()) {
      add(words, flag, value);
    }
  }

  private static void add(List<String> words, String flag, Object value) {
    words.add(flag + "=" + value);
  }
}
