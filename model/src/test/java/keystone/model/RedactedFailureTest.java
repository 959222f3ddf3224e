package keystone.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

final class RedactedFailureTest {
  @Test
  void aTraceKeepsItsClassesAndFramesButNoValue() {
    Exception failure =
        new IllegalStateException("Lovelace", new NumberFormatException("GB29NWBK"));
    StringWriter trace = new StringWriter();
    RedactedFailure.of(failure).printStackTrace(new PrintWriter(trace));
    assertThat(trace.toString())
        .contains("IllegalStateException", "NumberFormatException", "aTraceKeepsItsClasses")
        .doesNotContain("Lovelace", "GB29NWBK");
  }
}
