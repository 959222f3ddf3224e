package keystone.query.procedure;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Gatherer;
import java.util.stream.Stream;
import keystone.cypher.ast.Procedure.Access;
import keystone.model.DatabaseName;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.Strings;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Feed;
import keystone.query.graph.ChangeEvent;
import keystone.query.graph.ChangeFeed;
import org.jspecify.annotations.Nullable;

/** The procedures of the change feed. */
final class FeedProcedures {
  private static final String OPTION = "txLogEnrichment";
  private static final String COLUMNS =
      "id: STRING, txId: INTEGER, seq: INTEGER, metadata: MAP, event: MAP";

  static final List<Definition> ALL =
      List.of(
          Definition.action(
              Access.WRITE_SYSTEM,
              "keystone.setDatabaseOption(database: STRING, option: STRING, value: STRING OR NULL, ifExists?: BOOLEAN)",
              "What ALTER DATABASE calls.",
              FeedProcedures::setOption),
          Definition.of(
              Access.READ,
              "db.cdc.current() (id: STRING)",
              "The change feed's cursor at the version that the transaction reads.",
              call -> Stream.of(List.of(call.management().feed().current()))),
          Definition.of(
              Access.READ,
              "db.cdc.earliest() (id: STRING)",
              "The change feed's earliest cursor.",
              call -> Stream.of(List.of(call.management().feed().earliest()))),
          Definition.of(
              Access.READ,
              "db.cdc.query(from?: STRING OR NULL, selectors?: LIST<ANY> OR NULL) ("
                  + COLUMNS
                  + ")",
              "The changes after a cursor, in commit order.",
              call -> selected(call, ChangeFeed.Shard.WHOLE).map(FeedProcedures::row)),
          Definition.of(
              Access.READ,
              "keystone.changes(from: STRING OR NULL, selectors?: LIST<ANY> OR NULL, shard?: INTEGER,"
                  + " shards?: INTEGER) ("
                  + COLUMNS
                  + ", transaction: STRING, last: BOOLEAN)",
              "The same for one of several shards, with each transaction's last event marked.",
              FeedProcedures::ofShard));

  private FeedProcedures() {}

  /** As SHOW DATABASES lists them. */
  static Map<String, String> options(Catalog catalog) {
    return catalog.feed().isOn() ? Map.of(OPTION, catalog.feed().mode().name()) : Map.of();
  }

  private static void setOption(Call call) {
    if (!call.name(1).equalsIgnoreCase(OPTION)) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT, "The database has no option '" + call.name(1) + "', only " + OPTION);
    }
    String value = call.argument(2) instanceof String given ? given : Feed.Mode.OFF.name();
    Feed.Mode mode =
        Stream.of(Feed.Mode.values())
            .filter(each -> each.name().equalsIgnoreCase(value))
            .findAny()
            .orElseThrow(() ->
                new KeystoneException(
                    ErrorCode.ARGUMENT, OPTION + " must be one of " + List.of(Feed.Mode.values())));
    String database = Strings.lowerAscii(call.name(0));
    if (DatabaseName.exists(database) || !Boolean.TRUE.equals(call.argument(3))) {
      DatabaseName.require(database);
      call.management().feed().setMode(mode);
    }
  }

  private static Stream<ChangeEvent> selected(Call call, ChangeFeed.Shard shard) {
    Predicate<ChangeEvent> selectors =
        EventSelectors.anyOf(
            call.argument(1) instanceof List<?> given ? given : List.of(), call.execution());
    ChangeFeed feed = call.management().feed();
    String from =
        call.argument(0) instanceof String given && !given.isEmpty() ? given : feed.current();
    return feed.after(from, shard).filter(selectors);
  }

  /** The feed ends only between transactions. */
  private static Stream<List<?>> ofShard(Call call) {
    Stream<ChangeEvent> events =
        selected(call, new ChangeFeed.Shard(call.integer(2, 0), call.integer(3, 1)));
    List<ChangeEvent> held = new ArrayList<>(1);
    return events.gather(
        Gatherer.<ChangeEvent, List<?>>ofSequential(
            (_, next, rows) -> {
              held.add(next);
              return held.size() == 1 || rows.push(markedRow(held.removeFirst(), next));
            },
            (_, rows) -> held.forEach(last -> rows.push(markedRow(last, null)))));
  }

  private static List<Object> markedRow(ChangeEvent event, @Nullable ChangeEvent next) {
    List<Object> row = new ArrayList<>(row(event));
    row.add(event.transaction());
    row.add(next == null || next.txId() != event.txId());
    return row;
  }

  private static List<Object> row(ChangeEvent event) {
    return List.of(event.id(), event.txId(), event.seq(), event.metadata(), EventMaps.of(event));
  }
}
