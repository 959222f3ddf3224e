package keystone.bench.machines;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SummaryTest {
  @Test
  void theCostsAreThoseOfTheMeasuredRunThoughASweepFollows(@TempDir Path folder)
      throws IOException {
    Files.writeString(
        folder.resolve(Summary.runLog("first", 0) + ".log"),
        """
        Starting 100/s for 10 s at epoch millisecond 0
        Measured for 10 s from epoch millisecond 0
        Starting 900/s for 10 s at epoch millisecond 10000
        keystone recent: 100 traversals/s, 75 writes/s, held
        """);
    Files.writeString(
        folder.resolve(Meter.FILE),
        """
        {"epochMillis": 0, "roles": "proxy", "counters": {"proxy cpu_seconds a": 0}}
        {"epochMillis": 10000, "roles": "proxy", "counters": {"proxy cpu_seconds a": 1}}
        {"epochMillis": 20000, "roles": "proxy", "counters": {"proxy cpu_seconds a": 10}}
        """);
    ByteArrayOutputStream out = new ByteArrayOutputStream();

    new Summary(folder).print(new PrintStream(out, true, UTF_8));

    assertThat(out.toString(UTF_8)).containsIgnoringWhitespaces("proxy cpu_seconds 0.10 1000 us");
  }
}
