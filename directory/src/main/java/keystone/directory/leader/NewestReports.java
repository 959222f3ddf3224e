package keystone.directory.leader;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.directory.state.NotedObject;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.LogPosition;
import keystone.wire.directory.NewObject;
import keystone.wire.directory.NewestOfAll;
import keystone.wire.directory.NodeInfo;

/**
 * Picks the newest of the objects that the live nodes report. A recent copy of the bucket may lack
 * nothing of one node's own, and that node must not flush there while the others refuse to (B2).
 * They are logged, so that those of a partition whose nodes are all down still count.
 */
final class NewestReports {
  /** An object, with the number of the report that first named it. */
  private record Heard(NewObject object, long since) {}

  private record Report(int incarnation, List<Heard> objects) {}

  /** The order of arrival shows the latest upload, but says nothing after a start. */
  private static final List<Comparator<Heard>> ORDERS =
      List.of(
          comparing((Heard at) -> at.object.missing()).thenComparingLong(Heard::since),
          comparingLong(at -> at.object.version()),
          comparingLong(at -> at.object.writtenMillis()));

  private final DirectoryState state;
  private final Rounds rounds;
  private final Map<Integer, Report> byNode = new HashMap<>();
  private long reports;
  private NewestOfAll newest = NewestOfAll.UNKNOWN;
  private boolean noting;

  NewestReports(DirectoryState state, Rounds rounds) {
    this.state = state;
    this.rounds = rounds;
  }

  NewestOfAll newest() {
    return newest;
  }

  /** An old folder names objects that have rightly been deleted since, so it does not count. */
  void heard(NodeInfo node, List<NewObject> objects, List<LogPosition> runs) {
    Report last = byNode.get(node.id());
    Map<String, Long> sinceByName = new HashMap<>();
    if (last != null) {
      last.objects.forEach(known -> sinceByName.put(known.object.name(), known.since));
    }
    reports++;
    List<Heard> heard = new ArrayList<>(objects.size());
    for (NewObject object : objects) {
      if (!isOfOldFolder(object, node, runs)) {
        heard.add(new Heard(object, sinceByName.getOrDefault(object.name(), reports)));
      }
    }
    byNode.put(node.id(), new Report(node.incarnation(), heard));
  }

  /** What a process that is down has named may since have been replaced by its peers. */
  void check() {
    ClusterImage image = state.image();
    byNode
        .entrySet()
        .removeIf(entry ->
            !image.node(entry.getKey()).alive()
                || image.node(entry.getKey()).incarnation() != entry.getValue().incarnation);
    Stream<NotedObject> reported =
        byNode.values().stream()
            .flatMap(report -> report.objects.stream())
            .collect(groupingBy(heard -> heard.object.endpoint()))
            .values()
            .stream()
            .flatMap(all -> ORDERS.stream().map(order -> Collections.max(all, order).object))
            .map(object -> new NotedObject(object.partition(), object.name()));
    List<NotedObject> all =
        Stream.concat(reported, state.newestObjects().stream().filter(this::isUnheard))
            .distinct()
            .toList();
    newest =
        new NewestOfAll(
            all.stream().map(NotedObject::name).toList(),
            image.nodes().stream()
                .allMatch(node -> !node.alive() || byNode.containsKey(node.id())));
    if (!noting && !all.equals(state.newestObjects())) {
      noting = true;
      rounds.propose(new Command.NoteNewestObjects(all));
      rounds.afterNext(_ -> noting = false);
    }
  }

  /** A member that has restarted may have an empty folder, so only a live copy counts. */
  private boolean isUnheard(NotedObject object) {
    return state.image().placement(object.partition()).inSync().stream()
        .noneMatch(copy -> state.image().isAlive(copy) && byNode.containsKey(copy.node()));
  }

  /** The process that reports may have written more since, so only an earlier one's run counts. */
  private boolean isOfOldFolder(NewObject object, NodeInfo node, List<LogPosition> runs) {
    return object.incarnation() != node.incarnation()
        && state.logPositions().isAheadOf(object.incarnation(), runs);
  }
}
