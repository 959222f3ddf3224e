package keystone.blob;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import keystone.model.catalog.Team;
import org.junit.jupiter.api.Test;

class TeamQueueTest {
  private static final int HEAVY = Team.withDefaults(1, "heavy").badge();
  private static final int LIGHT = Team.withDefaults(2, "light").badge();
  private static final long SECOND = 1_000_000_000;

  private final TeamQueue<String> queue = new TeamQueue<>();

  @Test
  void aLightTeamPassesAHeavyOneWhoseNewestQueryIsShedFirstAndWhole() {
    for (String query : List.of("old", "old", "old", "new", "new")) {
      queue.add(query, HEAVY, query.equals("old") ? SECOND : 2 * SECOND);
    }
    queue.add("light", LIGHT, 3 * SECOND);
    assertThat(queue.remove()).isEqualTo("old");
    queue.charge(HEAVY, 1 << 20);

    List<String> shed = new ArrayList<>();
    assertThat(queue.shedLastQuery(shed::add)).isTrue();
    assertThat(queue.shedLastQuery(shed::add)).as("the oldest is spared").isFalse();

    assertThat(shed).containsExactly("new", "new");
    assertThat(List.of(queue.remove(), queue.remove())).containsExactly("light", "old");
  }
}
