package keystone.sim.workload;

import keystone.model.catalog.IndexKind;

/** The indexes that come and go during a run. Each serves one of the {@link Question}s. */
enum Index {
  BALANCE("(n:Account) ON (n.balance)"),
  MARK_AND_BALANCE("(n:Account) ON (n.mark, n.balance)"),
  FLAG("(n:Account) ON (n.flag)"),
  BIRTH("(n:Guest) ON (n.op)"),
  TOUCHES("()-[e:PAID]-() ON (e.touches)"),
  TIP_ORDER("()-[e:TIPPED]-() ON (e.op)"),
  GUEST_NAMES(IndexKind.TEXT, "(n:Guest) ON (n.id)"),
  MEMOS(IndexKind.FULLTEXT, "(n:Account|Member) ON EACH [n.memo, n.id]"),
  MEMBER_NAMES(IndexKind.TEXT, "(n:Member) ON (n.id)"),
  MEMO_TEXTS(IndexKind.TEXT, "(n:Account) ON (n.memo)"),
  MARK_PLACES(IndexKind.POINT, "(n:Account) ON (n.at)"),
  TOUCH_MEMOS(IndexKind.TEXT, "()-[e:PAID]-() ON (e.memo)"),
  TOUCH_PLACES(IndexKind.POINT, "()-[e:PAID]-() ON (e.at)");

  /** Ends once every index is ready. */
  static final String AWAIT_ALL = "CALL db.awaitIndexes(3600)";

  private final String definition;

  private final IndexKind kind;

  Index(String definition) {
    this(IndexKind.RANGE, definition);
  }

  Index(IndexKind kind, String definition) {
    this.kind = kind;
    this.definition = definition;
  }

  String create() {
    return "CREATE " + kind + " INDEX " + name() + " IF NOT EXISTS FOR " + definition;
  }

  /** A question names a full-text index, and would fail without it. */
  boolean mayBeDropped() {
    return kind != IndexKind.FULLTEXT;
  }

  String drop() {
    return "DROP INDEX " + name() + " IF EXISTS";
  }
}
