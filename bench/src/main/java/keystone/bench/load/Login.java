package keystone.bench.load;

import java.util.Map;

/** What a Bolt connection signs in with. */
public record Login(String user, String password) {
  public static final Login NONE = new Login("", "");

  /** A user whose password is in {@code KEYSTONE_PASSWORD}, where no process list shows it. */
  public static Login fromEnvironment(String user) {
    String password = System.getenv("KEYSTONE_PASSWORD");
    if (password == null) {
      throw new IllegalArgumentException(
          "set KEYSTONE_PASSWORD to the password of the user " + user);
    }
    return new Login(user, password);
  }

  /** The statement that creates this user. */
  public String creation(String role) {
    return "CALL keystone.setUser('%s', {password: '%s', role: '%s'})"
        .formatted(user, password.replace("\\", "\\\\").replace("'", "\\'"), role);
  }

  Map<String, String> token() {
    return user.isEmpty()
        ? Map.of("scheme", "none")
        : Map.of("scheme", "basic", "principal", user, "credentials", password);
  }
}
