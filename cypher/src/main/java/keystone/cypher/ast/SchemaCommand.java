package keystone.cypher.ast;

import java.util.List;
import keystone.model.catalog.ConstraintType;
import keystone.model.catalog.IndexType;
import org.jspecify.annotations.Nullable;

/** A statement that changes the catalog. */
public sealed interface SchemaCommand extends Statement {

  /**
   * {@code CREATE CONSTRAINT} of any kind.
   *
   * @param label or the type, if it is on edges
   * @param mayBeKey whether it becomes the key of a label that is empty and has none
   */
  record CreateConstraint(
      @Nullable String name,
      boolean ifNotExists,
      ConstraintType type,
      String label,
      List<String> properties,
      boolean mayBeKey)
      implements SchemaCommand {}

  /** {@code DROP CONSTRAINT name}. */
  record DropConstraint(String name, boolean ifExists) implements SchemaCommand {}

  /** {@code CREATE INDEX} of any kind, on the vertices of labels or the edges of types. */
  record CreateIndex(
      @Nullable String name,
      boolean ifNotExists,
      IndexType type,
      boolean onEdges,
      List<String> labelsOrTypes,
      List<String> properties)
      implements SchemaCommand {}

  /** {@code DROP INDEX name}. */
  record DropIndex(String name, boolean ifExists) implements SchemaCommand {}
}
