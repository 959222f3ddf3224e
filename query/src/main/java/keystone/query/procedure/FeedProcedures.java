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
import keystone.query.execution.Memory;
import keystone.query.graph.ChangeEvent;
import keystone.query.graph.ChangeFeed;
import keystone.query.graph.Footprint;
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
    List<Unmarked> held = new ArrayList<>(2);
    Memory.Reservation memory = call.execution().reserve();
    return events
        .map(Unmarked::new)
        .gather(
            Gatherer.<Unmarked, List<?>>ofSequential(
                (_, next, rows) -> {
                  memory.resize(Footprint.of(next.row));
                  held.add(next);
                  return held.size() == 1 || rows.push(held.removeFirst().markedBy(next));
                },
                (_, rows) -> {
                  memory.release();
                  held.forEach(last -> rows.push(last.markedBy(null)));
                }))
        .onClose(memory::release);
  }

  /** An event's row, which waits until the next one shows whether it ends its transaction. */
  private record Unmarked(List<Object> row, long txId, String transaction) {
    Unmarked(ChangeEvent event) {
      this(FeedProcedures.row(event), event.txId(), event.transaction());
    }

    List<Object> markedBy(@Nullable Unmarked next) {
      List<Object> marked = new ArrayList<>(row);
      marked.add(transaction);
      marked.add(next == null || next.txId != txId);
      return marked;
    }
  }

  private static List<Object> row(ChangeEvent event) {
    return List.of(event.id(), event.txId(), event.seq(), event.metadata(), EventMaps.of(event));
  }
}
