package keystone.blob.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StoreAddressesTest {
  private final StoreAddresses addresses =
      new StoreAddresses(_ ->
          Stream.of(1, 2, 3)
              .map(last -> InetAddress.ofLiteral("127.0.0." + last))
              .toArray(InetAddress[]::new));

  @Test
  void connectionsTakeTheAddressesInTurnAndOneThatFailedLast() throws Exception {
    assertThat(Stream.of(order(), order(), order())).containsExactly("123", "231", "312");
    addresses.failed(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 443));
    assertThat(Stream.of(order(), order(), order())).containsExactly("231", "231", "321");
  }

  private String order() throws UnknownHostException {
    return addresses.lookUp("store", 443).stream()
        .map(each -> String.valueOf(each.getAddress().getAddress()[3]))
        .collect(Collectors.joining());
  }
}
