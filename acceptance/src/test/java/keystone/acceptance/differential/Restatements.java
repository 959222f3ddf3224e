package keystone.acceptance.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Equivalent forms of the few generated statements that Neo4j is known to get wrong. */
final class Restatements {
  private record Entry(long seed, String part, String replacement) {}

  private final List<Entry> entries;
  private final Set<Entry> met = ConcurrentHashMap.newKeySet();

  Restatements() throws IOException {
    try (InputStream in =
        Objects.requireNonNull(Restatements.class.getResourceAsStream("restatements.tsv"))) {
      entries =
          new String(in.readAllBytes(), UTF_8)
              .lines()
              .filter(line -> !line.isEmpty() && !line.startsWith("#"))
              .map(line -> line.split("\t", 3))
              .map(cells -> new Entry(Long.parseLong(cells[0]), cells[1], cells[2]))
              .toList();
    }
  }

  /** The statement itself, if it has no entry. */
  String of(long seed, String statement) {
    for (Entry entry : entries) {
      if (entry.seed == seed && statement.contains(entry.part)) {
        met.add(entry);
        return statement.replace(entry.part, entry.replacement.replace("#", entry.part));
      }
    }
    return statement;
  }

  /** The entries of these seeds that fitted no statement. */
  List<String> staleAmong(long firstSeed, int seeds) {
    return entries.stream()
        .filter(entry -> entry.seed >= firstSeed && entry.seed < firstSeed + seeds)
        .filter(entry -> !met.contains(entry))
        .map(Entry::toString)
        .toList();
  }
}
