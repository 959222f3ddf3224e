package keystone.model.read;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.column.ValueColumn;
import keystone.model.column.VertexColumn;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.value.EdgeValue;
import org.jspecify.annotations.Nullable;

/**
 * One chunk of a read's result: the columns that its {@link Projection} asked for, cut into groups
 * of consecutive rows.
 *
 * <p>A group belongs to one row of the {@link ReadInput} and, for edges, to one type and direction.
 * It is never empty. An input may have any number of groups, in any chunks, and in any order unless
 * its {@link Limit} is stable. To produce rows, append to the columns and then call {@link
 * #endGroup}.
 */
public final class Rows {
  private static final int INPUT = 0;
  private static final int LIST = 1;
  private static final int END = 2;
  private static final int FIELDS = 3;

  private final VertexColumn vertices;
  private final ValueColumn edgeIds;
  private final ValueColumn[] properties;
  private final List<PropertyMap> wholeRows;
  private @Nullable VertexColumn starts;
  private int[] groups;
  private int groupCount;

  /** An empty chunk, with room for about this many rows. */
  public Rows(Projection projection, int capacity) {
    vertices = new VertexColumn(projection.vertices() ? capacity : 0);
    edgeIds = new ValueColumn(projection.edgeIds() ? capacity : 0);
    properties = new ValueColumn[projection.properties().length];
    for (int i = 0; i < properties.length; i++) {
      properties[i] = new ValueColumn(capacity);
    }
    wholeRows = new ArrayList<>();
    groups = new int[Math.clamp(capacity / 8, 2, 512) * FIELDS];
  }

  private Rows(ByteReader in) {
    int count = in.readCount();
    groups = new int[count * FIELDS];
    for (int i = 0; i < count; i++) {
      addGroup(in.readVarInt(), in.readVarInt(), in.readVarInt());
    }
    vertices = VertexColumn.read(in);
    edgeIds = ValueColumn.read(in);
    properties = new ValueColumn[in.readCount()];
    for (int i = 0; i < properties.length; i++) {
      properties[i] = ValueColumn.read(in);
    }
    wholeRows = in.readList(PropertyMap::read);
    starts = in.readOptional(VertexColumn::read);
  }

  /** Takes some rows of another chunk, but none of its groups. */
  private Rows(Rows all, int[] rows, int groupCapacity) {
    vertices = all.vertices.size() == 0 ? all.vertices : all.vertices.gather(rows, rows.length);
    edgeIds = all.edgeIds.size() == 0 ? all.edgeIds : all.edgeIds.gather(rows, rows.length);
    properties = new ValueColumn[all.properties.length];
    Arrays.setAll(properties, i -> all.properties[i].gather(rows, rows.length));
    wholeRows = new ArrayList<>();
    for (int i = 0; i < rows.length && !all.wholeRows.isEmpty(); i++) {
      wholeRows.add(all.wholeRows.get(rows[i]));
    }
    starts = all.starts == null ? null : all.starts.gather(rows, rows.length);
    groups = new int[groupCapacity * FIELDS];
  }

  /** A chunk of the rows that pass, in their groups. Not for a chunk of counts. */
  public Rows select(IntPredicate passes) {
    int[] rows = IntStream.range(0, size()).filter(passes).toArray();
    if (rows.length == size()) {
      return this;
    }
    Rows selected = new Rows(this, rows, groupCount);
    int taken = 0;
    for (int group = 0; group < groupCount; group++) {
      int before = taken;
      while (taken < rows.length && rows[taken] < end(group)) {
        taken++;
      }
      selected.endGroup(input(group), type(group), direction(group), taken - before);
    }
    return selected;
  }

  /**
   * Appends a row of a chunk that has at least this projection's columns, in the same positions.
   *
   * @param shown the properties to take. Any other is null, and is redacted in a whole row
   */
  public void addFrom(Rows all, int row, Projection projection, IntPredicate shown) {
    if (projection.countOnly()) {
      return;
    }
    if (projection.vertices()) {
      vertices.addFrom(all.vertices, row);
    }
    if (projection.edgeIds()) {
      edgeIds.addFrom(all.edgeIds, row);
    }
    for (int i = 0; i < properties.length; i++) {
      if (shown.test(projection.properties()[i])) {
        properties[i].addFrom(all.properties[i], row);
      } else {
        properties[i].addNull();
      }
    }
    if (projection.wholeRows()) {
      wholeRows.add(all.wholeRows.get(row).redacted(shown));
    }
    if (all.starts != null) {
      starts().addFrom(all.starts, row);
    }
  }

  /** A chunk of a range of the groups. */
  public Rows slice(int fromGroup, int toGroup) {
    if (toGroup - fromGroup == groupCount) {
      return this;
    }
    Rows slice =
        new Rows(
            this, IntStream.range(start(fromGroup), start(toGroup)).toArray(), toGroup - fromGroup);
    for (int group = fromGroup; group < toGroup; group++) {
      slice.endGroup(input(group), type(group), direction(group), end(group) - start(group));
    }
    return slice;
  }

  /**
   * Replaces the rows of the group that has not been ended by the first few that {@code order}
   * names, counting from that group's start. Their starts are added afterwards.
   */
  public void reorderOpenGroup(int[] order, int count) {
    int first = size();
    int unmoved = 0;
    while (unmoved < count && order[unmoved] == unmoved) {
      unmoved++;
    }
    if (unmoved == count) {
      truncateColumns(first + count);
      return;
    }
    int[] rows = new int[count];
    Arrays.setAll(rows, i -> first + order[i]);
    if (vertices.size() > first) {
      VertexColumn moved = vertices.gather(rows, count);
      vertices.truncate(first);
      vertices.addRange(moved, 0, count);
    }
    reorder(edgeIds, first, rows);
    for (ValueColumn column : properties) {
      reorder(column, first, rows);
    }
    if (wholeRows.size() > first) {
      List<PropertyMap> moved = Arrays.stream(rows).mapToObj(wholeRows::get).toList();
      wholeRows.subList(first, wholeRows.size()).clear();
      wholeRows.addAll(moved);
    }
  }

  private static void reorder(ValueColumn column, int first, int[] rows) {
    if (column.size() > first) {
      ValueColumn moved = column.gather(rows, rows.length);
      column.truncate(first);
      column.addRange(moved, 0, rows.length);
    }
  }

  /** Gives the groups from this one on to an input. */
  public void nameInput(int fromGroup, int input) {
    for (int group = fromGroup; group < groupCount; group++) {
      groups[group * FIELDS + INPUT] = input;
    }
  }

  public static Rows read(ByteReader in) {
    return new Rows(in);
  }

  public void write(ByteWriter out) {
    out.writeVarInt(groupCount);
    for (int group = 0; group < groupCount; group++) {
      out.writeVarInt(input(group));
      out.writeVarInt(groups[group * FIELDS + LIST]);
      out.writeVarInt(end(group) - start(group));
    }
    vertices.write(out);
    edgeIds.write(out);
    out.writeVarInt(properties.length);
    for (ValueColumn column : properties) {
      column.write(out);
    }
    out.writeList(wholeRows, PropertyMap::write);
    out.writeOptional(starts, VertexColumn::write);
  }

  public VertexColumn vertices() {
    return vertices;
  }

  /**
   * An edge that an expand has given for a vertex. It has properties only if whole rows were asked
   * for.
   */
  public EdgeValue edge(VertexId near, int group, int row) {
    boolean outgoing = direction(group) == Direction.OUT;
    VertexId far = vertices.get(row);
    return new EdgeValue(
        edgeIds.getLong(row),
        type(group),
        outgoing ? near : far,
        outgoing ? far : near,
        wholeRows.isEmpty() ? PropertyMap.EMPTY : wholeRows.get(row));
  }

  /** For a scan of edges that asked for them, each row's start vertex. */
  public VertexColumn starts() {
    if (starts == null) {
      starts = new VertexColumn(0);
    }
    return starts;
  }

  public boolean hasStarts() {
    return starts != null;
  }

  /** Always integers. */
  public ValueColumn edgeIds() {
    return edgeIds;
  }

  /** The column of the projection's property at this position. */
  public ValueColumn property(int position) {
    return properties[position];
  }

  public int propertyCount() {
    return properties.length;
  }

  public List<PropertyMap> wholeRows() {
    return wholeRows;
  }

  /** The number of rows in all groups. */
  public int size() {
    return start(groupCount);
  }

  public int groupCount() {
    return groupCount;
  }

  public int input(int group) {
    return groups[group * FIELDS + INPUT];
  }

  public int type(int group) {
    return groups[group * FIELDS + LIST] >>> 1;
  }

  public Direction direction(int group) {
    return (groups[group * FIELDS + LIST] & 1) == 0 ? Direction.OUT : Direction.IN;
  }

  public int start(int group) {
    return group == 0 ? 0 : end(group - 1);
  }

  /** One past the group's last row. */
  public int end(int group) {
    return groups[group * FIELDS + END];
  }

  /** Ends a group of edges, unless it has no rows. */
  public void endGroup(int input, int type, Direction direction, int rowCount) {
    if (rowCount > 0) {
      addGroup(input, type << 1 | direction.ordinal(), rowCount);
    }
  }

  /** Ends a group of vertices, unless it has no rows. */
  public void endGroup(int input, int rowCount) {
    endGroup(input, 0, Direction.OUT, rowCount);
  }

  /** Drops all but the first groups, and any rows of a group that was not ended. */
  public void truncate(int keptGroups) {
    groupCount = keptGroups;
    truncateColumns(size());
  }

  private void truncateColumns(int rows) {
    vertices.truncate(Math.min(rows, vertices.size()));
    edgeIds.truncate(Math.min(rows, edgeIds.size()));
    for (ValueColumn column : properties) {
      column.truncate(Math.min(rows, column.size()));
    }
    if (starts != null) {
      starts.truncate(Math.min(rows, starts.size()));
    }
    if (wholeRows.size() > rows) {
      wholeRows.subList(rows, wholeRows.size()).clear();
    }
  }

  /** Undoes {@link ReadInput#gather}: input {@code i} becomes {@code original[i]}. */
  public void renumberInputs(int[] original) {
    for (int group = 0; group < groupCount; group++) {
      groups[group * FIELDS + INPUT] = original[input(group)];
    }
  }

  private void addGroup(int input, int list, int rowCount) {
    int at = groupCount * FIELDS;
    if (at == groups.length) {
      groups = Arrays.copyOf(groups, Math.max(FIELDS, at * 2));
    }
    groups[at + INPUT] = input;
    groups[at + LIST] = list;
    groups[at + END] = Math.addExact(size(), rowCount);
    groupCount++;
  }
}
