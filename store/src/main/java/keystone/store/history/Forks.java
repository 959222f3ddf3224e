package keystone.store.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import keystone.store.history.HistoryLayout.Entry;

/**
 * Tells two histories apart by the headers that their epochs name, where they have no lineage
 * (K20). A header names only one that the directory has logged.
 */
final class Forks {
  /** What an epoch that is dated after another, and ends no later, makes of that one. */
  enum Verdict {
    /** It leads there, so a clock was set back. */
    KEPT,
    /** It is the first of a new history, or else it was never logged and its clock was fast. */
    DOUBTFUL,
    GIVEN_UP
  }

  private final List<Entry> latestFirst;
  private final Function<Entry, String> reader;
  private final Map<Entry, String> previous = new HashMap<>();
  private final Map<Entry, Boolean> hasRival = new HashMap<>();

  /** Takes one cluster's epochs, and what reads the name of the header before one. */
  Forks(List<Entry> latestFirst, Function<Entry, String> reader) {
    this.latestFirst = latestFirst;
    this.reader = reader;
  }

  Verdict on(Entry epoch, Entry newer) {
    if (!newer.layout().equals(epoch.layout())
        || newer.timeMillis() <= epoch.timeMillis()
        || !hasRival.computeIfAbsent(newer, this::overlapsAnother)
        || leadsTo(newer, epoch)) {
      return Verdict.KEPT;
    }
    String before = previousOf(newer);
    return latestFirst.stream()
            .anyMatch(each -> each.object().name().equals(before) && !leadsTo(each, epoch))
        ? Verdict.GIVEN_UP
        : Verdict.DOUBTFUL;
  }

  private boolean overlapsAnother(Entry epoch) {
    return latestFirst.stream()
        .anyMatch(other ->
            !other.equals(epoch)
                && other.layout().equals(epoch.layout())
                && other.after() < epoch.through()
                && epoch.after() < other.through());
  }

  private boolean leadsTo(Entry earlier, Entry end) {
    List<Entry> candidates =
        latestFirst.stream()
            .filter(each ->
                each.equals(end)
                    || (each.layout().equals(end.layout()) && each.through() < end.through()))
            .toList();
    return HistoryLayout.chain(candidates, earlier.after(), end.through(), this::previousOf)
        .contains(earlier);
  }

  private String previousOf(Entry epoch) {
    return previous.computeIfAbsent(epoch, reader);
  }
}
