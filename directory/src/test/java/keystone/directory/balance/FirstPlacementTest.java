package keystone.directory.balance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FirstPlacementTest {
  @Test
  void aNodesPartitionsHaveItsPeersAsSuccessorsAlike() {
    SplittableRandom random = new SplittableRandom(1);
    List<NodeLoads.Tally> tallies =
        IntStream.range(0, 4).mapToObj(node -> new NodeLoads.Tally(node, "", true)).toList();

    Map<List<Integer>, Long> successions =
        FirstPlacement.of(192, new NodeLoads(tallies, random), random).stream()
            .collect(Collectors.groupingBy(all -> all.subList(0, 2), Collectors.counting()));

    assertThat(successions.values()).hasSize(12).allMatch(count -> count >= 14 && count <= 18);
  }

  @ParameterizedTest
  @CsvSource({
    "3, 1, 1024, 2",
    "4, 1, 1024, 3",
    "48, 3, 1024, 4",
    "48, 1, 1024, 5",
    "50, 3, 1024, 12",
    "999, 3, 16384, 4",
    "1000, 3, 16384, 12",
    "100, 5, 16384, 20"
  })
  void nodesHaveEvenLoadsAndFewPeers(int nodes, int zones, int partitions, int mostMeanPeers) {
    SplittableRandom random = new SplittableRandom(nodes);
    List<NodeLoads.Tally> tallies =
        IntStream.range(0, nodes)
            .mapToObj(node -> new NodeLoads.Tally(node, zones == 1 ? "" : "z" + node % zones, true))
            .toList();
    List<Set<Integer>> peers = Stream.<Set<Integer>>generate(HashSet::new).limit(nodes).toList();

    for (List<Integer> targets :
        FirstPlacement.of(partitions, new NodeLoads(tallies, random), random)) {
      assertThat(targets).hasSize(3).doesNotHaveDuplicates();
      assertThat(targets.stream().map(node -> node % zones).distinct()).hasSize(Math.min(3, zones));
      targets.forEach(node -> peers.get(node).addAll(targets));
    }

    assertThat(peers.stream().mapToInt(set -> set.size() - 1).average().orElseThrow())
        .isLessThanOrEqualTo(mostMeanPeers);
    for (int zone = 0; zone < zones; zone++) {
      int wanted = zone;
      IntSummaryStatistics copies =
          tallies.stream()
              .filter(tally -> tally.node % zones == wanted)
              .mapToInt(tally -> (int) tally.load)
              .summaryStatistics();
      assertThat(copies.getMax() - copies.getMin()).isLessThanOrEqualTo(1);
    }
  }
}
