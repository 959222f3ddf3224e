package keystone.query.graph;

import java.util.Map;
import keystone.model.access.AccessPolicy;

/**
 * The identity providers and the audit rules, which only administrators see and change. Changes
 * apply at the commit.
 */
public interface Policies {
  AccessPolicy current();

  /** Creates a provider, or changes the given settings of one. */
  void setProvider(String name, Map<?, ?> settings);

  void dropProvider(String name);

  /**
   * Takes a label or a type, perhaps a property, and whether its reads and its writes are logged.
   */
  void setAudit(Map<?, ?> settings);
}
