package keystone.bulk.cell;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * What one column shows of the meaning of a point, in each file where that is open: 1.250 is a
 * decimal to some, and 1250 to others.
 */
final class PointMeanings {
  private final Map<String, Example> doubtfulByFile = new HashMap<>();
  private final Set<String> filesWithDecimals = new HashSet<>();
  private final Set<String> filesWithUngrouped = new HashSet<>();

  /** Takes a cell that has just been given this look. */
  void note(Cell cell, Cell.Look look, String file, long line) {
    switch (look) {
      case INTEGER -> {
        if (Math.abs(cell.integer()) >= 1_000) {
          filesWithUngrouped.add(file);
        }
      }
      case DECIMAL, PADDED_DECIMAL -> {
        if (!cell.mayBeGrouped()) {
          filesWithDecimals.add(file);
        } else if (!doubtfulByFile.containsKey(file)) {
          doubtfulByFile.put(file, new Example(file, line, cell.trimmed(), ""));
        }
      }
      default -> {}
    }
  }

  /** Those in which it has a number whose point can only mark decimals. */
  Set<String> filesWithDecimals() {
    return filesWithDecimals;
  }

  /** The first number that has two readings, outside the files whose points are settled. */
  Optional<Example> firstDoubtful(Set<String> settledFiles) {
    return doubtfulByFile.values().stream()
        .filter(cell ->
            !settledFiles.contains(cell.file()) && !filesWithUngrouped.contains(cell.file()))
        .min(Example.EARLIEST);
  }

  void addAll(PointMeanings other) {
    other.doubtfulByFile.values().forEach(this::addDoubtful);
    filesWithDecimals.addAll(other.filesWithDecimals);
    filesWithUngrouped.addAll(other.filesWithUngrouped);
  }

  void addAll(ByteReader in) {
    in.readList(Example::read).forEach(this::addDoubtful);
    filesWithDecimals.addAll(in.readList(ByteReader::readString));
    filesWithUngrouped.addAll(in.readList(ByteReader::readString));
  }

  void write(ByteWriter out) {
    out.writeList(doubtfulByFile.values(), Example::write);
    out.writeList(filesWithDecimals, (file, to) -> to.writeString(file));
    out.writeList(filesWithUngrouped, (file, to) -> to.writeString(file));
  }

  private void addDoubtful(Example cell) {
    doubtfulByFile.merge(cell.file(), cell, Example::orEarlier);
  }
}
