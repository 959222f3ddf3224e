package keystone.cli.shell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.neo4j.driver.Values;

final class FormatTest {
  @Test
  void textThatASpreadsheetWouldComputeIsMarkedAsText() {
    for (String text : new String[] {"=1+1", "+46701", "-2+3", "@SUM(A1)", "  =1", "＝1"}) {
      assertThat(Format.CSV.field(Values.value(text))).isEqualTo("'" + text);
      assertThat(Format.named("raw-csv").field(Values.value(text))).isEqualTo(text);
    }
  }

  @Test
  void soIsTextAfterAnyMarkAtWhichOneMaySplit() {
    assertThat(Format.CSV.field(Values.value("\t=A(\"x\",1)"))).isEqualTo("\"\t'=A(\"\"x\"\",1)\"");
    assertThat(Format.CSV.field(Values.value("=a;=1\n \"+2;b")))
        .isEqualTo("\"'=a;'=1\n' \"\"+2;b\"");
    assertThat(Format.CSV.field(Values.value(List.of("x;=1")))).contains("x;'=1");
  }

  @Test
  void numbersAndOtherTextAreUnchanged() {
    assertThat(Format.CSV.field(Values.value(-5))).isEqualTo("-5");
    assertThat(Format.CSV.field(Values.value(-0.5))).isEqualTo("-0.5");
    assertThat(Format.CSV.field(Values.value("a=b"))).isEqualTo("a=b");
    assertThat(Format.CSV.field(Values.value(""))).isEqualTo("\"\"");
    assertThat(Format.CSV.field(Values.NULL)).isEmpty();
  }
}
