package keystone.blob.cache;

/**
 * Why an object's copy is wanted, best reason first. Copies are made in this order, and take the
 * room of any that rank lower.
 */
public enum Rank {
  /** Its readers cannot wait for the store, so it never gives its room up to another rank. */
  ESSENTIAL,
  /** This node answers its reads. */
  SERVED,
  /** Its reads come here if another node fails. */
  NEXT,
  /** They do so only after a second failure. */
  SPARE;

  boolean isAbove(Rank other) {
    return compareTo(other) < 0;
  }
}
