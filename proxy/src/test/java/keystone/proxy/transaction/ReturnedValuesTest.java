package keystone.proxy.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keystone.query.result.ResultNode;
import keystone.query.result.ResultPath;
import keystone.query.result.ResultRelationship;
import org.junit.jupiter.api.Test;

final class ReturnedValuesTest {
  @Test
  void nestedBytesAreComparedByContent() {
    assertThat(ReturnedValues.key(path(1, 2))).isEqualTo(ReturnedValues.key(path(1, 2)));
    assertThat(ReturnedValues.key(path(1, 2))).isNotEqualTo(ReturnedValues.key(path(9, 2)));
    assertThat(ReturnedValues.key(path(1, 2))).isNotEqualTo(ReturnedValues.key(path(1, 9)));
  }

  @Test
  void anIntegerIsNotItsFloat() {
    assertThat(ReturnedValues.key(List.of(1L))).isNotEqualTo(ReturnedValues.key(List.of(1.0)));
  }

  private static Object path(int ofNode, int ofEdge) {
    ResultNode node = new ResultNode(1, "n", List.of("A"), bytes(ofNode));
    ResultRelationship edge = new ResultRelationship(2, "e", "T", 1, "n", 1, "n", bytes(ofEdge));
    return List.of(Map.of("p", new ResultPath(List.of(node, node), List.of(edge))));
  }

  private static Map<String, Object> bytes(int value) {
    return Map.of("b", new byte[] {(byte) value});
  }
}
