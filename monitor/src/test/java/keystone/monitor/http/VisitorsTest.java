package keystone.monitor.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.util.List;
import java.util.Set;
import keystone.proxy.access.Identity;
import keystone.proxy.access.Origins;
import org.junit.jupiter.api.Test;

final class VisitorsTest {
  private static final Origins TLS = new Origins(true, List.of(), Set.of());

  @Test
  void anExposedPageAsksForSignInEvenWhereTheBoltPortWouldNot() {
    assertThat(new Visitors(TLS, false).signIn(EmptyHttpHeaders.INSTANCE, _ -> Identity.ANONYMOUS))
        .isEqualTo(Identity.ANONYMOUS);
    assertThatThrownBy(() ->
            new Visitors(TLS, true).signIn(EmptyHttpHeaders.INSTANCE, _ -> Identity.ANONYMOUS))
        .hasMessageContaining("Sign in");
  }
}
