package keystone.proxy.attempt;

import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.query.graph.Guess;
import keystone.query.graph.Read;
import keystone.query.graph.WriteSet;

/**
 * Where an attempt's reads go. The kinds differ in what they remember for a later check, and an
 * attempt has exactly one.
 */
sealed interface ReadSource permits AttemptReads, PresumedReads, MovableReads, SharedRows.Reads {
  /** Starts a read with these changes laid over the snapshot. */
  Read open(ReadSpec planned, ReadInput input, WriteSet overlay, Guess guess);
}
