package keystone.verify.check;

import static java.util.Objects.requireNonNull;
import static keystone.verify.record.Promise.NO_LOST_UPDATE;
import static keystone.verify.record.Promise.WHOLE;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.verify.record.Claim;
import keystone.verify.record.Event.Outcome;

/** Checks that each committed claim on a book saw a different count, and a possible one. */
final class ClaimCheck {
  private static final class Book {
    /** A bit for each count that an acknowledged claim saw. */
    long countsSeen;

    /** The claims that were sent, and not refused. */
    int possible;
  }

  private final Map<Long, Book> books = new HashMap<>();
  private final Map<Claim, Integer> floors = new HashMap<>();
  private final Verdict verdict;

  ClaimCheck(Verdict verdict) {
    this.verdict = verdict;
  }

  void sent(Claim claim) {
    Book book = books.computeIfAbsent(claim.book(), _ -> new Book());
    book.possible++;
    floors.put(claim, Long.SIZE - Long.numberOfLeadingZeros(book.countsSeen));
  }

  void ended(Claim claim, Outcome outcome, List<List<Long>> rows) {
    Book book = requireNonNull(books.get(claim.book()));
    int floor = requireNonNull(floors.remove(claim));
    if (outcome == Outcome.NOT_APPLIED) {
      book.possible--;
    } else if (outcome == Outcome.DONE) {
      long saw = rows.size() == 1 && rows.getFirst().size() == 1 ? rows.getFirst().getFirst() : -1;
      if (verdict.require(
          WHOLE,
          floor <= saw && saw < book.possible,
          () -> "%s saw %s, not %d to %d".formatted(claim, rows, floor, book.possible - 1))) {
        verdict.require(
            NO_LOST_UPDATE,
            (book.countsSeen & 1L << saw) == 0,
            () -> claim + " committed, though another had also counted " + saw);
        book.countsSeen |= 1L << saw;
      }
    }
  }
}
