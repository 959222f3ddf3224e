package keystone.store.locate;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.model.catalog.Arc;
import keystone.model.catalog.Fingerprints;
import keystone.wire.locate.ReadValues;
import org.junit.jupiter.api.Test;

final class ValueTableTest {
  private final ValueTable table = new ValueTable(new Arc(Fingerprints.MAX - 9, 9), 3);

  @Test
  void aPartitionThatARoundCouldNotReadMayHaveAnyValue() {
    table.add(0, unflushed(5));
    table.add(1, ReadValues.Answer.REFUSAL);
    table.add(2, unflushed(Fingerprints.MAX));
    assertThat(table.locate(new long[] {5})).isNull();
    table.endRound(20);
    assertThat(partitionsOf(5)).containsExactlyInAnyOrder(0, 1);
    assertThat(partitionsOf(Fingerprints.MAX)).containsExactlyInAnyOrder(1, 2);
    assertThat(table.locate(new long[] {5, 10})).isNull();

    table.add(0, unflushed());
    table.add(1, unflushed());
    table.endRound(30);
    assertThat(partitionsOf(5)).containsExactly(2);
  }

  @Test
  void itIsStaleOnceMostOfItsRunsAreGone() {
    table.add(
        0,
        new ReadValues.Answer(
            List.of(
                new ReadValues.Run(71, new long[] {1, 2, 3}),
                new ReadValues.Run(72, new long[] {4})),
            new ReadValues.Rest(10, List.of(71L, 72L), new long[0])));
    table.endRound(20);
    assertThat(table.isMostlyStale()).isFalse();

    table.add(
        0, new ReadValues.Answer(List.of(), new ReadValues.Rest(25, List.of(72L), new long[0])));
    table.endRound(30);
    assertThat(partitionsOf(4)).contains(0);
    assertThat(table.knownRuns(0)).containsExactly(72L);
    assertThat(table.isMostlyStale()).isTrue();
  }

  private static ReadValues.Answer unflushed(long... fingerprints) {
    return new ReadValues.Answer(List.of(), new ReadValues.Rest(10, List.of(), fingerprints));
  }

  private int[] partitionsOf(long fingerprint) {
    return requireNonNull(table.locate(new long[] {fingerprint})).partitions();
  }
}
