package keystone.cli.shell;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Manages users, through the procedures that any driver can call. */
@Command(name = "user", description = "Manages who may sign in, and their rights.")
public final class UserCommands {
  private static final String ALL = "*";

  @Spec private CommandSpec spec;

  /** What {@code user set} can change. A flag that is left out changes nothing. */
  static final class Settings {
    @Option(
        names = "--password",
        description = "Set the password, from KEYSTONE_NEW_PASSWORD or the terminal.")
    private boolean password;

    @Option(names = "--team", description = "For a new user, the default is its own name.")
    private @Nullable String team;

    @Option(
        names = "--role",
        description = "read, write or admin. For a new user, the default is read.")
    private @Nullable String role;

    @Option(names = "--labels", split = ",", description = "The only labels allowed, or * for all.")
    private @Nullable List<String> labels;

    @Option(
        names = "--types",
        split = ",",
        description = "The only edge types allowed, or * for all.")
    private @Nullable List<String> types;

    @Option(names = "--isolation", description = "serializable, snapshot, or team for its team's.")
    private @Nullable String isolation;

    private Map<String, @Nullable Object> toMap() {
      Map<String, @Nullable Object> given = new HashMap<>();
      given.put(
          "password", password ? Secrets.password("KEYSTONE_NEW_PASSWORD", "New password") : null);
      given.put("team", team);
      given.put("role", role);
      given.put("labels", labels);
      given.put("types", types);
      given.values().removeIf(value -> value == null);
      given.replaceAll((_, value) -> List.of(ALL).equals(value) ? null : value);
      if (isolation != null) {
        given.put("isolation", isolation.equals("team") ? null : isolation);
      }
      return given;
    }
  }

  @Command(name = "set", description = "Creates a user, which takes --password, or changes one.")
  void set(
      @Mixin ClientOptions client,
      @Parameters(paramLabel = "NAME") String name,
      @Mixin Settings settings) {
    client.run(
        spec,
        "CALL keystone.setUser($name, $settings)",
        Map.of("name", name, "settings", settings.toMap()));
  }

  @Command(name = "drop", description = "Removes a user. Its next statement fails.")
  void drop(@Mixin ClientOptions client, @Parameters(paramLabel = "NAME") String name) {
    client.run(spec, "CALL keystone.dropUser($name)", Map.of("name", name));
  }

  @Command(name = "list", description = "Lists the users.")
  void list(@Mixin ClientOptions client) {
    client.run(spec, "CALL keystone.users()", Map.of());
  }
}
