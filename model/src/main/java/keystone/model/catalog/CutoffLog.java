package keystone.model.catalog;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Each type's cutoffs at some version, and every move since, which the change feed needs and a
 * catalog only samples (D8). It is stored as a list of (varint version, expiry). Immutable.
 */
public final class CutoffLog {
  public static final CutoffLog EMPTY = new CutoffLog();

  /** Four hours of the shortest retention's. Further ones are joined into the last. */
  private static final int MAX_MOVES_A_TYPE = 16_384;

  private final Map<Integer, TreeMap<Long, Expiry>> byType = new TreeMap<>();

  /** The cutoffs that a type got at a version. */
  public record Move(long version, Expiry expiry) {}

  private CutoffLog() {}

  /** The log from a version on, with what a later catalog knows. */
  public CutoffLog since(long version, Catalog catalog) {
    CutoffLog log = new CutoffLog();
    for (TimeProperty time : catalog.timeProperties()) {
      List<Cutoffs.Step> steps = time.cutoffs().steps();
      if (steps.isEmpty()) {
        continue;
      }
      TreeMap<Long, Expiry> moves =
          new TreeMap<>(
              byType.getOrDefault(time.type(), new TreeMap<>()).headMap(steps.getLast().version()));
      // The sample may have kept only the first of a version's steps.
      steps.forEach(step -> moves.merge(step.version(), step.expiry(), Expiry::orLater));
      moves.headMap(Objects.requireNonNullElse(moves.floorKey(version), version)).clear();
      while (moves.size() > MAX_MOVES_A_TYPE) {
        moves.headMap(moves.lastKey(), false).pollLastEntry();
      }
      log.byType.put(time.type(), moves);
    }
    return log;
  }

  /** Null if nothing of the type is known to have expired by then. */
  public @Nullable Expiry at(long version, int type) {
    TreeMap<Long, Expiry> moves = byType.get(type);
    Map.Entry<Long, Expiry> move = moves == null ? null : moves.floorEntry(version);
    return move == null ? null : move.getValue();
  }

  public List<Move> moves() {
    return byType.values().stream()
        .flatMap(moves -> moves.entrySet().stream())
        .map(move -> new Move(move.getKey(), move.getValue()))
        .toList();
  }

  public static CutoffLog read(ByteReader in) {
    CutoffLog log = new CutoffLog();
    for (Move move : in.readList(from -> new Move(from.readVarLong(), Expiry.read(from)))) {
      log.byType
          .computeIfAbsent(move.expiry.type(), _ -> new TreeMap<>())
          .put(move.version, move.expiry);
    }
    return log;
  }

  public void write(ByteWriter out) {
    out.writeList(
        moves(),
        (move, to) -> {
          to.writeVarLong(move.version);
          move.expiry.write(to);
        });
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof CutoffLog log && byType.equals(log.byType);
  }

  @Override
  public int hashCode() {
    return byType.hashCode();
  }
}
