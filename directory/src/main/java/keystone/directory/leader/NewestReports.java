package keystone.directory.leader;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import keystone.directory.leader.NewestRanking.Heard;
import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.directory.state.NotedObject;
import keystone.model.io.Level;
import keystone.wire.directory.BucketNews;
import keystone.wire.directory.BucketReport.Revision;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.NewObject;
import keystone.wire.directory.NodeInfo;
import org.jspecify.annotations.Nullable;

/**
 * Picks the newest of the objects that the live nodes report, and tells of them (B12). A recent
 * copy of the bucket may lack nothing of one node's own, and that node must not flush there while
 * the others refuse to. They are logged, so that those of a partition whose nodes are all down
 * still count.
 */
final class NewestReports {
  /** All that one process has reported, up to a revision. */
  private static final class Report {
    final int incarnation;
    final Map<Integer, List<Heard>> byEndpoint = new HashMap<>();

    /** Those of the node's earlier processes that its objects have named. */
    final Set<Integer> earlier = new HashSet<>();

    /** Those of them of which it has an old folder. */
    Set<Integer> outdated = Set.of();

    long revision;

    Report(int incarnation) {
      this.incarnation = incarnation;
    }
  }

  private final DirectoryState state;
  private final Rounds rounds;
  private final Map<Integer, Report> byNode = new HashMap<>();
  private final Map<Integer, NewestRanking> rankings = new HashMap<>();
  private final Set<Integer> reranked = new HashSet<>();

  /** As of the last check, as are the next two. */
  private final Map<Integer, List<NotedObject>> newestByEndpoint = new TreeMap<>();

  /** The log does not have their endpoints, so they go with the news of any. */
  private List<NotedObject> unheard = List.of();

  private boolean complete;
  private long objectsHeard;
  private boolean noting;

  NewestReports(DirectoryState state, Rounds rounds) {
    this.state = state;
    this.rounds = rounds;
  }

  /** Takes a heartbeat of a node's latest process, and returns the answer. */
  BucketNews answer(Heartbeat heartbeat, List<Integer> faulty) {
    List<NewObject> objects = heartbeat.bucket().newest();
    long revision = objects == null ? 0 : take(heartbeat, objects);
    List<Integer> asked = heartbeat.bucket().asked();
    return news(
        asked == null ? null : Stream.concat(asked.stream(), faulty.stream()).distinct().toList(),
        faulty,
        revision);
  }

  /** For an update that answers no report. */
  BucketNews unasked(List<Integer> faulty) {
    return state.image().has(Level.THIRD) ? BucketNews.NONE : news(null, faulty, 0);
  }

  BucketNews newsOf(int endpoint) {
    return news(List.of(endpoint), List.of(), 0);
  }

  private BucketNews news(@Nullable List<Integer> endpoints, List<Integer> faulty, long revision) {
    List<String> names = new ArrayList<>();
    for (int endpoint : endpoints == null ? newestByEndpoint.keySet() : endpoints) {
      newestByEndpoint.getOrDefault(endpoint, List.of()).forEach(at -> names.add(at.name()));
    }
    unheard.forEach(object -> names.add(object.name()));
    return new BucketNews(
        endpoints,
        names,
        complete,
        faulty,
        endpoints == null
            ? state.barriers().all()
            : endpoints.stream().map(state.barriers()::latest).filter(Objects::nonNull).toList(),
        revision);
  }

  /** Returns the revision that is now held. */
  private long take(Heartbeat heartbeat, List<NewObject> objects) {
    Revision revision = heartbeat.bucket().revision();
    Report report = byNode.get(heartbeat.node());
    if (report == null || report.incarnation != heartbeat.incarnation()) {
      if (!revision.isWhole()) {
        return 0;
      }
      if (report != null) {
        withdraw(report);
      }
      report = new Report(heartbeat.incarnation());
      byNode.put(heartbeat.node(), report);
    }
    if (revision.isWhole()
        || (revision.since() <= report.revision && report.revision < revision.number())) {
      revise(report, revision, objects);
    }
    judgeFolder(report, heartbeat);
    return report.revision;
  }

  private void revise(Report report, Revision revision, List<NewObject> objects) {
    Map<Integer, List<NewObject>> parts = objects.stream().collect(groupingBy(NewObject::endpoint));
    Collection<Integer> covered =
        revision.isWhole() ? report.byEndpoint.keySet() : revision.endpoints();
    covered.forEach(endpoint -> parts.putIfAbsent(endpoint, List.of()));
    parts.forEach((endpoint, part) -> replace(report, endpoint, part));
    report.revision = revision.number();
  }

  private void replace(Report report, int endpoint, List<NewObject> objects) {
    List<Heard> last = report.byEndpoint.getOrDefault(endpoint, List.of());
    List<Heard> next = objects.stream().map(object -> heard(object, last)).toList();
    if (!next.equals(last)) {
      last.forEach(rerank(endpoint)::remove);
      report.byEndpoint.put(endpoint, next);
      rank(report, endpoint, next);
    }
  }

  private Heard heard(NewObject object, List<Heard> last) {
    return new Heard(
        object,
        last.stream()
            .filter(known -> known.object().name().equals(object.name()))
            .mapToLong(Heard::since)
            .findAny()
            .orElseGet(() -> ++objectsHeard));
  }

  /** An old folder names objects that have rightly been deleted since, so it does not count. */
  private void rank(Report report, int endpoint, List<Heard> objects) {
    for (Heard heard : objects) {
      int incarnation = heard.object().incarnation();
      if (incarnation != report.incarnation) {
        report.earlier.add(incarnation);
      }
      if (!report.outdated.contains(incarnation)) {
        rerank(endpoint).add(heard);
      }
    }
  }

  /** The process that reports may have written more since, so only an earlier one's run counts. */
  private void judgeFolder(Report report, Heartbeat heartbeat) {
    Set<Integer> outdated =
        report.earlier.stream()
            .filter(earlier -> state.logPositions().isAheadOf(earlier, heartbeat.runs()))
            .collect(toSet());
    if (!outdated.equals(report.outdated)) {
      withdraw(report);
      report.outdated = outdated;
      report.byEndpoint.forEach((endpoint, objects) -> rank(report, endpoint, objects));
    }
  }

  private void withdraw(Report report) {
    report.byEndpoint.forEach((endpoint, objects) -> objects.forEach(rerank(endpoint)::remove));
  }

  private NewestRanking rerank(int endpoint) {
    reranked.add(endpoint);
    return rankings.computeIfAbsent(endpoint, _ -> new NewestRanking());
  }

  void check() {
    forgetTheDead();
    reranked.forEach(at -> newestByEndpoint.put(at, requireNonNull(rankings.get(at)).newest()));
    reranked.clear();
    unheard = state.newestObjects().stream().filter(this::isUnheard).toList();
    Set<NotedObject> all = new LinkedHashSet<>();
    newestByEndpoint.values().forEach(all::addAll);
    all.addAll(unheard);
    Set<NotedObject> noted = new LinkedHashSet<>(state.newestObjects());
    if (!noting && !all.equals(noted)) {
      noting = true;
      rounds.propose(
          state.image().has(Level.THIRD)
              ? new Command.ReviseNewestObjects(without(noted, all), without(all, noted))
              : new Command.NoteNewestObjects(List.copyOf(all)));
      rounds.afterNext(_ -> noting = false);
    }
  }

  private static List<NotedObject> without(Set<NotedObject> objects, Set<NotedObject> others) {
    return objects.stream().filter(object -> !others.contains(object)).toList();
  }

  /** What a process that is down has named may since have been replaced by its peers. */
  private void forgetTheDead() {
    complete = true;
    for (NodeInfo node : state.image().nodes()) {
      Report report = byNode.get(node.id());
      if (report != null && !(node.alive() && node.incarnation() == report.incarnation)) {
        withdraw(report);
        byNode.remove(node.id());
        report = null;
      }
      complete &= report != null || !node.alive();
    }
  }

  /** A member that has restarted may have an empty folder, so only a live copy counts. */
  private boolean isUnheard(NotedObject object) {
    ClusterImage image = state.image();
    return image.placement(object.partition()).inSync().stream()
        .noneMatch(copy -> image.isAlive(copy) && byNode.containsKey(copy.node()));
  }
}
