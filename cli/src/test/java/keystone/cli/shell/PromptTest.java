package keystone.cli.shell;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import org.jline.terminal.Terminal;
import org.jline.terminal.impl.DumbTerminal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PromptTest {
  @TempDir Path folder;

  @Test
  void bytesOfAnotherEncodingAreRefused() {
    assertThatThrownBy(() -> read("RETURN 'Müller';\r")).hasMessageContaining("encoding");
  }

  @Test
  void aTypedTabStays() throws IOException {
    assertThat(read("RETURN 'a\tb';\r")).isEqualTo(Script.of("RETURN 'a\tb';"));
  }

  @Test
  void aPastedLineEndIsOne() throws IOException {
    assertThat(read("\033[200~RETURN 'a\r\nb\rc';\033[201~\r"))
        .isEqualTo(Script.of("RETURN 'a\nb\nc';"));
  }

  private Script read(String keys) throws IOException {
    try (Terminal terminal =
        new DumbTerminal(
            "test",
            "xterm",
            new ByteArrayInputStream(keys.getBytes(ISO_8859_1)),
            OutputStream.nullOutputStream(),
            UTF_8)) {
      return new Prompt(terminal, folder.resolve("history")).readScript("> ");
    }
  }
}
