package keystone.wire.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;

final class SequenceSetTest {
  @Property(seed = "1")
  void behavesAsASetAndSurvivesEncoding(
      @ForAll List<@LongRange(max = 60) Long> some,
      @ForAll List<@LongRange(max = 60) Long> others) {
    SequenceSet union = of(some).union(of(others));
    SequenceSet difference = of(some).minus(of(others));
    ByteWriter out = new ByteWriter();
    difference.write(out);

    assertThat(union).isEqualTo(of(Stream.concat(some.stream(), others.stream()).toList()));
    assertThat(SequenceSet.read(new ByteReader(out.toArray()))).isEqualTo(difference);
    for (long sequence = 0; sequence <= 61; sequence++) {
      assertThat(difference.contains(sequence))
          .isEqualTo(some.contains(sequence) && !others.contains(sequence));
    }
  }

  private static SequenceSet of(List<Long> sequences) {
    return SequenceSet.of(sequences.stream().mapToLong(Long::longValue).toArray());
  }
}
