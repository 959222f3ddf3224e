package keystone.query.execution;

/** A part of a statement that is planned again as the statement runs. */
public interface Replanned {
  /** For EXPLAIN, its steps as they were planned with the statement. */
  Pipeline pipeline();
}
