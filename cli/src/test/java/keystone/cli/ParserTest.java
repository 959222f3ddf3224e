package keystone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

final class ParserTest {
  @Test
  void aServerBuildsNoOtherCommandsParserAndStillInheritsFlags() {
    CommandLine parser = new Main().parserFor(List.of("proxy", "--name", "storage"));

    assertThat(parser.getSubcommands()).containsOnlyKeys("proxy");
    assertThat(parser.getSubcommands().values())
        .allMatch(proxy -> proxy.getCommandSpec().optionsMap().containsKey("--tls"));
  }

  @Test
  void aProxyStillTakesTheRelaysFlagOfAnEarlierRelease() {
    String[] words = {"proxy", "--directory=localhost:7000", "--relays=never"};

    assertThat(new Main().parserFor(List.of(words)).parseArgs(words).subcommand().unmatched())
        .isEmpty();
  }

  @Test
  void helpAndSuggestionsKnowEveryCommand() {
    assertThat(List.<List<String>>of(List.of(), List.of("--help"), List.of("prox")))
        .allSatisfy(words ->
            assertThat(new Main().parserFor(words).getSubcommands()).containsKeys("proxy", "up"));
  }
}
