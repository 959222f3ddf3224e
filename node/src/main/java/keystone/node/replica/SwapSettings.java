package keystone.node.replica;

/**
 * When unflushed writes move from the heap to the local disk (F8).
 *
 * @param aboveBytes they do while they take more of the heap than this
 * @param mostBytes and less than this is swapped out
 * @param mostLogBytes a longer log stays as it is, since a join or a flush may copy all of it
 */
public record SwapSettings(long aboveBytes, long mostBytes, int mostLogBytes) {
  public static final SwapSettings NONE = new SwapSettings(Long.MAX_VALUE, 0, 0);

  /** Swaps out whatever can be, at every tick. */
  public static final SwapSettings ALWAYS = new SwapSettings(0, Long.MAX_VALUE, Integer.MAX_VALUE);
}
