package keystone.proxy.attempt;

import keystone.proxy.access.Clearance;
import keystone.proxy.access.Identity;
import keystone.proxy.feed.Author;
import keystone.proxy.waiting.Lifeline;
import keystone.query.graph.Management;

/** Whom an {@link Attempt} acts for: a client's transaction, or the system's own work. */
public interface Caller {
  Identity identity();

  Author author();

  Lifeline lifeline();

  /** What it may do. It reviews itself after every wait. */
  Clearance clearance();

  /**
   * For work that goes on without a wait: throws unless it may still do all that it has done. It
   * may block.
   */
  void reviewRights();

  /** What its procedures and schema commands work through. */
  Management management(Attempt attempt);
}
