package keystone.wire;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class AddressTest {
  @ParameterizedTest
  @ValueSource(strings = {"::1:7687", "[::1]:7687"})
  void anIpv6HostReachesDriversInBrackets(String text) {
    Address address = Address.parse(text);
    assertThat(address).hasToString("[::1]:7687").isEqualTo(new Address("::1", 7687));
    assertThat(address.isLoopback()).isTrue();
    assertThat(Address.parse(":::7687").isWildcard()).isTrue();
  }
}
