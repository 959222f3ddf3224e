package keystone.proxy.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.User;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DoorkeeperTest {
  @Test
  void withoutUsersOnlyALoopbackProxyLetsAnyoneIn() {
    assertThat(signIn(false)).isEqualTo(Identity.ANONYMOUS);
    assertThatThrownBy(() -> signIn(true)).hasMessageContaining("Sign in");
  }

  @Test
  void hashesAreSaltedAndTheDecoyMatchesNothing() {
    String stored = Passwords.hash("a password");
    assertThat(stored).isNotEqualTo(Passwords.hash("a password"));
    assertThat(Passwords.matches("a password", stored)).isTrue();
    assertThat(Passwords.matches("a passwore", stored)).isFalse();
    assertThat(Passwords.matches("", Passwords.DECOY)).isFalse();
  }

  @Test
  void aWrongPasswordIsHashedOnceForEachName() {
    Catalog catalog = withUser("ana", "a password");
    Doorkeeper door = new Doorkeeper(false);
    List<String> hashed = new ArrayList<>();
    for (String name : List.of("ana", "ana", "nobody", "nobody", "nobody else")) {
      Map<String, @Nullable Object> credentials =
          Map.of("scheme", "basic", "principal", name, "credentials", "an old password");
      assertThatThrownBy(() ->
              door.signIn(
                  credentials,
                  catalog,
                  () -> catalog,
                  test -> hashed.add(name) && test.getAsBoolean()))
          .hasMessageContaining("wrong");
    }
    assertThat(hashed).containsExactly("ana", "nobody", "nobody else");
  }

  private static Catalog withUser(String name, String password) {
    Catalog empty = Catalog.EMPTY;
    User user = new User(name, name, Passwords.hash(password), List.of("admin"));
    return new Catalog(
        1,
        0,
        empty.labels(),
        empty.types(),
        empty.properties(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(user),
        List.of(),
        0,
        0,
        List.of(),
        empty.fenceHistory(),
        empty.feed(),
        empty.access(),
        List.of());
  }

  private static Identity signIn(boolean exposed) {
    Map<String, @Nullable Object> credentials =
        Map.of("scheme", "basic", "principal", "neo4j", "credentials", "neo4j");
    return new Doorkeeper(exposed)
        .signIn(credentials, Catalog.EMPTY, () -> Catalog.EMPTY, BooleanSupplier::getAsBoolean);
  }
}
