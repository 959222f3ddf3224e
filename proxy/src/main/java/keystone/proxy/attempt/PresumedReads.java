package keystone.proxy.attempt;

import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.query.graph.Guess;
import keystone.query.graph.Read;
import keystone.query.graph.WriteSet;

/** A speculative write's reads, which enter its read set, and may not be sent at all (W11). */
record PresumedReads(AttemptReads reads, SpeculativeWrite write) implements ReadSource {
  @Override
  public Read open(ReadSpec planned, ReadInput input, WriteSet overlay, Guess guess) {
    AttemptReads.Resolved read = reads.resolve(planned, input, overlay);
    Read presumed = write.add(read.spec(), input, read.own().isEmpty() ? guess : Guess.NONE);
    return presumed == null ? reads.send(read, guess) : presumed;
  }
}
