package keystone.bulk.mapping;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the heading of a column of ends says that it holds, as {@code from_account_number} says
 * {@code number}. That only ever stops an import, and never chooses a property.
 */
final class EndHeading {
  private static final String BETWEEN_WORDS = "[^\\p{L}\\p{M}\\p{N}]+|(?<=\\p{Ll})(?=\\p{Lu})";

  private final String label;
  private final boolean saysWhichEnd;

  /** The heading without its word for an end, and then without the label's name too. */
  private final Set<String> cores = new HashSet<>();

  /** Those, and each run of its last words. */
  private final Set<String> tails = new HashSet<>();

  EndHeading(String heading, String label) {
    this.label = label;
    List<String> words = Stream.of(heading.split(BETWEEN_WORDS)).map(ColumnNames::fold).toList();
    List<String> rest = words.stream().filter(word -> !EndNames.isEndWord(word)).toList();
    String joined = String.join("", rest);
    Stream.concat(
            Stream.of(joined, joined.replaceFirst("[0-9]$", "")),
            words.size() == 1 ? EndNames.afterEndWord(joined) : Stream.empty())
        .forEach(cores::add);
    saysWhichEnd = rest.size() < words.size() || cores.size() > 1;
    List.copyOf(cores).forEach(core -> cores.add(ColumnNames.withoutLabel(core, label)));
    tails.addAll(cores);
    IntStream.range(0, rest.size())
        .forEach(from -> tails.add(String.join("", rest.subList(from, rest.size()))));
  }

  /** Whether it fits a unique property better than the one that is used. */
  boolean prefersUnique(String property, String used) {
    return fit(property, tails) > fit(used, tails);
  }

  /**
   * The same for any other property. A heading such as {@code manager_id} that only repeats a
   * column of the vertices is a reference to their ids, as it is there.
   */
  boolean prefersOther(String property, String used) {
    return fit(property, cores) > fit(used, tails)
        && !ColumnNames.withoutLabel(ColumnNames.fold(property), label).isEmpty()
        && (saysWhichEnd
            || ColumnNames.onlyIdentifies(ColumnNames.fold(property), label, null)
            || (ColumnNames.isUsualKey(property) && !ColumnNames.endsInId(property)));
  }

  /** A longer name fits better, and of two such the one that is spelt out in full. */
  private int fit(String property, Set<String> texts) {
    String whole = ColumnNames.fold(property);
    String bare = ColumnNames.withoutLabel(whole, label);
    if (!whole.isEmpty() && texts.contains(whole)) {
      return 2 * whole.length() + 1;
    }
    return texts.contains(bare) ? 2 * bare.length() : 0;
  }
}
