package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.util.List;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.Test;

/** A hop's bound is worked out before its edges are read, which no answer may show. */
final class FailingBoundTest {
  @Test
  void itFailsOnlyForARowThatHasAnEdge() {
    MemoryDatabase database = new MemoryDatabase(1);
    database.run("CREATE (:A {n: 1})-[:R {v: 20}]->(), (:A {n: 0})-[:OTHER]->()");
    String text = "MATCH (a:A) WITH a MATCH (a)-[t:%s]->() WHERE t.v > 10 / a.n RETURN a.n";
    assertThat(database.run(text.formatted("R")).rows()).containsExactly(List.of(1L));
    assertThatExceptionOfType(KeystoneException.class)
        .isThrownBy(() -> database.run(text.formatted("OTHER")))
        .matches(failure -> failure.code() == ErrorCode.ARITHMETIC);
  }
}
