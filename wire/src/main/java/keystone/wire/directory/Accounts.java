package keystone.wire.directory;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Team;
import keystone.model.catalog.User;
import org.jspecify.annotations.Nullable;

/**
 * Users and teams under a series of changes: in the directory, and beforehand in the transaction
 * that makes them. A change that is refused throws, and leaves this unfit for use.
 */
public final class Accounts {
  private static final int MAX_USERS = 10_000;
  private static final int MAX_TEAMS = 10_000;

  private final List<User> users;
  private final List<Team> teams;

  public Accounts(Catalog catalog) {
    this(new ArrayList<>(catalog.users()), new ArrayList<>(catalog.teams()));
  }

  /** Changes these lists, which are in the order of their names. */
  public Accounts(List<User> users, List<Team> teams) {
    this.users = users;
    this.teams = teams;
  }

  public List<User> users() {
    return List.copyOf(users);
  }

  public List<Team> teams() {
    return List.copyOf(teams);
  }

  public @Nullable User user(String name) {
    return users.stream().filter(user -> user.name().equals(name)).findAny().orElse(null);
  }

  public @Nullable Team team(String name) {
    return teams.stream().filter(team -> team.name().equals(name)).findAny().orElse(null);
  }

  /** Refuses it unless its user or team is as it was seen. */
  public void apply(SessionCommand.AccountChange change) {
    apply(change, false);
  }

  /** For a change that is logged by itself, as formats 1 and 2 have them: it may be a repeat. */
  public void applyOrRepeat(SessionCommand.AccountChange change) {
    apply(change, true);
  }

  private void apply(SessionCommand.AccountChange change, boolean mayRepeat) {
    switch (change) {
      case SessionCommand.ReplaceUser user -> replaceUser(user, mayRepeat);
      case SessionCommand.ReplaceTeam team -> replaceTeam(team, mayRepeat);
    }
  }

  private void replaceUser(SessionCommand.ReplaceUser change, boolean mayRepeat) {
    User current = user(change.name());
    if (!Objects.equals(current, change.seen())
        && !(mayRepeat && Objects.equals(current, change.user()))) {
      throw new KeystoneException(
          ErrorCode.CONFLICT,
          "Someone else has just changed that user. Nothing was applied; retry");
    }
    users.remove(current);
    if (change.user() != null) {
      users.add(change.user());
      users.sort(Comparator.comparing(User::name));
      requireTeam(change.user().team());
    }
    if (users.stream().noneMatch(user -> user.role() == User.Role.ADMIN)) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "The first user must have the role admin, and one such user must remain");
    }
    if (users.size() > MAX_USERS) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED, "A database may have at most " + MAX_USERS + " users");
    }
  }

  private void replaceTeam(SessionCommand.ReplaceTeam change, boolean mayRepeat) {
    String name = change.seen().name();
    Team current = team(name);
    // The team may have made names since the proxy saw it.
    long namesUsed = current == null ? 0 : current.namesUsed();
    Team changed = change.team() == null ? null : change.team().withNamesUsed(namesUsed);
    if (mayRepeat && Objects.equals(current, changed)) {
      return;
    }
    if (!change.seen().withNamesUsed(namesUsed).equals(current)) {
      throw new KeystoneException(
          ErrorCode.CONFLICT,
          "Someone else has just changed that team. Nothing was applied; retry");
    }
    if (changed != null) {
      teams.set(teams.indexOf(current), changed);
    } else if (users.stream().anyMatch(user -> user.team().equals(name))) {
      throw new KeystoneException(ErrorCode.ARGUMENT, "The team " + name + " still has users");
    } else {
      teams.remove(current);
    }
  }

  private void requireTeam(String name) {
    if (team(name) != null) {
      return;
    }
    if (teams.size() >= MAX_TEAMS) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED, "A database may have at most " + MAX_TEAMS + " teams");
    }
    BitSet taken = new BitSet();
    teams.forEach(team -> taken.set(team.id()));
    teams.add(Team.withDefaults(taken.nextClearBit(1), name));
    teams.sort(Comparator.comparing(Team::name));
  }
}
