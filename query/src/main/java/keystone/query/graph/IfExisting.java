package keystone.query.graph;

/** What CREATE does about a user or a role that already has the name. */
public enum IfExisting {
  FAIL,
  KEEP,
  REPLACE
}
