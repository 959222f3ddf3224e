package keystone.query.write;

import keystone.query.execution.Execution;

/** When writing for many rows at once is the same as writing for each in turn. */
public enum Batching {
  ALWAYS,
  /** Unless a new vertex still lacks its key, which one row may set and another look up. */
  UNLESS_KEYLESS,
  NEVER;

  /** Takes whether it is so if no key is given meanwhile, and whether it is so even then. */
  public static Batching of(boolean ifKeysStay, boolean always) {
    return !ifKeysStay ? NEVER : always ? ALWAYS : UNLESS_KEYLESS;
  }

  boolean isAllowed(Execution execution) {
    return this == ALWAYS || (this == UNLESS_KEYLESS && !execution.entities().hasKeyless());
  }

  /** For EXPLAIN. */
  String details() {
    return this == NEVER ? "one row at a time" : "";
  }
}
