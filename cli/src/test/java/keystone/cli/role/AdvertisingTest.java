package keystone.cli.role;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import keystone.cli.CommandFailure;
import keystone.wire.Address;
import org.junit.jupiter.api.Test;

final class AdvertisingTest {
  private static final Address EVERYWHERE = Address.parse("0.0.0.0:7687");

  @Test
  void aGivenAddressWinsOverTheListeningOne() {
    Address named = Address.parse("db1:17687");
    assertThat(Advertising.of(EVERYWHERE, named, "--advertise")).isEqualTo(named);
    assertThat(Advertising.of(named, null, "--advertise")).isEqualTo(named);
  }

  @Test
  void aWildcardIsNeverAdvertised() {
    for (String text : new String[] {"0.0.0.0:7687", "[::]:7687", ":::7687"}) {
      Address wildcard = Address.parse(text);
      assertThatThrownBy(() -> Advertising.of(wildcard, wildcard, "--advertise"))
          .hasMessageContaining("--advertise needs an address");
      try {
        Address chosen = Advertising.of(wildcard, null, "--advertise");
        assertThat(chosen.isWildcard()).isFalse();
        assertThat(chosen.port()).isEqualTo(7687);
      } catch (CommandFailure onAMachineWithoutAName) {
        assertThat(onAMachineWithoutAName).hasMessageContaining("needs --advertise");
      }
    }
  }
}
