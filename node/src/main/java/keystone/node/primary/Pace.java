package keystone.node.primary;

/** How a write stands to those that hold flushes back, which decides its claim to room (W14). */
public enum Pace {
  /** It holds flushes back itself, since its snapshot is old or it comes in parts. */
  SLOW,
  /** It is quick, while a slow transaction runs. */
  OVERTAKING,
  QUICK
}
