package keystone.bench.check;

/** From just before a request was sent to just after its reply arrived, on the client's clock. */
record Span(long sentNanos, long doneNanos) {
  /** The end of a write whose outcome is unknown: it may take effect at any later time. */
  static final long NEVER = Long.MAX_VALUE;

  /** Before any write. */
  static final Span GENERATED = new Span(Long.MIN_VALUE, Long.MIN_VALUE);

  Span shifted(long nanos) {
    return new Span(sentNanos + nanos, doneNanos == NEVER ? NEVER : doneNanos + nanos);
  }

  Span widened(long nanos) {
    return new Span(sentNanos - nanos, doneNanos == NEVER ? NEVER : doneNanos + nanos);
  }
}
