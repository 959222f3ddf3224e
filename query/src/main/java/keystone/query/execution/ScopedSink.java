package keystone.query.execution;

import keystone.query.batch.Batch;

/**
 * Counts each batch that a step is given, and all that the step makes of it, until the step
 * returns.
 *
 * @param width how many of the batch's columns the step and later ones read
 */
record ScopedSink(Memory memory, Work work, int width, Sink step) implements Sink {
  @Override
  public boolean accept(Batch batch) {
    work.step(batch.size());
    try (Memory.Scope scope = memory.enter()) {
      scope.grow(
          (long) Long.BYTES * ((long) Math.max(1, width) * batch.size() + batch.slotCount()));
      return step.accept(batch);
    }
  }

  @Override
  public void finish() {
    step.finish();
  }
}
