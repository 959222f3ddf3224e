package keystone.verify.record;

/** What a record is checked for. Each counts as one test in the verdict. */
public enum Promise {
  DURABLE("a read holds every write acknowledged before it began"),
  MONOTONIC("a read holds every write that an earlier read held"),
  ONE_ORDER("all snapshots lie on one order of commits, which follows real time"),
  REFUSED("a refused or rolled-back write is never seen"),
  ONCE("a write applies once, as its reply said"),
  IDEMPOTENT("a write repeated under its idempotency key does not apply again"),
  ATOMIC("vertices show exactly the writes of the snapshot"),
  NO_LOST_UPDATE("no two writes change the same version of a vertex or edge"),
  SERIALIZABLE("serializable transactions have no cycle of dependencies"),
  BOTH_HALVES("an edge shows in both directions or neither, with the same properties"),
  EXACT_EDGES("no edge is dropped, doubled, or shown after its deletion"),
  NO_GHOST("a deleted vertex leaves no edge"),
  UNIQUE_MERGE("MERGE makes no duplicate"),
  TRAVERSAL("degrees and multi-hop answers are exact"),
  OWN_WRITES("a transaction reads one snapshot and its own writes"),
  WHOLE("a scan, a supernode's list and a write's match are never short"),
  AT_REST("data that is no longer written never changes"),
  VALUES("single numbers and booleans are never stale, torn or another vertex's"),
  LONG_READ("a long read sees at its end what it saw at its start"),
  COPY("a finished export or backup loads into a new cluster, and can be read there"),
  IMPORT("an import shows whole or not at all, as it said, and leaves no edge without its end"),
  FEED("the change feed gives every change once and in order, and so a copy of the graph"),
  EXPIRY("edges expire at one cutoff, neither early nor late, however they are read"),
  INDEX("an index answers as a scan does"),
  UNIQUE(
      "a unique constraint admits no duplicate, refuses nothing else, and answers as a scan does"),
  CATALOG("a write commits exactly, beside a change of the catalog or across one"),
  ERRORS("every error is retryable, or says that the outcome is unknown"),
  SEAMLESS("rolling restarts and moves cause no error"),
  NO_CRASH("no process ends unless it is killed"),
  PROGRESS("after healing, every client is served and all copies are restored"),
  AVAILABLE("from 10 s after healing, every request succeeds within 5 s"),
  COVERAGE("the run did what it set out to, and read everything back");

  private final String text;

  Promise(String text) {
    this.text = text;
  }

  public String text() {
    return text;
  }
}
