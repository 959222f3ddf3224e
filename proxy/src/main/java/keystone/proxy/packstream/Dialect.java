package keystone.proxy.packstream;

/** The forms of structures that a client understands. */
public enum Dialect {
  /** Elements have no element ids, and zoned instants count seconds in local time. */
  BOLT_4,
  /** Bolt 4 with the patch "utc", under which instants are as in Bolt 5. */
  BOLT_4_UTC,
  BOLT_5
}
