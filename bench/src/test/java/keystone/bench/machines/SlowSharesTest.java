package keystone.bench.machines;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SlowSharesTest {
  @Test
  void theStagesOfSlowReadsArePrintedLongestFirst() {
    List<Sample> samples = List.of(sample(0, 0), sample(1000, 1));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Map<String, Double> growth = Sample.growth(samples, 0, 1000);

    SlowShares.print(growth, new PrintStream(out, true, UTF_8));

    assertThat(out.toString(UTF_8).lines().map(line -> line.replaceAll(" +", " ")))
        .containsExactly(
            "40 reads over 50 ms % of time ms each", "version 75.0 75.0", "hedge 25.0 25.0");
    assertThat(growth).containsEntry("proxy loop_stall_seconds:io", 2.0);
  }

  private static Sample sample(long millis, int scale) {
    String metrics =
        """
        keystone_loop_stall_seconds_sum{loop="io"} %d
        keystone_proxy_slow_reads_total %d
        keystone_proxy_slow_read_seconds_total{stage="commit"} 0.0
        keystone_proxy_slow_read_seconds_total{stage="hedge"} %d
        keystone_proxy_slow_read_seconds_total{stage="version"} %d
        keystone_proxy_slow_writes_total 0.0
        """
            .formatted(2 * scale, 40 * scale, scale, 3 * scale);
    Map<String, Double> counters = new HashMap<>();
    Meter.countersIn(metrics).forEach((name, value) -> counters.put("proxy " + name + " a", value));
    return new Sample(millis, "proxy", counters);
  }
}
