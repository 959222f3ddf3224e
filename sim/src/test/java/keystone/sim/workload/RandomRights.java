package keystone.sim.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Random rights for {@link LimitedUserTest}'s user, and a model of them that shares no code with
 * the server.
 */
final class RandomRights {
  static final List<String> LABELS = List.of("Account", "Device", "Person");
  static final List<String> TYPES = List.of("PAID", "USED");
  private static final List<String> ALL_LABELS = List.of("Account", "Device", "Person", "Flagged");
  private static final List<String> PROPERTIES =
      List.of("id", "v", "v", "mail", "w", "w", "note", "place");
  private static final Map<String, List<String>> PARTS =
      Map.of(
          "MATCH", List.of("TRAVERSE", "READ"),
          "MERGE", List.of("TRAVERSE", "READ", "CREATE", "SET PROPERTY"),
          "WRITE", List.of("CREATE", "SET PROPERTY", "DELETE", "SET LABEL", "REMOVE LABEL"),
          "ALL",
              List.of(
                  "TRAVERSE",
                  "READ",
                  "CREATE",
                  "SET PROPERTY",
                  "DELETE",
                  "SET LABEL",
                  "REMOVE LABEL"));

  /** An unlabelled vertex has the name "". A star is every property. */
  private record Rule(boolean denies, String action, List<String> names, List<String> properties) {}

  final List<String> commands = new ArrayList<>(List.of("CREATE ROLE one", "CREATE ROLE two"));
  private final List<Rule> rules = new ArrayList<>();
  private final @Nullable List<String> labels;
  private final @Nullable List<String> types;

  /**
   * A writer with these limits. Null is none, which permits more than a list of all that there are.
   */
  RandomRights(@Nullable List<String> labels, @Nullable List<String> types) {
    this.labels = labels;
    this.types = types;
    commands.add(
        "CALL keystone.setUser('ana', {password: 'ana-secret', role: 'write', labels: %s, types: %s})"
            .formatted(quoted(labels), quoted(types)));
    commands.add("GRANT ROLE one, two TO ana");
  }

  static RandomRights limits(Random random) {
    List<String> labels = random.nextInt(6) == 0 ? null : someOf(LABELS, random);
    return new RandomRights(
        labels, labels != null && random.nextInt(4) == 0 ? null : someOf(TYPES, random));
  }

  static RandomRights privileges(Random random) {
    RandomRights rights =
        random.nextInt(5) == 0 ? limits(random) : new RandomRights(List.of(), List.of());
    for (String kind : List.of("NODES", "NODES", "RELATIONSHIPS")) {
      rights.add(false, "MATCH", kind, random);
    }
    List<String> kinds = List.of("NODES", "RELATIONSHIPS", "ELEMENTS");
    for (String action :
        List.of(
            "TRAVERSE",
            "READ",
            "READ",
            "MATCH",
            "MERGE",
            "CREATE",
            "SET PROPERTY",
            "DELETE",
            "SET LABEL",
            "REMOVE LABEL")) {
      String kind = action.endsWith("LABEL") ? "NODES" : someOf(kinds, random).getFirst();
      if (random.nextBoolean()) {
        rights.add(false, action, kind, random);
      }
      if (random.nextInt(3) == 0 && !action.equals("MERGE")) {
        rights.add(true, action, kind, random);
      }
    }
    if (random.nextBoolean()) {
      rights.add(false, random.nextInt(3) == 0 ? "ALL" : "WRITE", "", random);
    }
    return rights;
  }

  boolean hasPrivileges() {
    return !rules.isEmpty();
  }

  /** Takes a vertex's labels, the identifying one first, or an edge's type. */
  boolean allows(String action, List<String> names, @Nullable String property) {
    List<String> limits = TYPES.contains(names.getFirst()) ? types : labels;
    return allows(action, names, property, limits == null || limits.contains(names.getFirst()));
  }

  /** For creating, setting or removing one label of a vertex. */
  boolean allowsLabel(String action, String identifying, String label) {
    return allows(
        action,
        List.of(label),
        null,
        labels == null || labels.containsAll(List.of(identifying, label)));
  }

  boolean sees(List<String> names) {
    return allows("TRAVERSE", names, null);
  }

  /** A key shows on all vertices of its label, or on none. */
  boolean readsKey(String label) {
    return Stream.of(List.of(label), List.of(label, "Flagged"))
        .allMatch(names -> !sees(names) || allows("READ", names, "id"));
  }

  private boolean allows(
      String action, List<String> names, @Nullable String property, boolean byOwnRole) {
    List<Rule> met =
        rules.stream()
            .filter(rule -> rule.action.equals(action) && !Collections.disjoint(rule.names, names))
            .filter(rule ->
                property == null
                    || rule.properties.contains("*")
                    || rule.properties.contains(property))
            .toList();
    return (byOwnRole || !met.isEmpty()) && met.stream().noneMatch(Rule::denies);
  }

  private void add(boolean denies, String action, String kind, Random random) {
    List<String> all = new ArrayList<>(kind.equals("RELATIONSHIPS") ? List.of() : ALL_LABELS);
    all.addAll(kind.equals("NODES") ? List.of() : TYPES);
    boolean everyProperty = kind.isEmpty() || random.nextInt(denies ? 6 : 2) == 0;
    boolean hides =
        denies && (action.equals("TRAVERSE") || (action.equals("MATCH") && everyProperty));
    boolean everyName = kind.isEmpty() || (!hides && random.nextInt(3) == 0);
    List<String> names =
        everyName ? all : hides ? someOf(all, random).subList(0, 1) : someOf(all, random);
    List<String> properties = everyProperty ? List.of("*") : someOf(PROPERTIES, random);
    String named = everyName ? "*" : String.join(", ", names);
    String privilege =
        switch (action) {
          case "ALL", "WRITE" -> action + " ON GRAPH *";
          case "SET LABEL", "REMOVE LABEL" -> "%s %s ON GRAPH *".formatted(action, named);
          case "TRAVERSE", "CREATE", "DELETE" ->
              "%s ON GRAPH * %s %s".formatted(action, kind, named);
          default ->
              "%s {%s} ON GRAPH * %s %s"
                  .formatted(action, String.join(", ", properties), kind, named);
        };
    commands.add(
        (denies ? "DENY " : "GRANT ") + privilege + (random.nextBoolean() ? " TO one" : " TO two"));
    if (everyName && !kind.equals("RELATIONSHIPS")) {
      names.add("");
    }
    for (String part : PARTS.getOrDefault(action, List.of(action))) {
      if (!denies || hides || !part.equals("TRAVERSE")) {
        rules.add(new Rule(denies, part, names, properties));
      }
    }
  }

  private static List<String> someOf(List<String> names, Random random) {
    List<String> shuffled = new ArrayList<>(names);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, 1 + random.nextInt(2));
  }

  private static String quoted(@Nullable List<String> names) {
    return names == null
        ? "null"
        : names.stream().map(name -> "'" + name + "'").toList().toString();
  }

  @Override
  public String toString() {
    return String.join("; ", commands.subList(2, commands.size()));
  }
}
