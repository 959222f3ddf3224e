package keystone.proxy.packstream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZonedDateTime;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.value.Crs;
import keystone.model.value.CypherDuration;
import keystone.model.value.Point;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PackStreamTest {
  @Test
  void integersTakeTheirShortestForm() {
    assertThat(hex(-16L)).isEqualTo("f0");
    assertThat(hex(-17L)).isEqualTo("c8ef");
    assertThat(hex(127L)).isEqualTo("7f");
    assertThat(hex(128L)).isEqualTo("c90080");
    assertThat(hex(-32_769L)).isEqualTo("caffff7fff");
    assertThat(hex(1L << 31)).isEqualTo("cb0000000080000000");
  }

  @Property(seed = "1")
  void numbersSurvive(@ForAll long whole, @ForAll double real) {
    assertThat(roundTrip(List.of(whole, real))).isEqualTo(List.of(whole, real));
  }

  @Test
  void everySizeClassSurvives() {
    for (int size : new int[] {0, 15, 16, 255, 256, 65_535, 65_536}) {
      assertThat(roundTrip("x".repeat(size))).isEqualTo("x".repeat(size));
      assertThat(roundTrip(new byte[size])).isEqualTo(new byte[size]);
      assertThat(roundTrip(Collections.nCopies(size, null)))
          .isEqualTo(Collections.nCopies(size, null));
    }
  }

  @Test
  void textAndTemporalsSurvive() {
    List<Object> values =
        List.of(
            Map.of("é😀\uFFFD", true),
            LocalDate.parse("1969-07-20"),
            LocalTime.parse("23:59:59.999999999"),
            OffsetTime.parse("10:15+05:45"),
            LocalDateTime.parse("1900-01-01T00:00:00.5"),
            ZonedDateTime.parse("2024-02-29T12:00-08:00"),
            ZonedDateTime.parse("2024-10-27T02:30+01:00[Europe/Berlin]"),
            CypherDuration.of(-1, 2, -3, 4),
            Point.of(Crs.WGS_84, -1, 2.5),
            Point.of(Crs.CARTESIAN_3D, 1, 2, -0.0));
    assertThat(roundTrip(values)).isEqualTo(values);
  }

  @Test
  void badInputIsRefusedByName() {
    assertRefused("d6ffffffff", ErrorCode.INVALID_REQUEST, "past the end");
    assertRefused("d27fffffff", ErrorCode.INVALID_REQUEST, "past the end");
    assertRefused("82c328", ErrorCode.INVALID_REQUEST, "UTF-8");
    assertRefused("a10101", ErrorCode.INVALID_REQUEST, "expected a string");
    assertRefused("91".repeat(101) + "01", ErrorCode.LIMIT_EXCEEDED, "nested");
    assertRefused("b144cb7fffffffffffffff", ErrorCode.ARGUMENT, "temporal");
    assertRefused("b358010101", ErrorCode.ARGUMENT, "SRID 1");
  }

  @Test
  void theMapOfParametersIsNoLevelOfAParameter() {
    String hundredLevels = "91".repeat(100) + "01";
    assertThat(readerOf("a18176" + hundredLevels).readMap()).containsKey("v");
    assertThatThrownBy(() -> readerOf("a1817691" + hundredLevels).readMap())
        .hasMessageContaining("nested");
  }

  private static PackStreamReader readerOf(String hex) {
    return new PackStreamReader(Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(hex)));
  }

  private static void assertRefused(String hex, ErrorCode code, String cause) {
    ByteBuf in = Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(hex));
    assertThatThrownBy(() -> new PackStreamReader(in).readValue())
        .hasMessageContaining(cause)
        .isInstanceOfSatisfying(KeystoneException.class, e -> assertThat(e.code()).isEqualTo(code));
  }

  private static ByteBuf encode(Object value) {
    ByteBuf out = Unpooled.buffer();
    new PackStreamWriter(out).writeValue(value);
    return out;
  }

  private static String hex(Object value) {
    return ByteBufUtil.hexDump(encode(value));
  }

  private static @Nullable Object roundTrip(Object value) {
    PackStreamReader in = new PackStreamReader(encode(value));
    Object read = in.readValue();
    in.expectEnd();
    return read;
  }
}
