package keystone.verify.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLConnection;
import java.nio.file.Path;
import java.util.List;

/** One answer of {@code keystone status --json}. */
record Status(JsonNode json) {
  /** A process of the cluster. Its pid is 0 if it is not running. */
  record Member(
      String name,
      String role,
      long pid,
      boolean leader,
      String address,
      String monitor,
      Path dataDir) {
    /** Returns how far a directory member has applied the log, or -1 if it does not say. */
    long appliedVersion(HttpPorts ports) {
      String series = "keystone_directory_version ";
      try {
        URLConnection connection = ports.open(monitor, "/metrics");
        connection.setReadTimeout(10_000);
        try (InputStream metrics = connection.getInputStream()) {
          return new String(metrics.readAllBytes(), UTF_8)
              .lines()
              .filter(line -> line.startsWith(series))
              .mapToLong(line -> (long) Double.parseDouble(line.substring(series.length())))
              .findFirst()
              .orElse(-1);
        }
      } catch (IOException _) {
        return -1;
      }
    }
  }

  List<Member> members() {
    return json.path("processes").valueStream().map(Status::member).toList();
  }

  List<Member> members(String role) {
    return members().stream().filter(member -> member.role().equals(role)).toList();
  }

  Member named(String name) {
    return members().stream().filter(member -> member.name().equals(name)).findAny().orElseThrow();
  }

  /** Tells whether every process runs, and every partition serves with all its copies. */
  boolean whole() {
    return json.path("serving").asBoolean()
        && json.at("/cluster/underReplicated").asInt(-1) == 0
        && members().stream().allMatch(member -> member.pid() != 0);
  }

  long formatLevel() {
    return json.at("/cluster/formatLevel/active").asLong();
  }

  long figure(String name) {
    return json.path("cluster").path(name).asLong();
  }

  /** Sums a count of work that the storage nodes have done since each last started. */
  long work(String name) {
    return json.at("/cluster/nodes")
        .valueStream()
        .mapToLong(node -> node.at("/detail/work").path(name).asLong())
        .sum();
  }

  private static Member member(JsonNode process) {
    return new Member(
        process.path("name").asText(),
        process.path("role").asText(),
        process.path("pid").asLong(),
        process.path("leader").asBoolean(),
        process.path("address").asText(),
        process.path("monitor").asText(),
        Path.of(process.path("dataDir").asText()));
  }
}
