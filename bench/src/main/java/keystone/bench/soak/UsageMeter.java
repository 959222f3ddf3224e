package keystone.bench.soak;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keystone.bench.host.Folders;
import keystone.bench.host.Programs;
import keystone.bench.run.CpuMeter;
import keystone.bench.system.BlobService;
import keystone.bench.system.KeystoneCluster;
import keystone.bench.system.ServerProcess;

/** Reads what a local cluster's processes use, from outside them. Needs Linux and a whole JDK. */
final class UsageMeter {
  private static final Pattern RESIDENT_KIB = Pattern.compile("VmRSS:\\s+(\\d+) kB");
  private static final Pattern LIVE_BYTES = Pattern.compile("Total\\s+\\d+\\s+(\\d+)");

  /** Garbage that a collector leaves in place, rather than move what follows it. */
  private static final Pattern FILLER_BYTES = Pattern.compile("(\\d+)\\s+\\S+FillerElement");

  private final List<ServerProcess> processes;
  private final List<Path> folders = new ArrayList<>();
  private final BlobService blobs;
  private CpuMeter cpu;
  private BlobService.Totals lastTotals;
  private long lastNanos;

  UsageMeter(KeystoneCluster cluster) throws IOException {
    // Storage comes first: reads that a stopped proxy or leader holds up would pin versions there.
    processes =
        cluster.processes().stream()
            .sorted(Comparator.comparing(ServerProcess::role).reversed())
            .toList();
    for (ServerProcess process : processes) {
      if (process.role().equals("storage") || process.role().equals("directory")) {
        folders.add(cluster.folderOf(process.name()));
      }
    }
    blobs = new BlobService(cluster.blobService());
    cpu = new CpuMeter(processes);
    lastTotals = blobs.totals();
    lastNanos = System.nanoTime();
  }

  /** Rates are those since the last call. */
  Usage read() throws IOException {
    BlobService.Totals totals = blobs.totals();
    BlobService.Totals traffic = totals.since(lastTotals);
    long nanos = System.nanoTime() - lastNanos;
    double cores = cpu.busyCores(nanos).values().stream().mapToDouble(each -> each).sum();
    cpu = new CpuMeter(processes);
    lastTotals = totals;
    lastNanos += nanos;
    double residentBytes = 0;
    for (ServerProcess process : processes) {
      Path status = Path.of("/proc", "" + process.handle().pid(), "status");
      residentBytes += 1024 * number(RESIDENT_KIB, Files.readString(status), process);
    }
    return new Usage(
        cores,
        residentBytes,
        folders.stream().mapToDouble(Folders::bytes).sum(),
        (double) totals.storedBytes(),
        (double) traffic.putBytes() * 1e9 / (double) nanos,
        (double) traffic.puts() * 1e9 / (double) nanos,
        (double) traffic.gets() * 1e9 / (double) nanos);
  }

  /**
   * What is left in all the heaps after a full collection, which stops each process in turn. Their
   * resident size cannot show a leak, since garbage fills a heap to its limit anyway.
   */
  double liveHeapBytes() throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    double bytes = 0;
    for (ServerProcess process : processes) {
      String classes =
          Programs.run(List.of(jcmd, "" + process.handle().pid(), "GC.class_histogram"));
      Matcher filler = FILLER_BYTES.matcher(classes);
      bytes +=
          number(LIVE_BYTES, classes, process)
              - (filler.find() ? Long.parseLong(filler.group(1)) : 0);
    }
    return bytes;
  }

  private static double number(Pattern pattern, String text, ServerProcess process)
      throws IOException {
    Matcher found = pattern.matcher(text);
    if (!found.find()) {
      throw new IOException("cannot read the memory of " + process.name());
    }
    return Double.parseDouble(found.group(1));
  }
}
