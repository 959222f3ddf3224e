package keystone.sim.workload;

/** The indexes that come and go during a run. Each serves one of the {@link Question}s. */
enum Index {
  BALANCE("(n:Account) ON (n.balance)"),
  MARK_AND_BALANCE("(n:Account) ON (n.mark, n.balance)"),
  FLAG("(n:Account) ON (n.flag)"),
  BIRTH("(n:Guest) ON (n.op)"),
  TOUCHES("()-[e:PAID]-() ON (e.touches)"),
  TIP_ORDER("()-[e:TIPPED]-() ON (e.op)");

  /** Ends once every index is ready. */
  static final String AWAIT_ALL = "CALL db.awaitIndexes(3600)";

  private final String definition;

  Index(String definition) {
    this.definition = definition;
  }

  String create() {
    return "CREATE INDEX " + name() + " IF NOT EXISTS FOR " + definition;
  }

  String drop() {
    return "DROP INDEX " + name() + " IF EXISTS";
  }
}
