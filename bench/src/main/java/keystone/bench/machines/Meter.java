package keystone.bench.machines;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import keystone.bench.load.Endpoint;
import keystone.bench.system.HttpPorts;

/** Writes a {@link Sample} of a Linux machine and its servers every few seconds, until killed. */
final class Meter {
  static final String FILE = "samples.jsonl";

  private static final Duration PERIOD = Duration.ofSeconds(3);
  private static final Pattern COUNTER =
      Pattern.compile("^keystone_(\\w+)_total(?:\\{.*\\})? (\\S+)$", Pattern.MULTILINE);

  /** The times whose label is kept. */
  private static final Pattern TIME =
      Pattern.compile(
          "^keystone_(proxy_slow_\\w+_seconds|loop_stall_seconds)_(?:total|sum)\\{\\w+=\"(.+)\"\\} (\\S+)$",
          Pattern.MULTILINE);

  private static final int SENT_PACKETS_COLUMN = 10;

  private final Machine machine;

  /** Only its packets count, since the kernel's totals have those of a tunnel twice. */
  private final String interfaceName;

  Meter(Machine machine) throws IOException {
    this.machine = machine;
    this.interfaceName = machine.networkInterface().getName();
  }

  void run() throws IOException, InterruptedException {
    ObjectMapper json = new ObjectMapper();
    String roles =
        Stream.of(Role.values())
            .filter(role -> !machine.hosts(role).isEmpty())
            .map(Role::label)
            .collect(joining("+"));
    while (true) {
      Sample sample = new Sample(System.currentTimeMillis(), roles, read());
      Files.writeString(
          machine.out.resolve(FILE), json.writeValueAsString(sample) + "\n", CREATE, APPEND);
      Thread.sleep(PERIOD);
    }
  }

  private Map<String, Double> read() throws IOException {
    Map<String, Double> counters = new TreeMap<>();
    // user, nice, system, idle, iowait, irq, softirq, steal
    double[] ticks =
        Stream.of(table("/proc/stat", "cpu ").getFirst())
            .skip(1)
            .limit(8)
            .mapToDouble(Double::parseDouble)
            .toArray();
    double busy = ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6];
    counters.put(Sample.BUSY_TICKS, busy);
    counters.put(Sample.STOLEN_TICKS, ticks[7]);
    counters.put(Sample.ALL_TICKS, busy + ticks[3] + ticks[4] + ticks[7]);
    List<String[]> tcp = table("/proc/net/snmp", "Tcp:");
    int resent = List.of(tcp.getFirst()).indexOf(Sample.RESENT_PACKETS);
    counters.put(Sample.RESENT_PACKETS, Double.parseDouble(tcp.getLast()[resent]));
    String[] device = table("/proc/net/dev", interfaceName + ":").getFirst();
    counters.put(Sample.PACKETS, Double.parseDouble(device[SENT_PACKETS_COLUMN]));
    for (Role role : Role.SERVERS) {
      for (String host : machine.hosts(role)) {
        ofServer(role, host)
            .forEach((name, value) -> counters.put(role.label() + " " + name + " " + host, value));
      }
    }
    return counters;
  }

  private Map<String, Double> ofServer(Role role, String host) throws IOException {
    Map<String, Double> counters = new TreeMap<>();
    machine
        .running(Machine.name(role, host))
        .flatMap(process -> process.info().totalCpuDuration())
        .ifPresent(used -> counters.put(Sample.CPU_SECONDS, used.toNanos() / 1e9));
    counters.putAll(
        countersIn(metrics(Endpoint.address(machine.plan.address(host, Port.monitorOf(role))))));
    return counters;
  }

  /** Each by its name, with all labels added up, and a time as {@code NAME:LABEL} too. */
  static Map<String, Double> countersIn(String metrics) {
    Map<String, Double> counters = new TreeMap<>();
    COUNTER
        .matcher(metrics)
        .results()
        .filter(line -> !line.group(1).startsWith("team_"))
        .forEach(line -> counters.merge(line.group(1), Double.valueOf(line.group(2)), Double::sum));
    TIME.matcher(metrics)
        .results()
        .forEach(line ->
            counters.put(line.group(1) + ":" + line.group(2), Double.valueOf(line.group(3))));
    return counters;
  }

  /** Nothing, if the server is down. */
  private static String metrics(InetSocketAddress monitor) {
    try {
      return new String(HttpPorts.call("GET", monitor, "/metrics"), UTF_8);
    } catch (IOException _) {
      return "";
    }
  }

  private static List<String[]> table(String file, String rowStart) throws IOException {
    return Files.readAllLines(Path.of(file)).stream()
        .map(String::strip)
        .filter(line -> line.startsWith(rowStart))
        .map(line -> line.split(" +"))
        .toList();
  }
}
