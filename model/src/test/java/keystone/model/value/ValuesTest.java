package keystone.model.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Laws that indexes, grouping and sorting rely on, over every pair and triple of awkward values.
 */
class ValuesTest {
  private static final ZonedDateTime AMBIGUOUS =
      ZonedDateTime.parse("2024-10-27T02:30+02:00[Europe/Oslo]");

  private static final List<Object> STORABLE =
      List.of(
          false,
          true,
          0L,
          0.0,
          -0.0,
          1L,
          1.0,
          -1.5,
          -1L,
          Long.MIN_VALUE,
          -0x1p63,
          Long.MAX_VALUE,
          0x1p63,
          (1L << 53) + 1,
          0x1p53,
          1L << 53,
          Double.NaN,
          Double.NEGATIVE_INFINITY,
          "",
          "a",
          "～",
          "😀",
          List.of(),
          List.of(1L),
          List.of(1.0),
          List.of(1L, 2L),
          List.of(Double.NaN),
          new byte[] {1},
          new byte[] {1},
          LocalDate.MIN,
          LocalDate.MAX,
          LocalTime.MAX,
          LocalDateTime.MIN,
          LocalDateTime.MAX,
          OffsetTime.parse("10:00+01:00"),
          OffsetTime.parse("09:00Z"),
          AMBIGUOUS,
          AMBIGUOUS.withLaterOffsetAtOverlap(),
          AMBIGUOUS.withFixedOffsetZone(),
          Point.of(Crs.WGS_84, 0, 2),
          Point.of(Crs.WGS_84, -0.0, 2),
          Point.of(Crs.CARTESIAN_3D, 0, 2, 0),
          CypherDuration.of(0, 1, 0, 0),
          CypherDuration.of(0, 0, 86_400, 0),
          CypherDuration.of(Long.MIN_VALUE, 0, 0, -1));

  private static final List<@Nullable Object> ALL = all();

  private static List<@Nullable Object> all() {
    List<@Nullable Object> all = new ArrayList<>(STORABLE);
    all.addAll(
        List.of(
            Map.of(),
            Map.of("a", 1L),
            Map.of("a", 1.0),
            Map.of("b", 0L),
            VertexId.of(1, 1),
            VertexId.of(1, "1")));
    all.add(Collections.singletonList(null));
    all.add(null);
    return all;
  }

  @Test
  void orderIsTotal() {
    for (Object a : ALL) {
      for (Object b : ALL) {
        assertThat(Integer.signum(Values.order(a, b)))
            .isEqualTo(-Integer.signum(Values.order(b, a)));
        for (Object c : ALL) {
          if (Values.order(a, b) <= 0 && Values.order(b, c) <= 0) {
            assertThat(Values.order(a, c)).as("%s, %s, %s", a, b, c).isNotPositive();
          }
        }
      }
    }
  }

  @Test
  void groupingEqualityAndComparisonAgreeWithOrder() {
    for (Object a : ALL) {
      for (Object b : ALL) {
        int order = Values.order(a, b);
        String pair = a + " and " + b;
        assertThat(Objects.equals(Values.groupingKey(a), Values.groupingKey(b)))
            .as(pair)
            .isEqualTo(order == 0);
        assertThat(Boolean.TRUE.equals(Values.equal(a, b)) && order != 0).as(pair).isFalse();
        assertThat(Boolean.TRUE.equals(Values.less(a, b)) && order >= 0).as(pair).isFalse();
        assertThat(Boolean.TRUE.equals(Values.lessOrEqual(a, b)) && order > 0).as(pair).isFalse();
      }
    }
  }

  @Test
  void everyStorableValueSurvivesItsCodec() {
    for (Object value : STORABLE) {
      ByteWriter out = new ByteWriter();
      ValueCodec.write(out, PropertyValues.storable(value));
      assertThat(Objects.deepEquals(ValueCodec.read(new ByteReader(out.toArray())), value))
          .as("%s", value)
          .isTrue();
    }
  }

  @Test
  void storedListsHoldOneSimpleType() {
    assertThat(PropertyValues.storable(List.of(1L, 2.5))).isEqualTo(List.of(1.0, 2.5));
    for (Object value :
        List.of(List.of(1L, "a"), List.of(List.of()), Collections.singletonList(null), Map.of())) {
      assertThatThrownBy(() -> PropertyValues.storable(value))
          .isInstanceOf(KeystoneException.class);
    }
  }
}
