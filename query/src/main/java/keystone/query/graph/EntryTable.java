package keystone.query.graph;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Predicate;
import keystone.model.PropertyMap;
import keystone.model.Strings;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueCover;
import keystone.model.catalog.UniqueEntries;
import keystone.model.column.VertexColumn;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.model.value.ByteLists;
import keystone.model.value.EdgeValue;
import keystone.model.value.ElementIds;
import org.jspecify.annotations.Nullable;

/** The entries of unique constraints, as one transaction reads and changes them. */
public final class EntryTable {
  private static final int MAX_SHOWN_CHARS = 200;
  private static final ReadSpec OWNERS =
      new ReadSpec.Fetch(
          List.of(),
          new Projection(
              false,
              false,
              new int[] {
                UniqueEntries.OWNER_LABEL, UniqueEntries.OWNER_KEY, UniqueEntries.OWNER_EDGE
              },
              false,
              false));

  /** Starts the transaction's reads. */
  public interface Reader {
    Read open(ReadSpec spec, ReadInput input, Guess guess);
  }

  /**
   * A vertex, or an edge that starts at it.
   *
   * @param edge the edge's id, or null
   */
  public record Owner(VertexId vertex, @Nullable Long edge) {
    public static Owner of(Object element) {
      return element instanceof EdgeValue edge
          ? new Owner(edge.start(), edge.id())
          : new Owner((VertexId) element, null);
    }

    PropertyMap row() {
      return edge == null ? UniqueEntries.rowFor(vertex) : UniqueEntries.rowFor(vertex, edge);
    }

    /** For an error's message. */
    @Override
    public String toString() {
      return edge == null ? "'" + ElementIds.of(vertex) + "'" : edge.toString();
    }
  }

  /** An element, and the entry that its values give it. */
  public record Claim(Unique unique, VertexId entry, Owner owner, List<@Nullable Object> values) {
    /** Its own entry, and those that it rules out because their values are equal. */
    public List<VertexId> equalEntries() {
      return values.stream().anyMatch(ByteLists::isListOrBytes)
          ? UniqueEntries.ofAllEqual(unique, values)
          : List.of(entry);
    }
  }

  /** A claim, and the element that already has its values. */
  public record Duplicate(Claim claim, Owner other) {}

  /** A claim that is about to be made, with the entries that must be free for that. */
  private record Wish(Claim claim, List<VertexId> equalEntries) {
    Wish(Claim claim) {
      this(claim, claim.equalEntries());
    }

    static List<VertexId> entriesOf(List<Wish> wishes) {
      return wishes.stream().flatMap(wish -> wish.equalEntries.stream()).toList();
    }

    @Nullable VertexId obstacle(Predicate<VertexId> isTaken) {
      return equalEntries.stream().filter(isTaken).findFirst().orElse(null);
    }
  }

  private final Reader reader;
  private final WriteSet writes;

  public EntryTable(Reader reader, WriteSet writes) {
    this.reader = reader;
    this.writes = writes;
  }

  /** For the system's own transactions. */
  public EntryTable(Graph graph) {
    this(graph::open, graph.writes());
  }

  /** The claims of an element with this row. */
  public static List<Claim> claimsOf(Owner owner, PropertyMap row, List<UniqueCover> covers) {
    VertexId vertex = owner.vertex;
    List<Claim> claims = new ArrayList<>(covers.size());
    for (UniqueCover cover : covers) {
      VertexId entry = cover.entryOf(vertex, row::get);
      if (entry != null) {
        claims.add(new Claim(cover.unique(), entry, owner, cover.values(vertex, row::get)));
      }
    }
    return claims;
  }

  /** The owner of each of these entries that exists, in one round. */
  public Map<VertexId, Owner> ownersOf(List<VertexId> entries) {
    Map<VertexId, Owner> owners = new HashMap<>();
    if (!entries.isEmpty()) {
      try (Read read = reader.open(OWNERS, inputOf(entries), Guess.NONE)) {
        for (Rows rows = read.next(); rows != null; rows = read.next()) {
          for (int row = 0; row < rows.groupCount(); row++) {
            owners.put(
                entries.get(rows.input(row)),
                new Owner(
                    UniqueEntries.ownerOf(rows.property(0).get(row), rows.property(1).get(row)),
                    (Long) rows.property(2).get(row)));
          }
        }
      }
    }
    return owners;
  }

  /**
   * Gives up claims that their vertices have had until now. While a constraint is not complete,
   * such an entry may be absent, or a duplicate's. It is written all the same, so that a build
   * which is about to add it conflicts (U2).
   */
  public void release(List<Claim> claims) {
    Map<VertexId, Owner> owners =
        ownersOf(
            claims.stream().filter(claim -> !claim.unique.isComplete()).map(Claim::entry).toList());
    for (Claim claim : claims) {
      if (claim.unique.isComplete()) {
        writes.deleteVertex(claim.entry);
        continue;
      }
      Owner owner = owners.getOrDefault(claim.entry, claim.owner);
      writes.putVertex(claim.entry, owner.row());
      if (owner.equals(claim.owner)) {
        writes.deleteVertex(claim.entry);
        owners.remove(claim.entry);
      }
    }
  }

  /** Adds entries, unless one of them exists or is claimed twice. Then it returns such a claim. */
  public @Nullable Claim take(List<Claim> claims) {
    List<Wish> wishes = claims.stream().map(Wish::new).toList();
    List<VertexId> entries = Wish.entriesOf(wishes);
    Set<VertexId> taken = new HashSet<>();
    try (Read read = reader.open(ReadSpec.Fetch.EXISTENCE, inputOf(entries), Guess.ABSENT)) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        for (int row = 0; row < rows.groupCount(); row++) {
          taken.add(entries.get(rows.input(row)));
        }
      }
    }
    for (Wish wish : wishes) {
      if (wish.obstacle(taken::contains) != null) {
        return wish.claim;
      }
      taken.add(wish.claim.entry);
    }
    wishes.forEach(this::put);
    return null;
  }

  /** Adds the entries that are absent, unless it meets a duplicate, which it returns. */
  public @Nullable Duplicate fill(List<Claim> claims) {
    List<Wish> wishes = claims.stream().map(Wish::new).toList();
    Map<VertexId, Owner> owners = ownersOf(Wish.entriesOf(wishes));
    for (Wish wish : wishes) {
      Claim claim = wish.claim;
      VertexId obstacle =
          wish.obstacle(at -> !owners.getOrDefault(at, claim.owner).equals(claim.owner));
      if (obstacle != null) {
        return new Duplicate(claim, requireNonNull(owners.get(obstacle)));
      }
      if (owners.putIfAbsent(claim.entry, claim.owner) == null) {
        put(wish);
      }
    }
    return null;
  }

  /** A rival who writes an equal value under another entry holds the same name, and conflicts. */
  private void put(Wish wish) {
    List<VertexId> equalEntries = wish.equalEntries;
    writes.putVertex(wish.claim.entry, wish.claim.owner.row());
    if (equalEntries.size() > 1) {
      writes.holdName(VertexId.of(Catalog.FIRST_INTERNAL_LABEL, equalEntries.getFirst().key()));
    }
  }

  /** Such as {@code label `Person` and property `email` = 'a'}, for an error's message. */
  public static String describe(Unique unique, List<@Nullable Object> values, Catalog catalog) {
    StringJoiner text = new StringJoiner(", ");
    for (int i = 0; i < values.size(); i++) {
      String name = catalog.properties().name(unique.properties().get(i));
      text.add("`" + name + "` = " + shown(values.get(i)));
    }
    return "%s `%s` and %s %s"
        .formatted(
            unique.type().onEdges() ? "type" : "label",
            unique.subject(catalog),
            values.size() == 1 ? "property" : "properties",
            text);
  }

  private static String shown(@Nullable Object value) {
    return switch (value) {
      case String string -> "'" + Strings.cut(string, MAX_SHOWN_CHARS) + "'";
      case byte[] bytes -> bytes.length + " bytes";
      case List<?> list -> list.stream().limit(20).map(EntryTable::shown).toList().toString();
      case null, default -> String.valueOf(value);
    };
  }

  private static ReadInput inputOf(List<VertexId> entries) {
    return ReadInput.of(VertexColumn.of(entries.toArray(VertexId[]::new)));
  }
}
