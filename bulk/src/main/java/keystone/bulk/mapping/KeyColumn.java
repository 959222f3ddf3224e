package keystone.bulk.mapping;

import java.util.Comparator;
import java.util.List;
import keystone.bulk.BulkException;
import keystone.bulk.cell.BadCell;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys in a plain file of vertices, where no flag names their column. It refuses a first
 * line that may be a row, and a first column that may not be the key.
 */
final class KeyColumn {
  private static final String USUAL_KEY = "id";

  private final Header header;
  private final String label;
  private final ColumnFlags flags;
  private final FirstRows rows;

  KeyColumn(Header header, String label, ColumnFlags flags) {
    this.header = header;
    this.label = label;
    this.flags = flags;
    this.rows = new FirstRows(header);
  }

  static boolean isUsual(String name) {
    return name.equalsIgnoreCase(USUAL_KEY);
  }

  /**
   * The column named like the label's key or a unique property, or for a label without any "id", or
   * else the first.
   *
   * @param declared as {@link Labels#idProperties}
   * @param ofSeveral more files follow, so this one may be only their header
   */
  Field find(List<String> declared, boolean ofSeveral) {
    List<String> wanted = declared.isEmpty() ? List.of(USUAL_KEY) : declared;
    Field key =
        header.fields().stream()
            .filter(field -> wanted.stream().anyMatch(flags.propertyOf(field)::equalsIgnoreCase))
            .min(Comparator.comparing(field -> !isUsual(flags.propertyOf(field))))
            .orElse(null);
    Field first = header.fields().getFirst();
    boolean named = key != null || isNamedLikeAKey(first);
    // Such a name makes the line a header, even if other columns are named after years.
    Field value = rows.headedByValue(named ? List.of(first) : header.withoutRowNumbers());
    if (value != null && !flags.isMentioned(value) && !ColumnNames.isRowNumber(value.heading())) {
      throw rows.looksLikeData(value, flagFor(key == null ? first : key));
    }
    if (named) {
      refuseRowWithName(key == null ? first : key);
    }
    if (key != null) {
      if (isNamedLikeAKey(key) && !declared.contains(key.name())) {
        requireHeader(key, ofSeveral);
      }
      return key;
    }
    if (header.fields().size() > 1 && mayNumberTheRows(first)) {
      return besideRowNumbers(first);
    }
    requireHeader(first, ofSeveral);
    Field better = betterThan(first);
    if (better != null) {
      throw header.failure(
          "its keys may be in the first column or in %s. Name the column, as in %s or %s"
              .formatted(BadCell.quote(better.heading()), flagFor(better), flagFor(first)));
    }
    Field rival =
        isNamedLikeAKey(first) || isIndex(first) || !rows.countUp(first) ? null : otherIds();
    if (rival != null) {
      throw numbersTheRows(first, rival);
    }
    return first;
  }

  /** A column with the better claim, as account_id has in name,account_id, or pandas' index has. */
  private @Nullable Field betterThan(Field first) {
    return header.fields().stream()
        .filter(field ->
            (claimOf(field) > claimOf(first) && ColumnNames.endsInId(field.name()))
                || (isIndex(field) && !isIndex(first))
                || (header.file().isUnnamedIndex(field.heading()) && !isNamedLikeAKey(first)))
        .findFirst()
        .orElse(null);
  }

  private boolean isIndex(Field field) {
    return header.file().isIndex(field.heading());
  }

  private int claimOf(Field field) {
    return ColumnNames.isNamedAfter(field.name(), label) ? 2 : isNamedLikeAKey(field) ? 1 : 0;
  }

  private boolean isNamedLikeAKey(Field field) {
    return ColumnNames.isNamedAfter(field.name(), label) || ColumnNames.isUsualKey(field.name());
  }

  private boolean mayNumberTheRows(Field first) {
    if (ColumnNames.isRowNumber(first.heading())) {
      return true;
    }
    boolean doubtful =
        ColumnNames.mayBeRowNumber(first.name())
            || (ColumnNames.isGenerated(first.name())
                && !ColumnNames.isGenerated(header.fields().get(1).name()))
            || (!isNamedLikeAKey(first) && !namedAfterLabel().isEmpty());
    return doubtful && rows.countUp(first);
  }

  /** Only a column without a name is surely not meant as the key. */
  private Field besideRowNumbers(Field first) {
    List<Field> keys = namedAfterLabel();
    if (keys.size() == 1 && first.heading().isEmpty()) {
      return keys.getFirst();
    }
    throw numbersTheRows(first, keys.isEmpty() ? header.fields().get(1) : keys.getFirst());
  }

  /** A later column that could be the key by its values, unless its name says that it is none. */
  private @Nullable Field otherIds() {
    return header.fields().stream()
        .skip(1)
        .filter(field -> isNamedLikeAKey(field) || !ColumnNames.isUsual(field.name()))
        .filter(rows::identifyBy)
        .findFirst()
        .orElse(null);
  }

  private BulkException numbersTheRows(Field first, Field likelyKey) {
    return header.failure(
        "its first column, %s, seems to number the rows. Name the column that holds the keys, as in %s or %s"
            .formatted(
                BadCell.quote(first.heading()),
                flagFor(likelyKey),
                first.heading().isEmpty()
                    ? "--rename " + flags.nameOf(first) + "=id"
                    : flagFor(first)));
  }

  private List<Field> namedAfterLabel() {
    return header.fields().stream()
        .filter(field -> ColumnNames.isNamedAfter(field.name(), label))
        .toList();
  }

  /**
   * The first line is a header if the user or the format says so, or if no row would be like it.
   */
  private void requireHeader(Field key, boolean ofSeveral) {
    if (!isDeclaredAHeader() && !isNoRow(key) && !(ofSeveral && rows.areNone())) {
      throw header.failure(
          "cannot tell whether its first line, %s, is a header or data. %s"
              .formatted(header.headings(), rows.advice(flagFor(key))));
    }
  }

  /**
   * A key may be the word "id" or "name" too, so the rest of its line must not be like the rows.
   */
  private void refuseRowWithName(Field key) {
    Field value =
        isDeclaredAHeader() || rows.contrastWithHeader() ? null : rows.headedByOwnValue(key);
    if (value != null) {
      throw rows.looksLikeData(value, flagFor(key));
    }
  }

  private boolean isDeclaredAHeader() {
    return header.file().isTyped()
        || header.fields().stream()
            .anyMatch(field -> field.type() != null || flags.isMentioned(field));
  }

  /**
   * Any one sign of a header occurs in rows too: "admin" above numbers, or "name" in a list of
   * words. So it takes two, of which one is a column's name and one is in the key's cell.
   */
  private boolean isNoRow(Field key) {
    boolean anotherName =
        header.fields().stream()
            .anyMatch(
                field -> !field.equals(key) && rows.leaveToHeading(field, this::isColumnName));
    if (!isNamedLikeAKey(key)) {
      return anotherName && rows.ruleOutAsKey(key);
    }
    boolean noWord =
        ColumnNames.isNoWord(key.name(), label)
            && !rows.areCodesLike(key)
            && rows.leaveToHeading(key, this::isColumnName);
    return noWord || anotherName || rows.contrastWithHeader() || rows.areCapitalisedUnlike(key);
  }

  private boolean isColumnName(String text) {
    return text.length() > 1
        && (ColumnNames.isNamedAfter(text, label) || ColumnNames.isUsual(text));
  }

  private String flagFor(Field key) {
    return "--nodes %s.%s=FILES".formatted(label, key.name());
  }
}
