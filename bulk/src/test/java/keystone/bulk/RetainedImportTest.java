package keystone.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import keystone.model.catalog.Cutoffs;
import keystone.model.catalog.Retention;
import keystone.model.catalog.TimeProperty;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An import is held to its types' retentions, as a statement is. */
class RetainedImportTest extends ImportFixture {
  private static final Retention A_DAY =
      Retention.declared(86_400, Retention.Unit.MILLISECONDS, 1_700_000_000);

  @ParameterizedTest
  @CsvSource({
    "ts, 1600000000000, is before the cutoff",
    "ts, 1700000000, looks like seconds",
    "ts, 1700000000.5, looks like seconds",
    "ts, soon, can never expire",
    "ts:date, 2020-01-01, is before the cutoff",
    "ts:localdatetime, 2020-01-01T00:00, is before the cutoff",
    "ts:datetime, 2020-01-01T00:00Z, is before the cutoff"
  })
  void aTimeThatItObjectsToIsNamed(String heading, String time, String why) throws IOException {
    cluster.setRetention("T", "ts", A_DAY);
    addFiles(heading, time);

    assertThatThrownBy(this::load).hasMessageContainingAll("line 3", why);
    assertThat(cluster.graph()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "true, 1600000000000, is before the cutoff",
    "true, 1700000000, looks like seconds",
    "false, 1700000000, looks like seconds"
  })
  void soIsOneThatACutoffAloneObjectsTo(boolean refusesLate, String time, String why)
      throws IOException {
    cluster.setTime("T", "ts", each -> withCutoff(each).refusingLateEdges(refusesLate));
    addFiles("ts", time);

    assertThatThrownBy(this::load).hasMessageContainingAll("line 3", why);
    assertThat(cluster.graph()).isEmpty();
  }

  @Test
  void aStoppedOneTakesAnyTime() throws IOException {
    cluster.setRetention("T", "ts", Retention.stopped(1, A_DAY.unit(), A_DAY.rules()));
    addFiles("ts", "1700000000");

    assertThat(load().edges()).isEqualTo(2);
  }

  @Test
  void oneThatIsSetWhileTheFilesAreReadFailsIt() throws IOException {
    cluster.beforeFence = () -> cluster.setRetention("T", "ts", A_DAY);
    addFiles("ts", "1700000000");

    assertThatThrownBy(this::load).hasMessageContaining("Run the import again");
    assertThat(cluster.graph()).isEmpty();
  }

  @Test
  void soDoesAFirstCutoff() throws IOException {
    cluster.beforeFence = () -> cluster.setTime("T", "ts", RetainedImportTest::withCutoff);
    addFiles("ts", "1700000000");
    assertThatThrownBy(this::load).hasMessageContaining("Run the import again");
  }

  private static TimeProperty withCutoff(TimeProperty time) {
    return time.with(null, Cutoffs.NONE.raisedTo(A_DAY.expiry(time.type(), time.property()), 1));
  }

  private void addFiles(String heading, String time) throws IOException {
    nodes("P=" + file("people.csv", "id\n1\n"));
    edges("T:P:P=" + file("edges.csv", "src,dst," + heading + "\n1,1,\n1,1," + time + "\n"));
  }
}
