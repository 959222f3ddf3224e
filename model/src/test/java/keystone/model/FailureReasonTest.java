package keystone.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** What is quoted of a failure that follows something which stays. */
final class FailureReasonTest {
  @Test
  void keepsTheUsersOwnWords() {
    String text = "Locked, retry with order 4711. Nothing was applied, and was rolled back";

    assertThat(new KeystoneException(ErrorCode.PROCEDURE_CALL_FAILED, text).reason())
        .isEqualTo(text);
  }

  @Test
  void dropsTheWordOnWhatWasUndone() {
    String text = "The cluster is overloaded. Nothing was applied; retry";

    assertThat(new KeystoneException(ErrorCode.OVERLOADED, text).reason())
        .isEqualTo("The cluster is overloaded");
  }
}
