package keystone.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LateCompilersTest {
  private final HotSpotDiagnosticMXBean jvm =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);

  @Test
  void theJvmSeesItsThresholdsRiseAndComeBackAndNoOtherChange() {
    List<String> usual = tierFlags();

    LateCompilers thresholds = new LateCompilers(Duration.ofSeconds(3));
    assertThat(valueOf("Tier4InvocationThreshold")).isEqualTo("64000");
    assertThat(valueOf("Tier3BackEdgeThreshold")).isEqualTo("80000");

    int seconds = 0;
    while (thresholds.lower(Duration.ofSeconds(seconds))) {
      seconds++;
    }
    assertThat(seconds).isBetween(1, 30);
    assertThat(tierFlags()).contains("Tier4LoadFeedback=3").isEqualTo(usual);
  }

  private List<String> tierFlags() {
    return JvmFlags.startingWith("Tier").keySet().stream()
        .filter(name -> name.endsWith("Threshold") || name.endsWith("Feedback"))
        .sorted()
        .map(name -> name + "=" + valueOf(name))
        .toList();
  }

  private String valueOf(String flag) {
    return jvm.getVMOption(flag).getValue();
  }
}
