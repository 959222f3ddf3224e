package keystone.cli.shell;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScriptTest {
  @Test
  void onlyBareSemicolonsEndStatements() {
    Script script =
        Script.of(
            "\uFEFF// a; note\r\nRETURN 'a;\\';' AS `;`; /* ; */ ;\n:begin\r\nRETURN 2 // ;\n;");
    assertThat(script.entries())
        .containsExactly("RETURN 'a;\\';' AS `;`", ":begin", "RETURN 2 // ;");
    assertThat(script.complete()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void anyLineEndEndsACommentAndACommand(String end) {
    Script script = Script.of(String.join(end, "// a note", ":begin", "RETURN 1;", ":commit"));
    assertThat(script.entries()).containsExactly(":begin", "RETURN 1", ":commit");
  }

  @Test
  void anOpenStatementStringOrCommentIsIncomplete() {
    assertThat(Script.of("MATCH (n\n:Account)").entries()).containsExactly("MATCH (n\n:Account)");
    assertThat(Script.of("RETURN 1").complete()).isFalse();
    assertThat(Script.of("RETURN 'a;").complete()).isFalse();
    assertThat(Script.of("/* RETURN 1;").complete()).isFalse();
  }
}
