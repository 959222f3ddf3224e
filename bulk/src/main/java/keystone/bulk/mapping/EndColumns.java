package keystone.bulk.mapping;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.bulk.BulkException;
import keystone.bulk.cell.BadCell;
import keystone.bulk.mapping.EndNames.Kind;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ends in a plain file of edges. A flag names them, or their own names leave one reading.
 * Position alone decides nothing, as ids that are small integers fit almost any column.
 */
final class EndColumns {
  /** The names of the columns. Null stands for the one that a neo4j-admin header marks. */
  record Choice(@Nullable String from, @Nullable String to) {
    @Nullable Field startIn(Header header) {
      return from == null ? header.withRole(Field.Role.START_ID) : header.named(from);
    }

    @Nullable Field endIn(Header header) {
      if (to == null) {
        return header.withRole(Field.Role.END_ID);
      }
      return to.equals(from) ? header.twinOf(header.named(to)) : header.named(to);
    }
  }

  /** One end's label, that label's key, and what the flag says of it. */
  record End(String label, @Nullable String key, LabelColumn flag) {
    @Nullable String column() {
      return flag.column();
    }

    boolean isNamedBy(Field field) {
      return ColumnNames.isNamedAfter(field.name(), label);
    }

    boolean isAllOf(String stem) {
      return ColumnNames.onlyIdentifies(stem, label, key);
    }
  }

  /**
   * Two columns that are named like a start and its end.
   *
   * @param plain the names say no more than that, as from_id does but from_bank does not
   */
  private record Pair(Field start, Field end, Kind kind, boolean plain) {
    boolean has(Field field) {
      return start.equals(field) || end.equals(field);
    }

    boolean isRangeBeside(Pair other) {
      return kind == Kind.RANGE && !other.has(start) && !other.has(end);
    }

    List<Field> fields() {
      return List.of(start, end);
    }
  }

  private static final Set<String> LETTER_PAIRS = Set.of("s t", "u v", "i j", "x y");
  private static final Set<String> FIRST_AND_SECOND = Set.of("01", "12", "ab");

  private final Header header;
  private final String type;
  private final End from;
  private final End to;
  private final List<Field> fields;
  private final FirstRows rows;

  EndColumns(Header header, String type, End from, End to) {
    this.header = header;
    this.type = type;
    this.from = from;
    this.to = to;
    this.fields = header.withoutRowNumbers();
    this.rows = new FirstRows(header);
  }

  Choice find() {
    if (from.column() != null && to.column() != null) {
      return new Choice(from.column(), to.column());
    }
    if (header.fields().size() < 2) {
      throw header.failure(
          "edges need a column for each end, but it has only %s. If that is a title, pass --skip-lines"
              .formatted(header.headings()));
    }
    List<Pair> pairs = pairs();
    if (from.column() != null) {
      return new Choice(from.column(), opposite(header.named(from.column()), to, pairs).name());
    }
    if (to.column() != null) {
      return new Choice(opposite(header.named(to.column()), from, pairs).name(), to.column());
    }
    Pair pair = onlyReading(pairs);
    if (pair == null) {
      throw refusal(pairs);
    }
    requireNoJoin(pair.start, pair.end);
    if (!header.file().isTyped() && rows.repeatHeadingOf(pair.fields())) {
      throw rows.looksLikeData(pair.start, flagFor(pair.fields()));
    }
    return new Choice(pair.start.name(), pair.end.name());
  }

  private Field opposite(Field named, End end, List<Pair> pairs) {
    List<Field> rest = fields.stream().filter(field -> !field.equals(named)).toList();
    List<Field> likely =
        Stream.concat(
                pairs.stream().filter(pair -> pair.has(named)).flatMap(p -> p.fields().stream()),
                rest.stream().filter(field -> rest.size() == 1 || end.isNamedBy(field)))
            .filter(rest::contains)
            .distinct()
            .toList();
    if (likely.size() != 1) {
      throw refusal(pairs);
    }
    requireNoJoin(named, likely.getFirst());
    return likely.getFirst();
  }

  /**
   * A join repeats the column that it is on. So among other columns, two of one name are the ends
   * only if their values differ and no other is an id.
   */
  private void requireNoJoin(Field one, Field twin) {
    List<Field> others = fields.stream().filter(f -> !f.name().equals(one.name())).toList();
    if (!one.name().equals(twin.name()) || others.isEmpty()) {
      return;
    }
    Optional<Field> id = others.stream().filter(EndColumns::isIdOfAVertex).findFirst();
    if (id.isPresent() || !(rows.differIn(one, twin) || rows.areNone())) {
      Field other = id.orElse(others.getFirst());
      throw header.failure(
          "it has %s twice, and the second may be a join's copy of the first. Name each end's column, as in %s. If those two are the ends, give their name for both"
              .formatted(
                  BadCell.quote(one.heading()),
                  flagFor(to.column() == null ? List.of(one, other) : List.of(other, one))));
    }
  }

  private static boolean isIdOfAVertex(Field field) {
    return ColumnNames.endsInId(field.name()) && !ColumnNames.isOfAnEdge(field.name());
  }

  private @Nullable Pair onlyReading(List<Pair> pairs) {
    Pair leading = pairs.stream().filter(this::leads).findFirst().orElse(null);
    List<Pair> rivals =
        pairs.stream()
            .filter(p -> leading == null || !p.fields().equals(leading.fields()))
            .toList();
    if (leading != null) {
      // After plain ends, from and to are a period, and src_port and dst_port are properties.
      boolean stands =
          rivals.stream().allMatch(p -> leading.plain && (!p.plain || p.isRangeBeside(leading)));
      return stands ? leading : null;
    }
    List<Pair> plain = pairs.stream().filter(Pair::plain).toList();
    List<Pair> best = plain.isEmpty() ? pairs : plain;
    return best.size() == 1 && standsElsewhere(best.getFirst()) ? best.getFirst() : null;
  }

  /** Whether a pair is the ends, although it is not the first two columns in their order. */
  private boolean standsElsewhere(Pair pair) {
    List<Field> firstTwo = fields.subList(0, 2);
    if (pair.kind == Kind.ROLE && pair.start.index() > pair.end.index()) {
      return false;
    }
    if (!pair.plain) {
      return firstTwo.containsAll(pair.fields());
    }
    // In id,customer,flight,origin,destination, the two after the id may well be the ends.
    return fields.stream()
            .filter(field -> pair.has(field) || !ColumnNames.isOfAnEdge(field.name()))
            .limit(2)
            .anyMatch(pair::has)
        && fields.stream().noneMatch(f -> !pair.has(f) && (from.isNamedBy(f) || to.isNamedBy(f)));
  }

  private boolean leads(Pair pair) {
    return pair.fields().equals(fields.subList(0, 2));
  }

  private List<Pair> pairs() {
    List<Pair> pairs = new ArrayList<>();
    EndNames.ALL.forEach(names -> addPairs(names, pairs));
    List<Field> starts = fields.stream().filter(field -> isOnlyOf(from, to, field)).toList();
    List<Field> ends = fields.stream().filter(field -> isOnlyOf(to, from, field)).toList();
    starts.forEach(
        start -> ends.forEach(end -> pairs.add(new Pair(start, end, Kind.DIRECTION, true))));
    // As in LDBC's Person.id|Person.id, where only the order can tell.
    fields.stream()
        .filter(field -> from.isNamedBy(field) && to.isNamedBy(field))
        .map(field -> new Pair(field, header.twinOf(field), Kind.ROLE, true))
        .filter(pair -> !pair.start.equals(pair.end))
        .forEach(pairs::add);
    if (fields.size() > 1 && pairs.stream().noneMatch(this::leads)) {
      Field first = fields.get(0);
      Field second = fields.get(1);
      if (areHalfNamed(first, second)
          || areNumbered(first, second)
          || (pairs.isEmpty() && areThingAndPartner(first, second))) {
        pairs.add(new Pair(first, second, Kind.ROLE, false));
      }
    }
    return pairs.stream().filter(pair -> !pair.start.equals(pair.end)).distinct().toList();
  }

  /** Adds the columns whose names differ only in such words, as src_ip and dst_ip do. */
  private void addPairs(EndNames names, List<Pair> pairs) {
    Map<String, List<Field>> endsByStem = new HashMap<>();
    for (Field end : fields) {
      stems(end, names.ends(), to)
          .forEach(stem -> endsByStem.computeIfAbsent(stem, _ -> new ArrayList<>()).add(end));
    }
    for (Field start : fields) {
      stems(start, names.starts(), from)
          .filter(stem -> !ColumnNames.isOfTime(stem))
          .forEach(stem ->
              endsByStem
                  .getOrDefault(stem, List.of())
                  .forEach(end -> pairs.add(new Pair(start, end, names.kind(), stem.isEmpty()))));
    }
  }

  /** A stem that only says "a vertex" is made empty, and then no other counts. */
  private static Stream<String> stems(Field field, List<String> words, End end) {
    List<String> stems = EndNames.stems(ColumnNames.fold(field.name()), words).toList();
    return stems.stream().anyMatch(end::isAllOf) ? Stream.of("") : stems.stream();
  }

  /** Whether the column is named after one end's label or key, and not after the other's. */
  private static boolean isOnlyOf(End end, End other, Field field) {
    return isOf(end, field) && !isOf(other, field);
  }

  private static boolean isOf(End end, Field field) {
    return end.isNamedBy(field)
        || (field.name().equalsIgnoreCase(end.key) && !ColumnNames.isOfAnEdge(field.name()));
  }

  /** As in investorId,companyId: one has its end's label, and the other can only be the other. */
  private boolean areHalfNamed(Field first, Field second) {
    boolean alone =
        header.fields().stream().filter(f -> !header.file().isUnnamedRange(f.heading())).count()
            == 2;

    boolean ends = EndNames.ALL.stream().anyMatch(names -> isPlainly(second, names.ends(), to));
    return (isNamedLikeAStart(first) && isOf(to, second))
        || (ends && isOf(from, first))
        || (alone && (isOnlyOf(from, to, first) || isOnlyOf(to, from, second)));
  }

  /** As in user_id,friend_id: the only two ids, and the row is about the first. */
  private boolean areThingAndPartner(Field first, Field second) {
    return (from.isNamedBy(first)
            || (from.label.equals(to.label) && ColumnNames.isOfAThing(first.name())))
        && !isNamedLikeAStart(second)
        && rows.headedByValue(fields) == null
        && fields.stream()
            .skip(1)
            .filter(field ->
                fields.size() == 2 || ColumnNames.endsInId(field.name()) || to.isNamedBy(field))
            .filter(field -> !ColumnNames.isOfAnEdge(field.name()))
            .toList()
            .equals(List.of(second));
  }

  private boolean isNamedLikeAStart(Field field) {
    return EndNames.ALL.stream().anyMatch(names -> isPlainly(field, names.starts(), from));
  }

  private static boolean isPlainly(Field field, List<String> words, End end) {
    return stems(field, words, end).anyMatch(String::isEmpty);
  }

  /**
   * As in a,b or node1,node2. Keys can look the same, so the rows must show that these are names.
   * In a,b,c or _c0,_c1,_c2 every column is only counted, which says nothing.
   */
  private boolean areNumbered(Field first, Field second) {
    String one = ColumnNames.fold(first.name());
    String two = ColumnNames.fold(second.name());
    int at =
        IntStream.range(0, one.length() == two.length() ? one.length() : 0)
            .filter(i -> FIRST_AND_SECOND.contains("" + one.charAt(i) + two.charAt(i)))
            .filter(i -> two.equals(withChar(one, i, String.valueOf(two.charAt(i)))))
            .findFirst()
            .orElse(-1);
    if (at < 0 && !LETTER_PAIRS.contains(one + " " + two)) {
      return false;
    }
    String stem = at < 0 ? "" : withChar(one, at, "");
    String third = at < 0 ? "z" : withChar(two, at, String.valueOf((char) (two.charAt(at) + 1)));
    if (fields.stream().anyMatch(field -> ColumnNames.fold(field.name()).equals(third))) {
      return false;
    }
    List<Field> both = List.of(first, second);
    boolean usual = from.isAllOf(stem) || header.file().isTyped();
    return both.stream().anyMatch(rows::ruleOutAsKey)
        ? rows.headedByValue(fields.stream().filter(f -> f.name().length() > 1).toList()) == null
        : usual && rows.headedByValue(fields) == null && !rows.repeatHeadingOf(both);
  }

  private static String withChar(String text, int at, String replacement) {
    return text.substring(0, at) + replacement + text.substring(at + 1);
  }

  private String flagFor(List<Field> ends) {
    return "--edges %s:%s.%s:%s.%s=FILES"
        .formatted(
            type,
            from.flag.label(),
            Objects.requireNonNullElse(from.column(), ends.get(0).name()),
            to.flag.label(),
            Objects.requireNonNullElse(to.column(), ends.get(1).name()));
  }

  private BulkException refusal(List<Pair> pairs) {
    List<Field> example =
        pairs.isEmpty()
            ? (fields.size() < 2 ? header.fields() : fields)
            : pairs.getFirst().fields();
    String flag = flagFor(example);
    Field value = pairs.isEmpty() ? rows.headedByValue(fields) : null;
    if (value != null) {
      return rows.looksLikeData(value, flag);
    }
    return header.failure(
        "cannot tell from %s where its edges start and end. Name each end's column, as in %s%s"
            .formatted(
                header.headings(),
                flag,
                pairs.isEmpty()
                    ? ". If that line is a row, add a header. If it is a title, pass --skip-lines"
                    : ""));
  }
}
