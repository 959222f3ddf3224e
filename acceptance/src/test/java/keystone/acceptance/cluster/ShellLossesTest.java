package keystone.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command that loses some of its input or output does not succeed. */
final class ShellLossesTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(2);

  @ParameterizedTest
  @ValueSource(strings = {"-u LANG -u LC_CTYPE -u LC_ALL", "LC_ALL=C", "LC_ALL=xx_XX.UTF-8"})
  void argumentsAreUtf8WithoutALocale(String environment) {
    assertThat(
            shell(
                    "env "
                        + environment
                        + " $query --format raw-csv $'RETURN size(\"\\xc3\\xa9\") AS n'")
                .succeeded()
                .out())
        .isEqualTo("n\n1\n");
  }

  @Test
  void anArgumentThatCannotBeDecodedIsRefused() {
    Keystone.Outcome outcome = shell("LC_ALL=C $query $'CREATE (:Garbled {name: \"\\xe9\"})'");

    assertThat(outcome.exitCode()).isEqualTo(2);
    assertThat(CLUSTER.query("MATCH (n:Garbled) RETURN n")).isEmpty();
  }

  @Test
  void aValueInAnErrorCannotDriveTheTerminal() {
    assertThat(CLUSTER.run("query", "RETURN date('\033[2J')").err())
        .contains("u001b[2J")
        .doesNotContain("\033");
  }

  @Test
  void aStatementOnACommandsLineIsNotDropped() {
    Keystone.Outcome outcome =
        CLUSTER.run("query", ":begin CREATE (:Half);\nCREATE (:Half);\n:commit");

    assertThat(outcome.err()).contains(":begin takes nothing more");
    assertThat(CLUSTER.query("MATCH (n:Half) RETURN n")).isEmpty();
    CLUSTER.run("query", ":begin // a transfer\n:commit;").succeeded();
  }

  @Test
  void aParameterIsNotCutAtAComma() {
    assertThat(CLUSTER.run("query", "-P", "amount=1,500", "CREATE (:Cut {amount: $amount})").err())
        .contains("amount must be a Cypher expression");
    assertThat(CLUSTER.query("MATCH (n:Cut) RETURN n")).isEmpty();
    assertThat(
            CLUSTER
                .run("query", "--format=json", "-P", "a=[1,500] // two", "RETURN $a[1] AS b")
                .out())
        .contains("500");
  }

  @Test
  void aParameterMayEndAsAStatementDoes() {
    assertThat(CLUSTER.run("query", "-P", "a=41; // why", "RETURN $a + 1 AS b").succeeded().out())
        .contains("42");
    assertThat(CLUSTER.run("query", "-P", "a=1; 2", "RETURN $a").err())
        .contains("a must be a Cypher expression");
  }

  @Test
  void rowsThatCannotBeWrittenEndTheScriptAndSayWhatWasCommitted() {
    Keystone.Outcome outcome =
        shell("$query 'CREATE (n:Kept) RETURN n; CREATE (:Later)' > /dev/full");

    assertThat(outcome.exitCode()).isOne();
    assertThat(outcome.err()).contains("cannot write to standard output", "are committed");
    assertThat(CLUSTER.query("MATCH (n:Kept) RETURN n")).hasSize(1);
    assertThat(CLUSTER.query("MATCH (n:Later) RETURN n")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "up --dir $2/none --storage 2",
        "up --dir $2/none --erase-within 1ms",
        "import --dir $2 --nodes A=a.csv --part 3/2",
        "backup --dir $2 --to $2/none --keep 0",
        "blob --dir $2/none --listen 127.0.0.1:1 --error-rate 2",
        "query --dir $2 --format xml"
      })
  void badFlagsExitWithTwo(String words) {
    assertThat(shell("$1 " + words).exitCode()).isEqualTo(2);
  }

  private static Keystone.Outcome shell(String line) {
    return Keystone.runProgram(
        "bash",
        "",
        "-c",
        line.replace("$query", "\"$1\" query --dir \"$2\""),
        "bash",
        Keystone.HOME.resolve("keystone"),
        CLUSTER.folder());
  }
}
