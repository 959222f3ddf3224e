package keystone.acceptance.tck;

import static org.assertj.core.api.Assertions.assertThat;

import io.cucumber.messages.types.Pickle;
import java.util.List;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.Test;

/** The openCypher TCK over Bolt: each scenario passes or is refused as unsupported. */
class TckTest {
  private static final int SCENARIOS = 3_897;

  /** Raise this as support grows, so that nothing that passes can slip into being refused. */
  private static final int AT_LEAST_PASSING = 3_847;

  @Test
  void noScenarioGetsAWrongAnswer() throws Exception {
    List<Pickle> scenarios = Kit.scenarios();
    assertThat(scenarios).hasSize(SCENARIOS);
    try (TestCluster cluster = TestCluster.start(8)) {
      Conformance result = Conformance.measure(cluster.driver(), scenarios);
      System.out.println("openCypher TCK: " + result);
      assertThat(result.wrong()).isEmpty();
      assertThat(result.passed()).isGreaterThanOrEqualTo(AT_LEAST_PASSING);
    }
  }
}
