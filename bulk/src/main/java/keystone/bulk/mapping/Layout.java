package keystone.bulk.mapping;

import java.util.List;
import java.util.stream.Stream;
import keystone.bulk.cell.ColumnType;
import keystone.bulk.table.InputFile;
import keystone.bulk.table.Problems;
import org.jspecify.annotations.Nullable;

/** What each column of one file means. */
public sealed interface Layout {
  /** In place of the position of a column that the file lacks. */
  int NO_COLUMN = -1;

  Cells cells();

  /**
   * A column that holds a property, which may be the key.
   *
   * @param flagName what a flag calls it
   * @param chosen the user has said what type it has
   */
  record Property(int column, String name, String flagName, boolean chosen) {}

  /** How to parse every column, and which hold properties. */
  record Cells(InputFile file, List<ColumnType> types, List<Property> properties) {
    Cells with(Property further) {
      return new Cells(
          file, types, Stream.concat(properties.stream(), Stream.of(further)).toList());
    }

    /** Adds a problem with one cell of this file to a list. */
    public void report(Problems problems, long line, int column, String message) {
      problems.add(file.name(), line, Problems.columnName(file.header(), column), message);
    }
  }

  /**
   * A column that names a vertex.
   *
   * @param declared the user has said whether a cell such as 7 is the integer or the text
   * @param howToDeclare tells the user how to say that
   */
  record IdColumn(int column, IdSpace space, boolean declared, String howToDeclare) {}

  /** What made a column the one with a file's ids. */
  enum IdChoice {
    /** It is headed {@code :ID}. */
    HEADING,
    /** The flag names it, or it is called id. */
    NAME,
    /** The import found no better one, or there is none. */
    IMPORT
  }

  /**
   * A file of vertices.
   *
   * @param label the identifying label; empty if each row takes one from the label column, or none
   * @param moreLabels further labels of every row
   * @param id null if edges cannot refer to these vertices by it
   * @param idProperty the property that the id column holds, or null
   * @param possibleKeys the properties from which a label's declared key may be taken
   */
  record Vertices(
      Cells cells,
      String label,
      List<String> moreLabels,
      int labelColumn,
      @Nullable IdColumn id,
      IdChoice idChoice,
      @Nullable String idProperty,
      List<String> possibleKeys)
      implements Layout {}

  /**
   * A file of edges.
   *
   * @param type that of rows with none in the type column; empty if they need one
   */
  record Edges(Cells cells, String type, int typeColumn, IdColumn from, IdColumn to)
      implements Layout {}
}
