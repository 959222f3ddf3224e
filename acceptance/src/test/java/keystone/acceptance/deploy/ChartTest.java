package keystone.acceptance.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabric8.kubernetes.api.model.Container;
import io.fabric8.kubernetes.api.model.EnvVar;
import io.fabric8.kubernetes.api.model.HasMetadata;
import io.fabric8.kubernetes.api.model.PodSpec;
import io.fabric8.kubernetes.api.model.Probe;
import io.fabric8.kubernetes.api.model.TopologySpreadConstraint;
import io.fabric8.kubernetes.api.model.apps.StatefulSet;
import java.lang.reflect.Method;
import java.util.List;
import keystone.acceptance.Keystone;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ChartTest {
  @Test
  void everyFieldIsOneThatKubernetesKnows() throws ReflectiveOperationException {
    List<HasMetadata> objects = Chart.render("storage.storageClass=fast");
    assertThat(objects.stream().map(HasMetadata::getKind))
        .containsOnly("Service", "ServiceAccount", "StatefulSet", "PodDisruptionBudget", "Job");
    assertKnown(objects);
  }

  @Test
  void aProxyOutlastsCachesOfItsPeersOldAddress() {
    PodSpec proxy = podOf("proxy");
    assertThat(server(proxy).getLifecycle().getPreStop().getExec().getCommand())
        .containsExactly("sleep", "60");
    assertThat(proxy.getTerminationGracePeriodSeconds()).isGreaterThanOrEqualTo(60 + 75);
  }

  @Test
  void eachMemberWaitsForAZoneOfItsOwn() {
    TopologySpreadConstraint spread = podOf("directory").getTopologySpreadConstraints().getFirst();
    assertThat(spread.getMinDomains()).isEqualTo(3);
    assertThat(spread.getWhenUnsatisfiable()).isEqualTo("DoNotSchedule");
    assertThat(podOf("proxy").getTopologySpreadConstraints().getFirst().getMinDomains())
        .as("Kubernetes refuses it beside ScheduleAnyway")
        .isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"directory", "storage-a", "proxy"})
  void aServerThatHangsIsKilledSoon(String role) {
    Container server = server(podOf(role));
    assertThat(List.of(server.getStartupProbe(), server.getLivenessProbe()))
        .extracting(Probe::getTerminationGracePeriodSeconds)
        .containsOnly(5L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"directory", "storage-a", "proxy"})
  void threadsFollowTheCoresWhichNoQuotaLimits(String role) {
    Container server = server(podOf(role));
    assertThat(server.getResources().getLimits()).containsOnlyKeys("memory");
    assertThat(server.getEnv())
        .extracting(EnvVar::getName)
        .as("a variable can use only those before it")
        .endsWith("CORES", "KEYSTONE_JAVA_OPTIONS");
    assertThat(server.getEnv().getLast().getValue()).contains("-XX:ActiveProcessorCount=$(CORES)");
  }

  @ParameterizedTest
  @CsvSource({
    "image=, set image",
    "tlsSecret=, set tlsSecret",
    "zones={a}, set zones to three or more",
    "blob.bucket=, set blob.bucket",
    "blob.credentialsFrom=web_identity, set either",
    "admin.passwordSecret=, set admin.passwordSecret"
  })
  void aMissingValueIsNamed(String setting, String message) {
    Keystone.Outcome outcome = Chart.template(setting);
    assertThat(outcome.exitCode()).isNotZero();
    assertThat(outcome.err()).contains(message);
  }

  private static PodSpec podOf(String role) {
    return Chart.render("storage.nodesPerZone=1").stream()
        .filter(object -> object.getMetadata().getName().equals("graph-" + role))
        .filter(StatefulSet.class::isInstance)
        .map(set -> ((StatefulSet) set).getSpec().getTemplate().getSpec())
        .findAny()
        .orElseThrow();
  }

  private static Container server(PodSpec pod) {
    return pod.getContainers().getFirst();
  }

  /** The model is generated from Kubernetes' schema, and sets other fields aside. */
  private static void assertKnown(@Nullable Object value) throws ReflectiveOperationException {
    if (value instanceof List<?> list) {
      for (Object element : list) {
        assertKnown(element);
      }
    } else if (value != null && value.getClass().getName().startsWith("io.fabric8")) {
      for (Method getter : value.getClass().getDeclaredMethods()) {
        if (getter.getName().equals("getAdditionalProperties")) {
          assertThat(getter.invoke(value)).as(value.getClass().getName()).hasToString("{}");
        } else if (getter.getName().startsWith("get") && getter.getParameterCount() == 0) {
          assertKnown(getter.invoke(value));
        }
      }
    }
  }
}
