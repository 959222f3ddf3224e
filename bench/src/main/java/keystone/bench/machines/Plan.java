package keystone.bench.machines;

import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.bench.host.Programs;
import picocli.CommandLine.Option;

/** The hosts and the shape of a cluster. Every machine gets the same, best from a file of flags. */
final class Plan {
  private static final int ZONES = 3;
  private static final Pattern RANGE = Pattern.compile("(.*)\\[(\\d{1,5})-(\\d{1,5})\\](.*)");

  @Option(
      names = "--storage",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description = "The storage nodes, which go into three zones in turn. s[1-96] is a range.")
  private List<String> storage = List.of();

  @Option(names = "--directory", required = true, split = ",", paramLabel = "HOST")
  private List<String> directory = List.of();

  @Option(names = "--proxy", required = true, split = ",", paramLabel = "HOST")
  private List<String> proxy = List.of();

  @Option(names = "--blob", required = true, split = ",", paramLabel = "HOST")
  private List<String> blob = List.of();

  @Option(
      names = "--load",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description = "The load generators.")
  private List<String> load = List.of();

  @Option(names = "--size", description = "Millions of accounts (default: ${DEFAULT-VALUE}).")
  private double size = 320;

  @Option(names = "--hub", description = "Transfers to one supernode (default: none).")
  private long hub;

  @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Option(names = "--partitions", description = "Default: 16 for each storage node.")
  private int partitions;

  @Option(names = "--memory", description = "Each node's (default: ${DEFAULT-VALUE}).")
  private String memory = "290m";

  @Option(names = "--disk-cache", description = "Each node's (default: ${DEFAULT-VALUE}).")
  private String diskCache = "3g";

  @Option(names = "--storage-heap", description = "Default: ${DEFAULT-VALUE}.")
  private String storageHeap = "2g";

  @Option(names = "--proxy-heap", description = "Default: ${DEFAULT-VALUE}.")
  private String proxyHeap = "4g";

  @Option(names = "--load-heap", description = "A generator's (default: ${DEFAULT-VALUE}).")
  private String loadHeap = "10g";

  @Option(
      names = "--first-port",
      description = "Twelve are used from here on (default: ${DEFAULT-VALUE}).")
  private int firstPort = 7600;

  @Option(
      names = "--keystone",
      paramLabel = "FILE",
      description = "The keystone command of the servers to measure (default: this one).")
  Path launcher = Programs.launcher();

  List<String> hosts(Role role) {
    List<String> given =
        switch (role) {
          case BLOB -> blob;
          case DIRECTORY -> directory;
          case STORAGE -> storage;
          case PROXY -> proxy;
          case LOAD -> load;
        };
    return given.stream().flatMap(Plan::expand).distinct().toList();
  }

  /** The names that a text stands for, which are several if it holds a range such as [08-12]. */
  static Stream<String> expand(String text) {
    Matcher range = RANGE.matcher(text);
    if (!range.matches()) {
      return Stream.of(text);
    }
    int first = Integer.parseInt(range.group(2));
    int last = Integer.parseInt(range.group(3));
    if (last < first) {
      throw new IllegalArgumentException("the range in " + text + " is empty");
    }
    String digits = "%0" + range.group(2).length() + "d";
    return IntStream.rangeClosed(first, last)
        .mapToObj(number -> range.group(1) + digits.formatted(number) + range.group(4));
  }

  String address(String host, Port port) {
    return host + ":" + (firstPort + port.ordinal());
  }

  String addresses(Role role, Port port) {
    return hosts(role).stream().map(host -> address(host, port)).collect(joining(","));
  }

  String directoryFlag() {
    return "--directory=" + addresses(Role.DIRECTORY, Port.DIRECTORY);
  }

  String blobFlag() {
    return "--blob-endpoint=http://" + addresses(Role.BLOB, Port.BLOBS).replace(",", ",http://");
  }

  List<String> graphFlags() {
    return List.of("--size=" + size, "--hub=" + hub, "--seed=" + seed);
  }

  /** The words that start a server, which keeps its files in the folder. */
  List<String> serverWords(Role role, String host, Path folder) {
    int nodes = hosts(Role.STORAGE).size();
    Stream<String> own =
        switch (role) {
          case BLOB -> Stream.of("--dir=" + folder, "--listen=" + address(host, Port.BLOBS));
          case DIRECTORY ->
              Stream.of(
                  "--dir=" + folder,
                  "--listen=" + address(host, Port.DIRECTORY),
                  "--members=" + addresses(Role.DIRECTORY, Port.DIRECTORY),
                  "--partitions=" + (partitions > 0 ? partitions : 16 * nodes),
                  "--expect-nodes=" + nodes);
          case STORAGE ->
              Stream.of(
                  "--dir=" + folder,
                  "--name=storage-" + hosts(role).indexOf(host),
                  "--zone=zone-" + hosts(role).indexOf(host) % ZONES,
                  "--listen=" + address(host, Port.WRITES),
                  "--read-listen=" + address(host, Port.READS),
                  directoryFlag(),
                  blobFlag(),
                  "--memory=" + memory,
                  "--disk-cache=" + diskCache);
          case PROXY -> Stream.of("--listen=" + address(host, Port.BOLT), directoryFlag());
          case LOAD -> throw new IllegalArgumentException("a load generator is no server");
        };
    String monitor = "--monitor=" + address(host, Port.monitorOf(role));
    return Stream.concat(Stream.of(role.label(), "--insecure", monitor), own).toList();
  }

  String heap(Role role) {
    return switch (role) {
      case BLOB, DIRECTORY -> "1g";
      case STORAGE -> storageHeap;
      case PROXY -> proxyHeap;
      case LOAD -> loadHeap;
    };
  }
}
