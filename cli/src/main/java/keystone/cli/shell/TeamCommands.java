package keystone.cli.shell;

import java.util.HashMap;
import java.util.Map;
import keystone.cli.Units;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Manages teams, through the procedures that any driver can call. */
@Command(name = "team", description = "Manages teams' shares and quotas.")
public final class TeamCommands {
  @Spec private CommandSpec spec;

  /** What {@code team set} can change. A flag that is left out changes nothing. */
  static final class Settings {
    @Option(names = "--share", description = "Its weight when teams compete (at first 100).")
    private @Nullable Long share;

    // This quota and the next two hold a team to a fixed amount, even on an idle cluster. They are
    // off because shares already protect the other teams, and let a team use what is spare. Set one
    // to cap a team's cost. What they gain over shares was not measured. See
    // journal/fair-shares.md.
    @Option(
        names = "--cpu-millis",
        paramLabel = "N",
        description = "Processor time a second, in the whole cluster; 0 for no quota.")
    private @Nullable Long cpuMillis;

    @Option(
        names = "--cold-reads",
        paramLabel = "N",
        description = "Cold reads a second, in the whole cluster; 0 for no quota.")
    private @Nullable Long coldReads;

    @Option(
        names = "--memory",
        paramLabel = "SIZE",
        converter = Units.Bytes.class,
        description = "Memory for its transactions, in each proxy; 0 for no quota.")
    private @Nullable Long memoryBytes;

    @Option(
        names = "--names",
        paramLabel = "N",
        description =
            "How many labels, types and property names it may make (at first 2000); 0 for no quota.")
    private @Nullable Long names;

    @Option(names = "--isolation", description = "serializable or snapshot (at first snapshot).")
    private @Nullable String isolation;

    private Map<String, @Nullable Object> toMap() {
      Map<String, @Nullable Object> given = new HashMap<>();
      given.put("cpuMillis", cpuMillis);
      given.put("coldReads", coldReads);
      given.put("memoryBytes", memoryBytes);
      given.put("names", names);
      given.put("isolation", isolation);
      given.values().removeIf(value -> value == null);
      given.replaceAll((_, quota) -> Long.valueOf(0).equals(quota) ? null : quota);
      if (share != null) {
        given.put("share", share);
      }
      return given;
    }
  }

  @Command(name = "set", description = "Changes a team's share, quotas or isolation.")
  void set(
      @Mixin ClientOptions client,
      @Parameters(paramLabel = "NAME") String name,
      @Mixin Settings settings) {
    client.run(
        spec,
        "CALL keystone.setTeam($name, $settings)",
        Map.of("name", name, "settings", settings.toMap()));
  }

  @Command(name = "drop", description = "Removes a team that has no users.")
  void drop(@Mixin ClientOptions client, @Parameters(paramLabel = "NAME") String name) {
    client.run(spec, "CALL keystone.dropTeam($name)", Map.of("name", name));
  }

  @Command(name = "list", description = "Lists the teams.")
  void list(@Mixin ClientOptions client) {
    client.run(spec, "CALL keystone.teams()", Map.of());
  }
}
