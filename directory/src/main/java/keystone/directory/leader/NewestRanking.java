package keystone.directory.leader;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import keystone.directory.state.NotedObject;
import keystone.wire.directory.NewObject;

/** The objects that the nodes report at one endpoint, in each order in which one can be newest. */
final class NewestRanking {
  /** An object, with a number that rises as nodes first name theirs. */
  record Heard(NewObject object, long since) {}

  /** The order of arrival shows the latest upload, but says nothing after a start. */
  private static final List<Comparator<Heard>> ORDERS =
      List.of(
          comparing(at -> at.object.missing()),
          comparingLong(at -> at.object.version()),
          comparingLong(at -> at.object.writtenMillis()));

  private final List<TreeSet<Heard>> ranks =
      ORDERS.stream().map(order -> new TreeSet<>(order.thenComparingLong(Heard::since))).toList();

  void add(Heard heard) {
    ranks.forEach(rank -> rank.add(heard));
  }

  void remove(Heard heard) {
    ranks.forEach(rank -> rank.remove(heard));
  }

  List<NotedObject> newest() {
    return ranks.stream()
        .filter(rank -> !rank.isEmpty())
        .map(rank -> rank.last().object)
        .map(object -> new NotedObject(object.partition(), object.name()))
        .distinct()
        .toList();
  }
}
