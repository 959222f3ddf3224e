package keystone.blob.lease;

/** How much a reading of an endpoint looks at. Each includes the one before (B2). */
public enum Depth {
  /** The marker. */
  MARKER,
  /** The next epoch's takeover record and the latest upload barrier too. It renews the lease. */
  RENEWAL,
  /** The newest objects too. Nothing less clears an endpoint that is in doubt. */
  INSPECTION
}
