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
    assertThat(ReturnedValues.same(path(1, 2), path(1, 2))).isTrue();
    assertThat(ReturnedValues.same(path(1, 2), path(9, 2))).isFalse();
    assertThat(ReturnedValues.same(path(1, 2), path(1, 9))).isFalse();
  }

  @Test
  void anIntegerIsNotItsFloat() {
    assertThat(ReturnedValues.same(List.of(1L), List.of(1.0))).isFalse();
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
