package keystone.proxy.access;

import static keystone.proxy.access.Settings.invalid;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import keystone.model.access.Action;
import keystone.model.catalog.Isolation;
import keystone.model.catalog.Team;
import keystone.query.graph.Teams;
import keystone.wire.directory.AccountChange;

/** Administrators manage every team. Anyone else sees only its own. */
public final class TeamChanges implements Teams {
  private static final Set<String> SETTINGS =
      Set.of("share", "cpuMillis", "coldReads", "memoryBytes", "names", Isolation.SETTING);
  private static final long MIN_MEMORY_BYTES = 1 << 20;
  private static final long MAX_QUOTA = 1L << 50;

  private final Identity actor;
  private final Clearance rights;
  private final AccountEdit.Holder edits;

  public TeamChanges(Identity actor, Clearance rights, AccountEdit.Holder edits) {
    this.actor = actor;
    this.rights = rights;
    this.edits = edits;
  }

  @Override
  public List<Team> list() {
    boolean all = rights.uses(Action.ALL_DBMS_PRIVILEGES, "see other teams");
    return edits.accounts().teams().stream()
        .filter(team -> all || team.name().equals(actor.team()))
        .toList();
  }

  @Override
  public void set(String name, Map<?, ?> settings) {
    rights.require(Action.ALL_DBMS_PRIVILEGES, "change teams");
    if (!settings.keySet().stream().allMatch(SETTINGS::contains)) {
      throw invalid(
          "A team's settings are share, cpuMillis, coldReads, memoryBytes, names and isolation");
    }
    edits.hold(List.of("setTeam", name, settings), () -> setting(name, settings));
  }

  @Override
  public void drop(String name) {
    rights.require(Action.ALL_DBMS_PRIVILEGES, "change teams");
    edits.hold(
        List.of("dropTeam", name),
        () ->
            new AccountEdit(
                new AccountChange.ReplaceTeam(existing(name), null), "dropped the team " + name));
  }

  private AccountEdit setting(String name, Map<?, ?> settings) {
    Team old = existing(name);
    Team team =
        new Team(
            old.id(),
            name,
            settings.containsKey("share")
                ? (int) number(settings, "share", 1, Team.MAX_SHARE)
                : old.share(),
            quota(settings, "cpuMillis", 1, old.cpuMillis()),
            quota(settings, "coldReads", 1, old.coldReads()),
            quota(settings, "memoryBytes", MIN_MEMORY_BYTES, old.memoryBytes()),
            quota(settings, "names", 1, old.names()),
            old.namesUsed(),
            Objects.requireNonNullElse(
                Settings.isolation(settings, old.isolation(), edits), Isolation.SNAPSHOT));
    return new AccountEdit(new AccountChange.ReplaceTeam(old, team), "set the team " + team);
  }

  private Team existing(String name) {
    Team team = edits.accounts().team(name);
    if (team == null) {
      throw invalid("There is no team named " + name + ". A team is made with its first user");
    }
    return team;
  }

  private static long quota(Map<?, ?> settings, String key, long least, long old) {
    if (!settings.containsKey(key)) {
      return old;
    }
    return settings.get(key) == null ? Team.NO_QUOTA : number(settings, key, least, MAX_QUOTA);
  }

  /** JavaScript's driver sends every number as a float. */
  private static long number(Map<?, ?> settings, String key, long least, long most) {
    if (settings.get(key) instanceof Number number
        && number.doubleValue() == Math.rint(number.doubleValue())
        && number.longValue() >= least
        && number.longValue() <= most) {
      return number.longValue();
    }
    throw invalid(key + " must be a whole number from " + least + " to " + most);
  }
}
