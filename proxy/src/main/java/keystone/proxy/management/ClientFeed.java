package keystone.proxy.management;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keystone.model.access.Action;
import keystone.model.catalog.Feed;
import keystone.proxy.access.Identity;
import keystone.proxy.access.UserSet;
import keystone.proxy.admission.TransactionMeter;
import keystone.proxy.attempt.Attempt;
import keystone.proxy.catalog.CatalogEdit;
import keystone.proxy.feed.Author;
import keystone.proxy.feed.FeedAccess;
import keystone.proxy.feed.FeedEvents;
import keystone.query.graph.ChangeEvent;
import keystone.query.graph.ChangeFeed;
import keystone.wire.directory.SessionCommand;

/** A client's calls about the change feed. */
record ClientFeed(ClientManagement client) implements ChangeFeed {
  @Override
  public void setMode(Feed.Mode mode) {
    client
        .caller()
        .clearance()
        .require(Action.ALL_DBMS_PRIVILEGES, "turn the change feed on or off");
    client.edit(
        List.of("setFeed", mode),
        _ -> {
          if (mode != Feed.Mode.OFF) {
            access().awaitArchive();
          }
          return new CatalogEdit(
              new SessionCommand.SetFeed(mode), "set the change feed to " + mode);
        });
  }

  @Override
  public String current() {
    return access().current(client.attempt().snapshot().catalog());
  }

  @Override
  public String earliest() {
    return access().earliest();
  }

  @Override
  public Stream<ChangeEvent> after(String cursor, Shard shard) {
    client.caller().clearance().readsEverything(client.attempt().catalog());
    // Most of its time is a wait for the archive, for which it needs no place.
    if (client.caller().lifeline().meter() instanceof TransactionMeter meter) {
      meter.stop();
      meter.excuseStep();
    }
    return FeedEvents.after(cursor, shard, access(), authorsShown());
  }

  /** Each is judged by its name of today. One who was dropped is not whoever has the name now. */
  private Predicate<Author> authorsShown() {
    UserSet shown = client.usersShown();
    Map<String, String> names = new HashMap<>();
    names.put(client.caller().userId(), client.caller().identity().user());
    client
        .services()
        .directory()
        .latestCatalog()
        .users()
        .forEach(user -> names.put(Identity.idOf(user), user.name()));
    Set<String> taken = new HashSet<>(names.values());
    return author -> {
      String name = names.get(author.userId());
      // An old record has only a name, which may have passed to another user since.
      boolean replaced =
          name == null && (author.userId().isEmpty() || taken.contains(author.user()));
      return shown.contains(name == null ? author.user() : name) && (!replaced || shown.others());
    };
  }

  private FeedAccess access() {
    Attempt attempt = client.attempt();
    return new FeedAccess(
        client.services().directory(),
        client.services().archive(),
        client.caller().lifeline(),
        attempt.snapshot().version(),
        attempt.snapshot().mark(),
        attempt.snapshot().isOfCheckpoint(),
        attempt::checkpoint,
        attempt::charge,
        attempt.memoryLimitBytes(),
        client.caller().clearance()::visibility);
  }
}
