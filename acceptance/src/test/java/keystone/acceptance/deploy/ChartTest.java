package keystone.acceptance.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabric8.kubernetes.api.model.HasMetadata;
import java.lang.reflect.Method;
import java.util.List;
import keystone.acceptance.Keystone;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ChartTest {
  @Test
  void everyFieldIsOneThatKubernetesKnows() throws ReflectiveOperationException {
    List<HasMetadata> objects = Chart.render("storage.storageClass=fast");
    assertThat(objects.stream().map(HasMetadata::getKind))
        .containsOnly("Service", "ServiceAccount", "StatefulSet", "PodDisruptionBudget", "Job");
    assertKnown(objects);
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
