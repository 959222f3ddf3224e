package keystone.acceptance;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The JVM sizes its first heap by the machine, and the start-up cache must fit in that. */
final class SmallMachineTest {
  @ParameterizedTest
  @ValueSource(strings = {"directory", "storage", "proxy", "blob", "import", "status", "user"})
  void aCommandStartsInASmallContainer(String command) {
    Keystone.runProgram(
            "env",
            "",
            "KEYSTONE_JAVA_OPTIONS=-XX:MaxRAM=512m -XX:ActiveProcessorCount=1",
            "KEYSTONE_NO_BUILD=1",
            Keystone.HOME.resolve("keystone"),
            command,
            "--help")
        .succeeded();
  }
}
