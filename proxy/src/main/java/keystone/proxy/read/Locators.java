package keystone.proxy.read;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Fingerprints;
import keystone.model.catalog.Index;
import keystone.model.change.Change;
import keystone.model.read.ReadSpec;
import keystone.proxy.cluster.Routing;
import keystone.proxy.locate.RecentValues;
import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Stage;
import keystone.runtime.Loop;
import keystone.wire.directory.NodeInfo;
import keystone.wire.locate.Locate;
import keystone.wire.locate.LocatorRing;
import org.jspecify.annotations.Nullable;

/**
 * Narrows one loop's lookups by value to the partitions that may have it (N4, N5). Whenever that
 * cannot be told, the lookup asks all of them.
 */
final class Locators {
  /** Asking this many nodes is never worth avoiding. */
  private static final int FEW = 3;

  private final Loop loop;
  private final ReadLinks links;
  private final Supplier<Routing> routing;
  private final RecentValues recent;
  private final Map<Long, Question> inFlight = new LinkedHashMap<>();
  private LocatorRing ring = new LocatorRing(List.of());

  /** One request to one locator. */
  private static final class Question {
    final long id;
    final ReadLink link;
    final long[] fingerprints;
    final Lifeline lifeline;
    Locate.@Nullable Reply reply;

    Question(long id, ReadLink link, long[] fingerprints, Lifeline lifeline) {
      this.id = id;
      this.link = link;
      this.fingerprints = fingerprints;
      this.lifeline = lifeline;
    }

    boolean isOver() {
      return reply != null || !link.health.isHealthy();
    }
  }

  Locators(Loop loop, ReadLinks links, Supplier<Routing> routing, RecentValues recent) {
    this.loop = loop;
    this.links = links;
    this.routing = routing;
    this.recent = recent;
  }

  void answered(Locate.Reply reply) {
    Question question = inFlight.get(reply.requestId());
    if (question != null) {
      question.reply = reply;
      question.lifeline.wake();
    }
  }

  /** Some node has become late, or unreachable. */
  void reviewHealth() {
    List.copyOf(inFlight.values()).stream()
        .filter(Question::isOver)
        .forEach(question -> question.lifeline.wake());
  }

  /** The search for one scan's partitions. */
  final class Search {
    private final Hop scan;
    private final Lifeline lifeline;
    private final LongSupplier version;
    private int requests;

    /**
     * Takes the wait for the oldest version that the result may be of. Locators are asked
     * meanwhile.
     */
    Search(Hop scan, Lifeline lifeline, LongSupplier version) {
      this.scan = scan;
      this.lifeline = lifeline;
      this.version = version;
    }

    /** Those that may have a row for it, in order. It blocks the calling fiber. */
    int[] partitions(Catalog catalog) {
      BitSet left = new BitSet();
      left.set(0, scan.partitionCount());
      for (Index index : candidates(catalog)) {
        long[] sought = Fingerprints.sought(index, scan.spec().filters());
        BitSet found = sought == null ? null : locate(index, sought);
        if (found != null) {
          left.and(found);
          if (left.cardinality() <= FEW) {
            break;
          }
        }
      }
      return left.stream().toArray();
    }

    int requests() {
      return requests;
    }

    /** An index on more properties is likely to leave fewer partitions. */
    private List<Index> candidates(Catalog catalog) {
      return catalog.indexes().stream()
          .filter(index -> index.selective() && covers(index))
          .sorted(Comparator.comparingInt(index -> -index.properties().size()))
          .toList();
    }

    private boolean covers(Index index) {
      return switch (scan.spec()) {
        case ReadSpec.Scan vertices -> !index.onEdges() && index.labelOrType() == vertices.label();
        case ReadSpec.EdgeScan edges -> index.onEdges() && index.labelOrType() == edges.type();
        default -> false;
      };
    }

    private @Nullable BitSet locate(Index index, long[] sought) {
      recent.noteDemand();
      BitSet found = new BitSet();
      LongList partial =
          LongArrayList.toList(LongStream.of(sought).filter(Fingerprints::isPartial));
      LongList unknown = new LongArrayList(sought);
      unknown.removeIf(Fingerprints::isPartial);
      for (int copy = 0; copy < LocatorRing.COPIES && !unknown.isEmpty(); copy++) {
        unknown = ask(index.id(), unknown, partial, copy, found);
      }
      LongSet values = new LongOpenHashSet(sought);
      for (Change own : scan.ownChanges()) {
        Fingerprints.ofChange(
            index,
            own,
            written -> {
              if (values.contains(written)) {
                found.set(own.vertex().partition(scan.partitionCount()));
              }
            });
      }
      return unknown.isEmpty() ? found : null;
    }

    /** Asks one locator of each value, adds what they say, and returns the values left unknown. */
    private LongList ask(int index, LongList sought, LongList partial, int copy, BitSet found) {
      ring = ring.at(routing.get().image());
      LongList unknown = new LongArrayList();
      Map<ReadLink, LongList> shares = new LinkedHashMap<>();
      for (long fingerprint : sought) {
        ReadLink link = healthyLinkTo(ring.locatorOf(fingerprint, copy));
        (link == null ? unknown : shares.computeIfAbsent(link, _ -> new LongArrayList()))
            .add(fingerprint);
      }
      if (shares.size() > Math.max(FEW, ring.members().size() / 2)) {
        return sought;
      }

      shares.values().forEach(share -> share.addAll(partial));
      for (Question question : askAll(index, shares)) {
        Locate.Locations answer = question.reply == null ? null : question.reply.locations();
        if (answer != null
            && version.getAsLong() >= answer.since()
            && recent.addWrittenAfter(answer.through(), index, question.fingerprints, found)) {
          Arrays.stream(answer.partitions()).forEach(found::set);
        } else {
          unknown.addElements(
              unknown.size(),
              question.fingerprints,
              0,
              question.fingerprints.length - partial.size());
        }
      }
      return unknown;
    }

    private @Nullable ReadLink healthyLinkTo(@Nullable NodeInfo node) {
      ReadLink link = node == null ? null : links.to(node);
      if (link == null || link.health.isHealthy()) {
        return link;
      }
      links.probeIfDue(link, loop.nowNanos());
      return null;
    }

    private List<Question> askAll(int index, Map<ReadLink, LongList> shares) {
      List<Question> asked = new ArrayList<>();
      shares.forEach((link, share) -> {
        Question question = new Question(links.newRequestId(), link, share.toLongArray(), lifeline);
        asked.add(question);
        inFlight.put(question.id, question);
        ReadLink.Way way = link.forShortReads();
        way.peer.send(new Locate(question.id, link.node.process(), index, question.fingerprints));
        way.sent(question.id, loop.nowNanos());
      });
      requests += asked.size();
      try {
        lifeline.awaitAtMost(
            Stage.READ_TRIP,
            ReadLinks.FIRST_PATIENCE_NANOS,
            () -> asked.stream().allMatch(Question::isOver));
      } finally {
        asked.forEach(question -> inFlight.remove(question.id));
      }
      return asked;
    }
  }
}
