package keystone.acceptance.stored;

import static org.assertj.core.api.Assertions.assertThat;

import org.neo4j.driver.Value;

/**
 * What stored clusters hold from version 5 of the formats on: a change feed that is on, and a named
 * checkpoint. The cluster drops both kinds of history by the clock, so only the bucket is sure to
 * have them.
 */
record StoredHistory(StoredGraph graph) {
  /** It was taken after the rounds that are in segments. */
  static final String CHECKPOINT = "stored";

  void turnFeedOn() {
    var _ = graph.ask("ALTER DATABASE neo4j SET OPTION txLogEnrichment 'FULL'", 0);
  }

  void takeCheckpoint() {
    var _ = graph.ask("CALL keystone.checkpoint('%s')".formatted(CHECKPOINT), 0);
  }

  String cursor() {
    return graph.ask("CALL db.cdc.current()", 0).getFirst().asString();
  }

  /** It returns once the archive has every write. */
  void assertFeedHasSample(String cursor, int round) {
    assertThat(
            graph.ask(
                """
                CALL db.cdc.query('%s', [{select: 'n', labels: ['Sample']}])
                YIELD event RETURN event.state.after.properties.name
                """
                    .formatted(cursor),
                0))
        .map(Value::asString)
        .containsExactly("round " + round);
  }
}
