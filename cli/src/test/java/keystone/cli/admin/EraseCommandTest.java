package keystone.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Set;
import keystone.cli.CommandFailure;
import keystone.wire.storage.BucketResidue;
import org.junit.jupiter.api.Test;

final class EraseCommandTest {
  private static final BucketResidue UNTOLD =
      new BucketResidue(List.of(), List.of("It may have soft delete."));

  private final StringWriter printed = new StringWriter();

  @Test
  void whatTheStoreDoesNotTellIsNotClaimed() {
    assertThatThrownBy(() -> conclude(UNTOLD, false))
        .isInstanceOf(CommandFailure.class)
        .hasMessageContaining("--vouch-for-store");

    assertThat(printed.toString()).contains("soft delete").doesNotContain("Nothing");
  }

  @Test
  void anOperatorMayVouchForWhatTheStoreDoesNotTell() {
    conclude(UNTOLD, true);

    assertThat(printed.toString()).contains("soft delete").doesNotContain("Nothing");
  }

  @Test
  void whatTheStoreKeepsFailsTheCommand() {
    assertThatThrownBy(
            () -> conclude(new BucketResidue(List.of("It has versioning."), List.of()), true))
        .isInstanceOf(CommandFailure.class)
        .hasMessageContaining("not complete");
    assertThat(printed.toString()).contains("versioning").doesNotContain("Nothing");
  }

  private void conclude(BucketResidue residue, boolean vouched) {
    EraseCommand.conclude(new PrintWriter(printed), 7, Set.of(), residue, vouched);
  }
}
