package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import keystone.model.catalog.NameLimits;
import keystone.wire.directory.SessionCommand;
import org.junit.jupiter.api.Test;

final class FullNamesTest {
  private final CalmCluster cluster = new CalmCluster(2);

  @Test
  void aVertexIsDeletedThoughNoNameIsLeftForStamps() {
    cluster.run(0, "CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS KEY");
    cluster.run(0, "CREATE (:A {id: 1})");
    List<String> rest = IntStream.range(1, NameLimits.MAX_NAMES).mapToObj(i -> "p" + i).toList();
    cluster.administer(
        all -> all.change(new SessionCommand.MakeTokens(List.of(), List.of(), rest)));

    cluster.run(0, "MATCH (a:A) DELETE a");

    assertThat(cluster.run(1, "MATCH (a:A) RETURN count(a)")).isEqualTo("[0]");
  }
}
