package keystone.proxy.schema;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.NumberCutoff;
import keystone.model.catalog.Retention;
import keystone.model.catalog.TimeKind;
import keystone.model.catalog.TimePoint;
import keystone.model.catalog.TimeProperty;
import keystone.model.io.Level;
import keystone.proxy.catalog.CatalogDraft;
import keystone.proxy.catalog.CatalogEdit;
import keystone.proxy.system.Administration;
import keystone.proxy.waiting.Lifeline;
import keystone.query.graph.ExpiryChange;
import keystone.runtime.Loop;
import keystone.wire.directory.ClusterTime;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.TimeCommand;
import org.jspecify.annotations.Nullable;

/**
 * Plans changes of time properties, retentions and cutoffs. Expiry cannot be undone once it has
 * been committed, so it refuses what looks like a mistake.
 *
 * @param reader reads the graph as the transaction sees it
 */
public record ExpiryChanges(
    Administration administration,
    Lifeline lifeline,
    CatalogDraft draft,
    Administration.Reader reader) {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(50);
  private static final int POLLS = 80;
  private static final int MAX_LAG_SECONDS = 3;
  private static final int DISAGREEMENT_SECONDS = 10;

  public CatalogEdit setTimeProperty(String type, String property, long recentWindow) {
    Catalog catalog = catalogNaming(type, property);
    TimeProperty time =
        new TimeProperty(catalog.types().token(type), catalog.properties().token(property));
    return edit(
        time,
        List.of(new TimeCommand.SetTimeProperty(time.type(), time.property(), recentWindow)),
        "set the time property of " + type + " to " + property);
  }

  public CatalogEdit plan(ExpiryChange change) {
    Catalog catalog = catalogNaming(change.type(), change.property());
    int type = catalog.types().token(change.type());
    int property = catalog.properties().token(change.property());
    TimeProperty time = catalog.timeToExpireBy(type, property);
    StoredTimes stored = new StoredTimes(reader, type, property);
    String action = "ran " + change;
    return switch (change) {
      case ExpiryChange.Retain retain -> retain(retain, stored, time, action);
      case ExpiryChange.Stop _ ->
          edit(
              time,
              withLateEdges(
                  new TimeCommand.SetRetention(type, property, null), time, time.dropsLateEdges()),
              action);
      case ExpiryChange.Before before -> expire(before, stored, time, action);
    };
  }

  private Catalog catalogNaming(String type, String property) {
    return draft.learnNames(
        administration.createTokens(List.of(), List.of(type), List.of(property)));
  }

  private CatalogEdit edit(TimeProperty own, List<SessionCommand> changes, String action) {
    TimeProperty unset = new TimeProperty(own.type(), own.property());
    return CatalogEdit.replacing(
        catalog -> settingsOf(Objects.requireNonNullElse(catalog.time(own.type()), unset)),
        draft.base(),
        changes,
        action);
  }

  /** What a change may overwrite. Cutoffs only rise, so their order does not matter. */
  private static List<?> settingsOf(TimeProperty time) {
    return List.of(
        time.property(),
        time.recentWindow(),
        Optional.ofNullable(time.retention()).map(retention -> retention.movedAt(0)));
  }

  /** Adds the rule for late edges, if it changes and the cluster can store it. */
  private List<SessionCommand> withLateEdges(
      SessionCommand change, TimeProperty time, boolean dropped) {
    return time.refusesLateEdges() == dropped && administration.loop().level().has(Level.THIRD)
        ? List.of(change, new TimeCommand.SetLateEdges(time.type(), time.property(), !dropped))
        : List.of(change);
  }

  private CatalogEdit expire(
      ExpiryChange.Before before, StoredTimes stored, TimeProperty time, String action) {
    TimePoint cutoff = before.time();
    boolean numbers = before.kind().isNumber();
    if (!numbers) {
      awaitPast(cutoff.ceiling(), "");
    } else if (time.retention() != null) {
      awaitPast(Math.ceilDiv(cutoff.ceiling(), time.retention().unit().of(1)), "");
    }

    // A kind that an earlier release kept stays so, until a cutoff of that very kind is given.
    Set<TimeKind> kinds = EnumSet.of(before.kind());
    kinds.addAll(time.kinds());
    SessionCommand expire =
        new TimeCommand.Expire(
            Expiry.of(
                time.type(),
                time.property(),
                kinds,
                numbers ? cutoff : TimePoint.NEVER,
                numbers ? TimePoint.NEVER : cutoff));
    CatalogEdit edit = edit(time, withLateEdges(expire, time, before.dropsLateEdges()), action);
    if (before.allowsOtherTimes()) {
      return edit;
    }
    ExpiryFit fit = new ExpiryFit(stored, before, time);
    if (!time.isLeapTo(before.kind(), cutoff)) {
      awaitPastInStoredUnit(before, fit);
      return edit;
    }
    fit.requireFit(before.kind(), cutoff);
    awaitPastInStoredUnit(before, fit);
    return edit.judgedAgain(
        time.type(),
        latest -> {
          ExpiryFit again = fit.readBy(latest::apply);
          again.requireFit(before.kind(), cutoff);
          awaitPastInStoredUnit(before, again);
          return edit.changes();
        });
  }

  /** An early time in a finer unit reads as one in the future, as 1971 in milliseconds does. */
  private void awaitPastInStoredUnit(ExpiryChange.Before before, ExpiryFit fit) {
    long cutoff = before.time().ceiling();
    Retention.Unit unit = NumberCutoff.of(cutoff).unit();
    if (before.kind().isNumber()
        && cutoff >= unit.firstApparent()
        && !ExpiryFit.isPastEveryUnit(cutoff)
        && fit.outrunsStoredTimes(cutoff, administration.time().certainSeconds())) {
      awaitPast(
          Math.ceilDiv(cutoff, unit.of(1)),
          ". The times of '%s' look like %s, and all would expire. Give the cutoff in that unit, or pass allowOtherTimes"
              .formatted(before.type(), unit.label()));
    }
  }

  /** The cluster's time lags a little, so a cutoff of this very moment waits for it. */
  private void awaitPast(long seconds, String advice) {
    for (int i = 0; ; i++) {
      ClusterTime now = administration.time();
      if (seconds <= now.certainSeconds()) {
        return;
      }
      if (seconds - now.certainSeconds() > MAX_LAG_SECONDS || i == POLLS) {
        throw new KeystoneException(
            ErrorCode.ARGUMENT,
            "A cutoff cannot lie in the future, since new edges would expire. "
                + describe(now)
                + advice);
      }
      lifeline.sleepForJob(POLL_NANOS);
    }
  }

  /** The first cutoff comes with the retention, and the directory moves it from there. */
  private CatalogEdit retain(
      ExpiryChange.Retain retain, StoredTimes stored, TimeProperty time, String action) {
    ClusterTime now = administration.time();
    Loop loop = administration.loop();
    long startNanos = loop.nowNanos();
    if (now.doubtSeconds() > Retention.MAX_GAP_SECONDS) {
      // Putting them right would be a leap that the retention never makes up for.
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "A retention needs clocks that agree to within a day. " + describe(now));
    }
    requireNoFastClocks(now);
    Retention retention =
        Retention.declared(retain.seconds(), retain.unit(), now.certainSeconds())
            .with(Retention.Rules.of(retain.dropsLateEdges(), retain.allowsOtherTimes()));
    Expiry atMost =
        retention.movedAt(now.membersSeconds()).expiry(stored.type(), stored.property());
    ExpiryFit fit = new ExpiryFit(stored, retain, time);
    boolean hadTimes = fit.requireFit(retention, atMost);
    requireNoSlowClocks(now, retention, stored);
    int type = stored.type();
    SessionCommand set = new TimeCommand.SetRetention(type, stored.property(), retention);
    SessionCommand firstCutoff =
        new TimeCommand.Expire(
            retention.movedAt(now.certainSeconds()).expiry(type, stored.property()));
    Supplier<List<SessionCommand>> upToDate =
        () -> {
          // The directory would take the time that has passed for a leap of the clocks.
          long passedSeconds = NANOSECONDS.toSeconds(loop.nowNanos() - startNanos);
          Retention due = retention.movedAt(retention.clockSeconds() + passedSeconds);
          return List.of(new TimeCommand.SetRetention(type, stored.property(), due), firstCutoff);
        };
    CatalogEdit edit = edit(time, List.of(set, firstCutoff), action);
    boolean staysFit =
        refusesOtherTimes(draft.base().time(type), retain.unit()) && !retain.allowsOtherTimes();
    CatalogEdit.Verdict verdict =
        latest -> {
          ExpiryFit again = fit.readBy(latest::apply);
          if (!staysFit && !retain.allowsOtherTimes()) {
            again.requirePastCutoff(retention.unit(), administration.latestCatalog().time(type));
            again.requireStillFit(retention);
          }
          if (!hadTimes) {
            again.requireSurvivor(atMost);
          }
          return upToDate.get();
        };
    if (staysFit) {
      ClosedTypes.displaceRival(draft, time, administration.session());
    }
    return staysFit && (hadTimes || !gainsOn(draft.base().time(type), retention))
        ? edit.revised(verdict)
        : edit.judgedAgain(type, verdict);
  }

  /** Whether a retention may expire edges that the committed one takes. */
  private static boolean gainsOn(@Nullable TimeProperty committed, Retention next) {
    Retention last = committed == null ? null : committed.retention();
    return last == null
        || next.seconds() < last.seconds()
        || next.clockSeconds() - next.seconds() > last.clockSeconds() - last.seconds();
  }

  private static boolean refusesOtherTimes(@Nullable TimeProperty committed, Retention.Unit unit) {
    Retention retention = committed == null ? null : committed.retention();
    return retention != null
        && !retention.isStopped()
        && !retention.rules().allowsOtherTimes()
        && retention.unit() == unit;
  }

  /** Nothing tells fast clocks there from a slow one here, and only the first loses edges. */
  private void requireNoFastClocks(ClusterTime now) {
    if (now.certainSeconds() - administration.ownSeconds() > Retention.SLACK_SECONDS) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "Edges could expire early, since the cluster's clocks are over a minute ahead of this proxy's. %s. Put the clocks right"
              .formatted(describeBeside(now)));
    }
  }

  /**
   * The cluster's clocks outvote a proxy's that is over a day ahead, unless the type's edges bear
   * it out. Then it is the cluster's that are wrong, and putting them right would stop the
   * retention.
   */
  private void requireNoSlowClocks(ClusterTime now, Retention retention, StoredTimes stored) {
    long dayOnSeconds = now.certainSeconds() + Retention.MAX_GAP_SECONDS;
    ZonedDateTime dayOn = Instant.ofEpochSecond(dayOnSeconds).atZone(ZoneOffset.UTC);
    if (administration.ownSeconds() > dayOnSeconds
        && Stream.<Object>of(
                retention.unit().of(dayOnSeconds),
                dayOn,
                dayOn.toLocalDateTime(),
                dayOn.toLocalDate())
            .flatMap(stored::oneAbove)
            .findAny()
            .isPresent()) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "A retention needs clocks that agree to within a day. %s. Put the clocks right, and restart the directory's members if theirs were behind"
              .formatted(describeBeside(now)));
    }
  }

  private String describeBeside(ClusterTime now) {
    return "The cluster's time is %s, and this proxy's %s"
        .formatted(
            Instant.ofEpochSecond(now.certainSeconds()),
            Instant.ofEpochSecond(administration.ownSeconds()));
  }

  private static String describe(ClusterTime now) {
    String agreed = "The cluster's time is " + Instant.ofEpochSecond(now.certainSeconds());
    return now.doubtSeconds() <= DISAGREEMENT_SECONDS
        ? agreed
        : agreed
            + ", though the directory's members say %s and the storage nodes %s. Put the clocks right. The members follow a step ahead only when they are restarted"
                .formatted(
                    Instant.ofEpochSecond(now.membersSeconds()),
                    Instant.ofEpochSecond(now.nodesSeconds()));
  }
}
