package keystone.bulk.mapping;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import keystone.bulk.BulkException;
import keystone.bulk.cell.ColumnType;
import keystone.bulk.cell.ScalarType;
import keystone.bulk.mapping.Field.Role;
import keystone.bulk.mapping.Layout.IdColumn;
import org.jspecify.annotations.Nullable;

/** Lays out the files of edges, once those of vertices are. */
record EdgeLayouts(
    Labels labels, ColumnFlags flags, Columns columns, Set<String> choices, EndSpaces spaces) {

  List<Layout.Edges> layOut(EdgeFiles list, List<Header> headers) {
    Header first = headers.getFirst();
    EndColumns.Choice ends = endColumns(list, first);
    return headers.stream()
        .map(header -> layOut(list, header, first.isAnnotated() ? endColumns(list, header) : ends))
        .toList();
  }

  private EndColumns.Choice endColumns(EdgeFiles flag, Header header) {
    LabelColumn from = flag.from();
    LabelColumn to = flag.to();
    if (header.isAnnotated()) {
      return new EndColumns.Choice(
          from == null ? null : from.column(), to == null ? null : to.column());
    }
    if (flag.type() == null || from == null || to == null) {
      throw unnamedType(header);
    }
    return new EndColumns(header.asWritten(), flag.type(), endOf(from), endOf(to)).find();
  }

  private EndColumns.End endOf(LabelColumn flag) {
    EndSpaces.Target target = EndSpaces.Target.parse(flag.label());
    String key = target.property() != null ? target.property() : labels.keyOf(target.label());
    List<String> usual = labels.idProperties(target.label());
    return new EndColumns.End(
        target.label(), key != null || usual.size() != 1 ? key : usual.getFirst(), flag);
  }

  private static BulkException unnamedType(Header header) {
    return header.lacksFlag(
        "the edges' type and their ends' labels", "--edges OWNS:Person:Account");
  }

  private Layout.Edges layOut(EdgeFiles flag, Header header, EndColumns.Choice ends) {
    Field typeField = header.withRole(Role.TYPE);
    if (flag.type() == null && typeField == null) {
      throw unnamedType(header);
    }
    Map<Integer, ColumnType> special = new HashMap<>();
    IdColumn from = end(header, ends.startIn(header), flag.from(), special);
    IdColumn to = end(header, ends.endIn(header), flag.to(), special);
    if (from.column() == to.column()) {
      throw header.failure("one column cannot hold both ends. Name each, as in Account.payer");
    }
    if (typeField != null) {
      special.put(typeField.index(), ScalarType.STRING);
    }
    String type = Objects.requireNonNullElse(flag.type(), "");
    if (!header.isAnnotated() && (isUnnamed(flag.from()) || isUnnamed(flag.to()))) {
      List<String> headings = header.file().header();
      choices.add(
          "%s goes from the column %s to %s"
              .formatted(type, headings.get(from.column()), headings.get(to.column())));
    }
    Layout.Cells cells =
        columns.layOut(header, new Columns.Owner(true, type, List.of()), special, "");
    return new Layout.Edges(cells, type, Field.indexOf(typeField), from, to);
  }

  private IdColumn end(
      Header header,
      @Nullable Field field,
      @Nullable LabelColumn flag,
      Map<Integer, ColumnType> special) {
    if (field == null) {
      throw header.failure(
          "edges need a column for each end, but it has only " + header.headings());
    }
    String name = flag == null ? field.space() : flag.label();
    IdSpace space = spaces.find(header, field, name);
    List<IdColumn> sources = spaces.idColumns().filter(ids -> ids.space().equals(space)).toList();
    ColumnType declared =
        sources.isEmpty() ? flags.declaredIdType(field) : flags.declaredType(field);
    boolean bySpace = flag == null && space.name().equals(name);
    if (declared == null && !bySpace && spaces.hasIdsOfBothKinds(space)) {
      throw header.failure(
          "the files give %s both integer and text keys. %s"
              .formatted(name, flags.howToDeclare(field)));
    }
    special.put(field.index(), declared == null ? space.endType() : declared);
    boolean chosen =
        declared != null
            ? !flags.isTypedLoosely(field)
            : bySpace && sources.stream().anyMatch(IdColumn::declared);
    return new IdColumn(field.index(), space, chosen, flags.howToDeclare(field));
  }

  private static boolean isUnnamed(@Nullable LabelColumn end) {
    return end == null || end.column() == null;
  }
}
