package keystone.proxy.bolt;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bolt in the frames of a WebSocket, as a driver in a browser speaks it. */
class WebSocketTest {
  private static final int BINARY = 0x82;

  private final RawClient client = new RawClient();

  @ParameterizedTest
  @CsvSource({
    "localhost:7687, Accept: */*, 101",
    "localhost:7687, Origin: http://localhost:7687, 101",
    "localhost:7687, Origin: https://tools.test, 101",
    "localhost:7687, Origin: http://tools.test, 403",
    "localhost:7687, Origin: http://localhost:8080, 403",
    "localhost:7687, Origin: null, 403",
    "rebound.test:7687, Origin: http://rebound.test:7687, 403"
  })
  void otherSitesPagesAreRefused(String host, String header, int status) {
    assertThat(upgrade(host, header)).startsWith("HTTP/1.1 " + status);
    assertThat(client.channel.isOpen()).isEqualTo(status == 101);
  }

  @Test
  void aQueryIsAnsweredWhereverFramesEnd() {
    signIn();
    ByteBuf query = take(client.run("echo", 42L).pull(-1).unsent);
    frame(0x02, query.readSlice(5));
    frame(0x89, Unpooled.copiedBuffer("hi", US_ASCII));
    frame(0x80, query);
    assertThat(ByteBufUtil.hexDump(client.transfer()))
        .startsWith("8a026869" + "82")
        .contains("b171912a");
  }

  @Test
  void aLargeFrameCountsUntilItIsWholeOrItsClientLeaves() {
    signIn();
    startLargeFrame();
    assertThat(client.budget.takenBytes()).isGreaterThan(1 << 20);
    client.channel.close();
    client.transfer();
    assertThat(client.budget.takenBytes()).isZero();
  }

  @Test
  void aStrangerCannotSendALargeFrame() {
    upgrade("localhost", "Accept: */*");
    startLargeFrame();
    assertThat(client.channel.isOpen()).isFalse();
  }

  private void startLargeFrame() {
    client.unsent.writeByte(BINARY).writeByte(0xFF).writeLong(2 << 20).writeZero(1 << 20);
    client.transfer();
  }

  private void signIn() {
    upgrade("localhost", "Accept: */*");
    frame(BINARY, Unpooled.copyInt(0x6060B017, 0x0805, 0, 0, 0));
    assertThat(ByteBufUtil.hexDump(client.transfer())).isEqualTo("8204" + "00000805");
    frame(
        BINARY, take(client.add(RawClient.HELLO, Map.of()).add(RawClient.LOGON, Map.of()).unsent));
    client.transfer();
  }

  private String upgrade(String host, String header) {
    String request =
        String.join(
            "\r\n",
            "GET / HTTP/1.1",
            "Host: " + host,
            header,
            "Connection: Upgrade",
            "Upgrade: websocket",
            "Sec-WebSocket-Version: 13",
            "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==",
            "\r\n");
    client.unsent.writeCharSequence(request, US_ASCII);
    return client.transfer().toString(US_ASCII);
  }

  private static ByteBuf take(ByteBuf unsent) {
    ByteBuf taken = unsent.copy();
    unsent.clear();
    return taken;
  }

  /** Adds a short frame, under a mask of zeros. */
  private void frame(int kind, ByteBuf content) {
    client
        .unsent
        .writeByte(kind)
        .writeByte(0x80 | content.readableBytes())
        .writeInt(0)
        .writeBytes(content);
  }
}
