package keystone.proxy.bolt;

import static keystone.proxy.bolt.RawClient.BEGIN;
import static keystone.proxy.bolt.RawClient.LOGOFF;
import static keystone.proxy.bolt.RawClient.LOGON;
import static keystone.proxy.bolt.RawClient.RESET;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whatever state it comes in, nothing after a LOGOFF runs as the previous user. */
class ChangeOfUserTest {
  private static final Map<String, String> ANA = Map.of("principal", "ana", "credentials", "a");

  private final RawClient client = RawClient.signedIn();

  enum Before {
    READY,
    FAILED,
    IN_TRANSACTION,
    STREAMING
  }

  @BeforeEach
  void signInAsRoot() {
    client.add(LOGOFF).add(LOGON, Map.of("principal", "root", "credentials", "r")).exchange();
  }

  @ParameterizedTest
  @EnumSource
  void aResetBehindItDoesNotUndoIt(Before before) {
    reach(before);
    assertThat(client.add(LOGOFF).add(LOGON, ANA).add(RESET).briefly())
        .containsExactly("ok", "ok", "ok");
    assertThat(client.run("echo", 1L).pull(-1).briefly()).contains("[1]");
    assertThat(client.database.users).containsExactly("ana");
  }

  @ParameterizedTest
  @EnumSource(names = "READY", mode = EnumSource.Mode.EXCLUDE)
  void outOfTurnItClosesTheConnection(Before before) {
    reach(before);
    assertThat(client.add(LOGOFF).add(LOGON, ANA).briefly()).containsExactly("Invalid");
    assertClosed();
  }

  @ParameterizedTest
  @EnumSource
  void aResetIsNoSignIn(Before before) {
    reach(before);
    client.add(LOGOFF).add(RESET).exchange();
    assertClosed();
  }

  @ParameterizedTest
  @EnumSource
  void aLogonWithoutItClosesTheConnection(Before before) {
    reach(before);
    client.add(LOGON, ANA).add(RESET).exchange();
    assertClosed();
  }

  private void reach(Before before) {
    switch (before) {
      case READY -> {}
      case FAILED -> client.run("fail", 0L).pull(-1).exchange();
      case IN_TRANSACTION -> client.add(BEGIN, Map.of()).exchange();
      case STREAMING -> client.run("count", 5L).pull(1).exchange();
    }
    client.database.users.clear();
  }

  private void assertClosed() {
    assertThat(client.channel.isOpen()).isFalse();
    assertThat(client.database.open).isZero();
    assertThat(client.database.users).isEmpty();
  }
}
