package keystone.proxy.system;

import keystone.proxy.access.Clearance;
import keystone.proxy.access.Identity;
import keystone.proxy.attempt.Attempt;
import keystone.proxy.attempt.Caller;
import keystone.proxy.feed.Author;
import keystone.proxy.waiting.Lifeline;
import keystone.query.graph.Management;

/** The system's own transactions, which have every right and run no statements. */
public record SystemCaller(Lifeline lifeline, Author author, Clearance clearance)
    implements Caller {
  public SystemCaller(Lifeline lifeline, Author author) {
    this(lifeline, author, new Clearance());
  }

  @Override
  public Identity identity() {
    return Identity.ANONYMOUS;
  }

  @Override
  public void reviewRights() {}

  @Override
  public Management management(Attempt attempt) {
    throw new IllegalStateException("the system's own transactions call no procedures");
  }
}
