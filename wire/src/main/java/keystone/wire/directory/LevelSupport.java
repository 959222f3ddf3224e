package keystone.wire.directory;

import java.util.List;
import java.util.Objects;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Levels;

/**
 * How far an upgrade has come (V4).
 *
 * @param offered the newest level that any member, node or live session supports
 * @param lacking how many of them are not known to support it, or 0 if it is active
 * @param examples the first few of those, as parts of a sentence
 */
public record LevelSupport(int active, int offered, int lacking, List<String> examples) {
  private static final int MAX_EXAMPLES = 10;

  /** Counts the wanted level as offered, even if no process supports it. */
  public static LevelSupport of(int active, int wanted, List<ProcessLevels> processes) {
    int offered =
        processes.stream()
            .map(ProcessLevels::levels)
            .filter(Objects::nonNull)
            .mapToInt(Levels::newest)
            .reduce(Math.max(active, wanted), Math::max);
    List<ProcessLevels> lacking =
        processes.stream()
            .filter(process -> offered > active && !process.supports(offered))
            .toList();
    return new LevelSupport(
        active,
        offered,
        lacking.size(),
        lacking.stream().limit(MAX_EXAMPLES).map(ProcessLevels::toString).toList());
  }

  /** Why the offered level cannot be made active yet. */
  public String explain() {
    return "format level %d needs every process, but %s%s"
        .formatted(
            offered,
            String.join(", ", examples),
            lacking > examples.size()
                ? ", and " + (lacking - examples.size()) + " more lack it"
                : "");
  }

  public static LevelSupport read(ByteReader in) {
    return new LevelSupport(
        in.readByte(), in.readByte(), in.readVarInt(), in.readList(ByteReader::readString));
  }

  public void write(ByteWriter out) {
    out.writeByte(active);
    out.writeByte(offered);
    out.writeVarInt(lacking);
    out.writeList(examples, (example, to) -> to.writeString(example));
  }
}
