package keystone.wire;

/**
 * What one connection has sent so far.
 *
 * @param lost how many had to be resent. One that was resent needlessly counts until that is known
 */
public record Packets(long sent, long lost) {
  /** For a connection that is closed, or on a system that does not tell. */
  public static final Packets NONE = new Packets(0, 0);
}
