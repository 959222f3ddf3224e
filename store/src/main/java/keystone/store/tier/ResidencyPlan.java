package keystone.store.tier;

import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import keystone.store.manifest.SegmentRef.Age;

/**
 * Chooses the footers and the objects to keep in memory.
 *
 * <p>If everything fits, that is everything. Otherwise the cache of lists is the better use of
 * memory, because it keeps only what is read, so each kind of thing may fill memory only up to its
 * share: first for the partitions that this node is meant to serve, and among those the hottest. A
 * partition's lookups meet all its young segments, so the small ones come first. That also lets
 * flushes go on folding into them, which keeps stacks short.
 *
 * <p>A window that does not fit gives up the lists that are rarely read before it gives up any
 * segment. See journal/window-layout.md.
 */
final class ResidencyPlan {
  /** Footers that are in use. Each saves its readers a round of blob reads. */
  static final double FOOTER_SHARE = 0.5;

  /** Everything, or nearly. The rest is room for merges, whose outputs and inputs overlap. */
  static final double RESIDENT_SHARE = 0.85;

  /**
   * A recent window, whose readers cannot afford even a rare miss, and gain little from a cache.
   */
  private static final double WINDOW_SHARE = 0.95;

  /**
   * Flushed changes where no window is declared. Every lookup meets them, and merges renew them.
   */
  private static final double CHANGES_SHARE = 0.6;

  /** Key pages that writes have asked for. Any that are left over compete in the cache. */
  private static final double KEY_SHARE = 0.15;

  /** What a standby keeps for a failover. */
  static final double SPARE_SHARE = 0.3;

  /** Footers of standbys fill up what those in use leave of this share. */
  private static final double SPARE_FOOTER_SHARE = 0.1;

  /**
   * When this much of the data fits, old segments are kept too: a cached list is slower to reach.
   */
  private static final double MOSTLY_FITS = 0.6;

  /**
   * What is in memory is displaced only by something this much hotter, so that they do not churn.
   */
  private static final double INCUMBENT_BONUS = 2;

  /** A standby with less than this share of the mean heat counts as unread. */
  private static final double UNREAD = 0.1;

  /** Why a partition's objects are wanted, best reason first. */
  private enum Use {
    PINNED,
    SERVED,
    /**
     * To be served but not read yet, or led in another node's place. It must not displace a window
     * in use. But it goes before the key pages and the rarely read lists of those that are served,
     * as it would once it was one of them: otherwise it would take over with its window on disk.
     */
    ARRIVING,
    STANDING_IN,
    /** A traversal meets most nodes, so one that stalls would send most traversals here. */
    SUCCESSOR,
    STANDBY
  }

  /** What a plan keeps of one object, and whether it took the partition for a standby. */
  record Choice(boolean body, boolean footer, boolean standby) {}

  private record Candidate(StoredObject object, Use use, double worth) {}

  /**
   * The objects to keep, most valuable first, and what each leaves out. Their footers are kept too.
   */
  final SequencedMap<StoredObject, Omission> bodies = new LinkedHashMap<>();

  final Set<StoredObject> footers = new ObjectOpenHashSet<>();
  final Set<StoredObject> keyPages = new ObjectOpenHashSet<>();
  final boolean hasWindow;
  private final long budgetBytes;
  private final Omission coldLists;
  private long footerBytes;
  private long bodyBytes;
  private long keyBytes;

  ResidencyPlan(List<StoredObject> objects, long budgetBytes, Omission coldLists) {
    this.coldLists = coldLists;
    this.budgetBytes = budgetBytes;
    hasWindow = objects.stream().anyMatch(object -> object.age() == Age.RECENT);
    long totalBytes = objects.stream().mapToLong(StoredObject::wholeBytes).sum();
    if (totalBytes <= budgetBytes * RESIDENT_SHARE) {
      objects.forEach(object -> addBody(object, 1));
      return;
    }
    boolean mostlyFits = budgetBytes * RESIDENT_SHARE >= MOSTLY_FITS * (double) totalBytes;
    List<Candidate> ranked = rank(objects);
    // Nothing of a partition that only gets another node's late reads may displace one that is led.
    addRead(ranked, EnumSet.range(Use.PINNED, Use.ARRIVING), mostlyFits);
    completeWindows();
    addRead(ranked, EnumSet.of(Use.STANDING_IN), mostlyFits);
    for (Use use : EnumSet.range(Use.SUCCESSOR, Use.STANDBY)) {
      addFootersAndYoung(use, objectsOf(ranked, use), mostlyFits);
    }
    if (mostlyFits) {
      ranked.forEach(each -> addBody(each.object, RESIDENT_SHARE));
    }
  }

  long wholeCount() {
    return bodies.values().stream().filter(Omission::isNone).count();
  }

  /** How much all footers may take until the next plan, with those that reads ask for meanwhile. */
  long footerLimitBytes(long mostBytes) {
    return Math.max(
        footerBytes, Math.min((long) (budgetBytes * FOOTER_SHARE), mostBytes - bodyBytes));
  }

  private static List<Candidate> rank(List<StoredObject> objects) {
    double unread =
        UNREAD * objects.stream().mapToDouble(object -> object.heat.level()).average().orElse(0);
    List<Candidate> candidates = new ArrayList<>();
    for (StoredObject object : objects) {
      Heat heat = object.heat;
      Use use = object.replaced ? Use.STANDBY : useOf(heat, unread);
      double bonus =
          (object.isOpen() ? INCUMBENT_BONUS : 1)
              * (object.isResident() || object.loading ? INCUMBENT_BONUS : 1);
      long cost = object.isYoung() ? object.sizeBytes() : Long.MAX_VALUE;
      candidates.add(new Candidate(object, use, (heat.level() + 1) * bonus / (double) cost));
    }
    candidates.sort(
        (a, b) -> a.use == b.use ? Double.compare(b.worth, a.worth) : a.use.compareTo(b.use));
    return candidates;
  }

  private static Use useOf(Heat heat, double unread) {
    if (heat.isPinned()) {
      return Use.PINNED;
    }
    if (!heat.isStandby()) {
      return heat.level() < unread ? Use.ARRIVING : Use.SERVED;
    }
    if (heat.leadsAsStandby()) {
      return Use.ARRIVING;
    }
    if (heat.level() > Math.max(1, unread)) {
      return Use.STANDING_IN;
    }
    return heat.isSuccessor() ? Use.SUCCESSOR : Use.STANDBY;
  }

  private static List<StoredObject> objectsOf(List<Candidate> ranked, Use use) {
    return ranked.stream().filter(each -> each.use == use).map(Candidate::object).toList();
  }

  /** Adds the windows of all of these uses, and only then their key pages. */
  private void addRead(List<Candidate> ranked, Set<Use> uses, boolean mostlyFits) {
    uses.forEach(use -> addFootersAndYoung(use, objectsOf(ranked, use), mostlyFits));
    if (!mostlyFits) {
      uses.forEach(use -> objectsOf(ranked, use).forEach(this::addKeyPages));
    }
  }

  private void addFootersAndYoung(Use use, List<StoredObject> objects, boolean mostlyFits) {
    boolean unread = use == Use.SUCCESSOR || use == Use.STANDBY;
    boolean worthRoom = mostlyFits || (hasWindow && use == Use.SUCCESSOR);
    boolean spare = unread && !worthRoom;
    double share = use == Use.SUCCESSOR && hasWindow ? RESIDENT_SHARE : WINDOW_SHARE;
    // What takes over must answer hops in the window at once. Its first cold read can wait.
    Predicate<StoredObject> canWait = object -> unread && !mostlyFits && object.isSummarised();
    double footerShare = spare ? SPARE_FOOTER_SHARE : FOOTER_SHARE;
    addFooters(objects, canWait.negate(), footerShare, share);
    boolean inWindow = hasWindow && !unread;
    double otherShare = use == Use.SERVED || use == Use.ARRIVING ? CHANGES_SHARE : SPARE_SHARE;
    for (StoredObject object : objects) {
      if (use == Use.PINNED) {
        addBody(object, RESIDENT_SHARE);
      } else if (object.isYoung() && inWindow) {
        boolean shrinks = object.residentBytes(coldLists) < object.residentBytes();
        addBody(object, shrinks ? coldLists : Omission.NONE, WINDOW_SHARE);
      } else if (object.isYoung() && (use != Use.STANDBY || mostlyFits)) {
        addBody(object, worthRoom ? RESIDENT_SHARE : otherShare);
      }
    }
    addFooters(objects, canWait, footerShare, share);
    if (spare && use == Use.SUCCESSOR) {
      // The primary's hot lists cannot be read without them.
      addFooters(objects, object -> object.hasToldPieces, FOOTER_SHARE, share);
    }
  }

  private void addFooters(
      List<StoredObject> objects,
      Predicate<StoredObject> chosen,
      double footerShare,
      double share) {
    for (StoredObject object : objects) {
      if (chosen.test(object)
          && footerBytes + bodyBytes + object.footerMemoryBytes <= budgetBytes * share) {
        addFooter(object, footerShare);
      }
    }
  }

  private void addKeyPages(StoredObject object) {
    long bytes = object.keyPages.wantedBytes();
    if (bytes > 0
        && !bodies.containsKey(object)
        && keyBytes + bytes <= budgetBytes * KEY_SHARE
        && footerBytes + bodyBytes + bytes <= budgetBytes * WINDOW_SHARE) {
      keyPages.add(object);
      keyBytes += bytes;
      bodyBytes += bytes;
    }
  }

  private void addFooter(StoredObject object, double share) {
    if (footerBytes + object.footerMemoryBytes <= budgetBytes * share && footers.add(object)) {
      footerBytes += object.footerMemoryBytes;
    }
  }

  /**
   * Gives segments their cold lists too, as far as there is room. Those that have them go first.
   */
  private void completeWindows() {
    List<StoredObject> partial =
        bodies.entrySet().stream()
            .filter(body -> !body.getValue().isNone())
            .map(Map.Entry::getKey)
            .sorted(Comparator.comparing(object -> object.slabs() == null))
            .toList();
    for (StoredObject object : partial) {
      long addedBytes = object.residentBytes() - bytesOf(object, coldLists);
      // One that has given them up waits for more room, or each flush would send it to and fro.
      double share = object.omitted() == 0 ? WINDOW_SHARE : RESIDENT_SHARE;
      if (footerBytes + bodyBytes + addedBytes <= budgetBytes * share) {
        bodies.put(object, Omission.NONE);
        bodyBytes += addedBytes;
      }
    }
  }

  private void addBody(StoredObject object, double share) {
    addBody(object, Omission.NONE, share);
  }

  private void addBody(StoredObject object, Omission omission, double share) {
    long bytes = bytesOf(object, omission);
    long addedBytes = bytes + (footers.contains(object) ? 0 : object.footerMemoryBytes);
    if (footerBytes + bodyBytes + addedBytes <= budgetBytes * share
        && bodies.putIfAbsent(object, omission) == null) {
      bodyBytes += bytes;
      addFooter(object, 1);
    }
  }

  /** A partial copy takes its room until another has replaced it. */
  private static long bytesOf(StoredObject object, Omission omission) {
    return Math.max(object.residentBytes(omission), object.omitted() == 0 ? 0 : object.heldBytes());
  }
}
