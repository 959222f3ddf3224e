package keystone.proxy.bolt;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import keystone.proxy.packstream.Dialect;
import keystone.proxy.packstream.PackStreamReader;
import keystone.proxy.packstream.PackStreamWriter;
import keystone.query.result.ResultNode;
import keystone.query.result.ResultPath;
import keystone.query.result.ResultRelationship;
import org.junit.jupiter.api.Test;

/** Bolt 4.4, which the connectors for Spark and Kafka speak. */
class OldBoltTest {
  private static final ZonedDateTime WITH_OFFSET = ZonedDateTime.parse("1970-01-01T00:00:05+01:00");
  private static final ZonedDateTime WITH_ZONE = WITH_OFFSET.withZoneSameInstant(ZoneId.of("CET"));

  private final RawClient client = new RawClient();

  @Test
  void theCredentialsAreInHello() {
    assertThat(client.handshake("00020404" + "00000104" + "00000004" + "00000003"))
        .isEqualTo("00000404");
    client.add(RawClient.HELLO, Map.of("principal", "eve")).run("count", 1L).pull(1);
    assertThat(client.briefly()).containsExactly("Unauthorized");
    assertThat(client.channel.isOpen()).isFalse();
  }

  @Test
  void zonedInstantsCountLocalSeconds() {
    assertThat(greet(Map.of()).get("patch_bolt")).isNull();
    assertThat(echo(List.of(WITH_OFFSET, WITH_ZONE)))
        .contains("b3460500c90e10" + "b366050083434554");
    ByteBuf sent =
        Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump("92b3460500c90e10b366050083434554"));
    assertThat(new PackStreamReader(sent).readValue()).isEqualTo(List.of(WITH_OFFSET, WITH_ZONE));
  }

  @Test
  void withThePatchTheyCountInUtc() {
    assertThat(greet(Map.of("patch_bolt", List.of("other", "utc"))).get("patch_bolt"))
        .isEqualTo(List.of("utc"));
    assertThat(echo(WITH_OFFSET)).contains("b349c9f1f500c90e10");
  }

  @Test
  void elementsHaveNoElementIds() {
    ResultNode from = new ResultNode(1, "a", List.of(), Map.of());
    ResultNode to = new ResultNode(2, "b", List.of(), Map.of());
    ResultRelationship edge = new ResultRelationship(3, "e", "T", 1, "a", 2, "b", Map.of());
    ByteBuf bytes = Unpooled.buffer();
    PackStreamWriter out = new PackStreamWriter(bytes);
    out.speak(Dialect.BOLT_4_UTC);
    out.writeValue(edge);
    out.writeValue(new ResultPath(List.of(from, to), List.of(edge)));
    assertThat(ByteBufUtil.hexDump(bytes))
        .isEqualTo(
            "b5520301028154a0" + "b350" + "92b34e0190a0b34e0290a0" + "91b372038154a0" + "920101");
  }

  private Map<?, ?> greet(Map<String, Object> extra) {
    client.handshake("00000404" + "00".repeat(12));
    return (Map<?, ?>)
        requireNonNull(client.add(RawClient.HELLO, extra).exchange().getFirst().content());
  }

  private String echo(Object value) {
    return ByteBufUtil.hexDump(client.run("echo", value).pull(-1).transfer());
  }
}
