package keystone.cli.role;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import keystone.directory.DirectorySettings;
import keystone.wire.Address;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

final class DirectoryCommandTest {
  @Test
  void aMemberBehindAddressTranslationFindsItsPlaceByWhatItAdvertises() {
    DirectorySettings settings = parse("--listen 0.0.0.0:7000 --advertise b:7600");
    assertThat(settings.position()).isEqualTo(1);
    assertThat(settings.listen()).isEqualTo(new Address("0.0.0.0", 7000));
  }

  @Test
  void anyOtherByWhereItListens() {
    assertThat(parse("--listen c:7600").position()).isEqualTo(2);
    assertThatThrownBy(() -> parse("--listen 0.0.0.0:7600"))
        .hasMessageContaining("not among the members");
  }

  private static DirectorySettings parse(String flags) {
    String all = "--dir folder --members a:7600,b:7600,c:7600 " + flags;
    return CommandLine.populateCommand(new DirectoryCommand(), all.split(" ", -1)).settings();
  }
}
