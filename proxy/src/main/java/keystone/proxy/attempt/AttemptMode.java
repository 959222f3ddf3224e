package keystone.proxy.attempt;

import keystone.query.graph.Batches;

/** What an {@link Attempt} may do beyond reading. It is fixed when the attempt begins. */
public sealed interface AttemptMode {
  AttemptMode READ_ONLY = new ReadOnly();
  AttemptMode READ_WRITE = new ReadWrite();

  /** It writes nothing, so if it runs long, a pin is all that it needs. */
  record ReadOnly() implements AttemptMode {}

  /** Any number of statements, whose writes commit together. */
  record ReadWrite() implements AttemptMode {}

  /** One statement that commits as it ends, and so may delete vertices in stages. */
  record AutoCommit(StagedDeletes deletes) implements AttemptMode {}

  /** One statement that itself only reads, and writes through batches. */
  record Batched(Batches batches) implements AttemptMode {}
}
