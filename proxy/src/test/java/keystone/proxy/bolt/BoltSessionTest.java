package keystone.proxy.bolt;

import static keystone.proxy.bolt.RawClient.BEGIN;
import static keystone.proxy.bolt.RawClient.COMMIT;
import static keystone.proxy.bolt.RawClient.DISCARD;
import static keystone.proxy.bolt.RawClient.PULL;
import static keystone.proxy.bolt.RawClient.RESET;
import static keystone.proxy.bolt.RawClient.ROUTE;
import static keystone.proxy.bolt.RawClient.RUN;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BoltSessionTest {
  private final RawClient client = RawClient.signedIn();

  @Test
  void negotiatesTheNewestCommonVersion() {
    assertThat(new RawClient().handshake("000001ff" + "00080805" + "00020404" + "00000003"))
        .isEqualTo("00000805");
    assertThat(new RawClient().handshake("00020405" + "00".repeat(12))).isEqualTo("00000405");
    RawClient old = new RawClient();
    assertThat(old.handshake("00030304" + "00".repeat(12))).isEqualTo("00000000");
    assertThat(old.channel.isOpen()).isFalse();
  }

  @Test
  void aQueryBeforeHelloClosesTheConnection() {
    RawClient stranger = new RawClient();
    stranger.handshake("00000805" + "00".repeat(12));
    assertThat(stranger.run("count", 1L).briefly()).containsExactly("Invalid");
    assertThat(stranger.channel.isOpen()).isFalse();
  }

  @Test
  void aStrangerCannotSendALargeMessage() {
    RawClient stranger = new RawClient();
    stranger.handshake("00000805" + "00".repeat(12));
    stranger.add(RawClient.HELLO, Map.of("user_agent", "x".repeat(Dechunker.MAX_STRANGERS_BYTES)));
    assertThat(stranger.briefly()).containsExactly("Invalid");
    assertThat(stranger.channel.isOpen()).isFalse();
  }

  @Test
  void resetDoesNotUndoAFailedSignIn() {
    RawClient stranger = new RawClient();
    stranger.handshake("00000805" + "00".repeat(12));
    stranger.add(RawClient.HELLO, Map.of()).add(RawClient.LOGON, Map.of("principal", "eve"));
    assertThat(stranger.add(RESET).run("count", 1L).pull(1).briefly())
        .containsExactly("ok", "Unauthorized");
    assertThat(stranger.channel.isOpen()).isFalse();
  }

  @Test
  void aStatementRunsOnlyAsFarAsItIsPulled() {
    assertThat(client.run("count", 1000L).pull(2).briefly())
        .containsExactly("ok", "[0]", "[1]", "more");
    assertThat(client.database.rowsProduced).isEqualTo(3);
    assertThat(client.add(DISCARD, Map.of("n", 2L)).pull(1).briefly())
        .containsExactly("more", "[4]", "more");
    assertThat(client.add(DISCARD, Map.of("n", -1L)).briefly()).containsExactly("ok");
    assertThat(client.database.rowsProduced).isEqualTo(6);
    assertThat(client.database.open).isZero();
  }

  @Test
  void aStatementWaitsForAClientThatDoesNotRead() {
    client.run("count", 10L).pull(1).exchange();
    client.pull(-1);
    client.channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
    assertThat(client.briefly()).isEmpty();
    client.channel.unsafe().outboundBuffer().setUserDefinedWritability(1, true);
    client.channel.runPendingTasks();
    assertThat(client.briefly()).hasSize(10).endsWith("[9]", "ok");
  }

  @Test
  void resultsOfOneTransactionInterleave() {
    client.add(BEGIN, Map.of()).run("count", 3L).pull(1).run("echo", "b").pull(-1);
    client.add(PULL, Map.of("n", -1L, "qid", 0L)).add(COMMIT);
    assertThat(client.briefly())
        .containsExactly("ok", "ok", "[0]", "more", "ok", "[b]", "ok", "[1]", "[2]", "ok", "ok");
    assertThat(client.database.commits).isOne();
  }

  @Test
  void aResultThatFailsNeverEndsInSuccess() {
    assertThat(client.run("fail", 1L).pull(-1).run("count", 1L).pull(-1).briefly())
        .containsExactly("ok", "[0]", "ArithmeticError", "ignored", "ignored");
    assertThat(client.add(RESET).run("count", 1L).pull(-1).briefly())
        .containsExactly("ok", "ok", "[0]", "ok");
  }

  @Test
  void runIsAnsweredWithTheOutcomeOfAStatementThatHasNoRow() {
    assertThat(client.run("fail", 0L).briefly()).containsExactly("ArithmeticError");
    client.add(RESET).exchange();
    assertThat(client.run("write", 0L).briefly()).containsExactly("ok");
    assertThat(client.database.commits).isOne();
    // The RESET must not make a committed statement pass for ignored.
    assertThat(client.pull(-1).add(RESET).briefly()).containsExactly("ok", "ok");
    assertThat(client.database.open).isZero();
  }

  @Test
  void aFailureInRowsSetAsideStopsTheCommit() {
    assertThat(client.add(BEGIN, Map.of()).run("fail", 5L).pull(1).add(COMMIT).briefly())
        .containsExactly("ok", "ok", "[0]", "more", "ArithmeticError");
    assertThat(client.database.commits).isZero();
  }

  @Test
  void rowsSetAsideAreNotSentToAUserWhoWasDropped() {
    client.add(BEGIN, Map.of()).run("count", 3L).pull(1).run("echo", "b").pull(-1).exchange();
    client.database.dropsUser = true;
    assertThat(client.add(PULL, Map.of("n", -1L, "qid", 0L)).briefly())
        .containsExactly("AuthorizationExpired");
  }

  @Test
  void resetInterruptsARunningStatement() {
    assertThat(client.run("hang", 0L).pull(-1).run("count", 1L).pull(-1).briefly()).isEmpty();
    assertThat(client.add(RESET).briefly())
        .containsExactly("Terminated", "ignored", "ignored", "ignored", "ok");
    assertThat(client.database.open).isZero();
  }

  @Test
  void aDisconnectEndsTheTransaction() {
    client.add(BEGIN, Map.of()).run("hang", 0L).pull(-1).exchange();
    client.channel.close();
    assertThat(client.database.open).isZero();
  }

  @Test
  void aTimeoutBetweenPullsFailsTheNextOne() {
    client.add(RUN, "count", Map.of("n", 5L), Map.of("tx_timeout", 100L)).pull(1).exchange();
    client.simulation.runFor(Duration.ofMillis(200));
    assertThat(client.database.open).isZero();
    assertThat(client.pull(1).briefly()).containsExactly("TransactionTimedOutClientConfiguration");
  }

  @Test
  void messagesMaySpanChunksAndArriveInPieces() {
    String text = "é".repeat(70_000);
    ByteBuf bytes = client.run("echo", text).pull(-1).unsent.copy();
    client.unsent.clear();
    while (bytes.readableBytes() > 7) {
      client.channel.writeInbound(bytes.readRetainedSlice(7));
    }
    client.unsent.writeBytes(bytes);
    assertThat(client.briefly()).containsExactly("ok", "[" + text + "]", "ok");
  }

  @Test
  void anOversizedMessageIsRefusedAndTheConnectionLives() {
    client.run("echo", new byte[Dechunker.MAX_MESSAGE_BYTES]).pull(-1);
    assertThat(client.briefly()).containsExactly("LimitExceeded", "ignored");
    assertThat(client.budget.takenBytes()).isZero();
    assertThat(client.add(RESET).run("echo", 1L).pull(-1).briefly()).contains("[1]");
  }

  @Test
  void parametersAreChargedAtTheirDecodedSize() {
    // Four bytes each in the message, and over two hundred as objects.
    client.run("hang", Collections.nCopies(100_000, Map.of("a", 1L))).pull(-1).exchange();
    assertThat(client.budget.takenBytes()).isBetween(20L << 20, 30L << 20);
    client.add(RESET).exchange();
    assertThat(client.budget.takenBytes()).isZero();

    client.run("hang", Collections.nCopies(400_000, Map.of("a", 1L))).pull(-1);
    assertThat(client.briefly()).containsExactly("LimitExceeded", "ignored");
    assertThat(client.budget.takenBytes()).isZero();
  }

  @Test
  void aLongMessageIsDecodedInSlicesAndMayBeAbandoned() {
    client.run("count", Collections.nCopies(100_000, "a")).pull(-1);
    client.channel.writeInbound(client.unsent.copy());
    assertThat(client.database.open).as("begun within the read").isZero();
    client.channel.close();
    client.simulation.runFor(Duration.ofMillis(1));
    assertThat(client.database.open).isZero();
    assertThat(client.budget.takenBytes()).isZero();
  }

  @Test
  void aRowThatIsTooLargeToEncodeFailsOnlyItsStatement() {
    String text = "語".repeat(1 << 20);
    assertThat(client.run("repeat", text).pull(-1).briefly())
        .containsExactly("ok", "LimitExceeded");
    assertThat(client.budget.takenBytes()).isZero();
    assertThat(client.add(RESET).run("echo", text).pull(-1).briefly()).contains("[" + text + "]");
    assertThat(client.budget.takenBytes()).isZero();
  }

  @Test
  void anErrorInAStatementFailsOnlyThatStatement() {
    assertThat(client.run("break", 1L).pull(-1).briefly())
        .containsExactly("UnknownError", "ignored");
    assertThat(client.add(RESET).run("echo", 1L).pull(-1).briefly()).contains("[1]");
  }

  @Test
  void aClientHearsKeepAlivesOnlyWhileItWaits() {
    Duration timeout = Duration.ofSeconds(RawClient.SILENCE_SECONDS);
    client.run("hang", 0L).pull(-1).exchange();
    client.simulation.runFor(timeout);
    client.add(RESET).exchange();
    assertThat(client.keepAlives).isEqualTo(4);
    client.simulation.runFor(timeout);
    client.exchange();
    assertThat(client.keepAlives).isEqualTo(4);
  }

  @Test
  void theRoutingTableNamesEveryProxy() {
    List<RawClient.Reply> replies =
        client.add(ROUTE, Map.of(), List.of(), Map.of("db", "system")).exchange();
    assertThat(String.valueOf(replies.getFirst().content()))
        .contains("db=system", "[127.0.0.1:1, 127.0.0.1:2]", "role=WRITE");
    assertThat(client.add(BEGIN, Map.of("db", "other")).briefly())
        .containsExactly("DatabaseNotFound");
  }
}
