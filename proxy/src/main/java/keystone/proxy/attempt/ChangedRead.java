package keystone.proxy.attempt;

import static java.util.stream.Collectors.toSet;

import java.nio.ByteBuffer;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.model.VertexId;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;

/** The first read of an attempt to which a later snapshot gave another answer. */
public final class ChangedRead {
  private final ByteBuffer spec;
  private final Set<VertexId> vertices;
  private final long ageNanos;

  ChangedRead(Question question, long ageNanos) {
    this.spec = question.encodedSpec();
    this.vertices = verticesOf(question.input()).collect(toSet());
    this.ageNanos = ageNanos;
  }

  /** How long the rest of the run took, together with the check of the reads before this one. */
  public long ageNanos() {
    return ageNanos;
  }

  /** Whether another run has come as far. It may cut its rows into other batches. */
  boolean isLike(ReadSpec planned, ReadInput input) {
    return (vertices.isEmpty() || verticesOf(input).anyMatch(vertices::contains))
        && Question.encode(planned::write).equals(spec);
  }

  private static Stream<VertexId> verticesOf(ReadInput input) {
    return IntStream.range(0, input.size()).mapToObj(input.vertices()::get);
  }
}
