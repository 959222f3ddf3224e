package keystone.cypher.ast;

import java.util.List;
import keystone.model.catalog.IndexType;
import org.jspecify.annotations.Nullable;

/** A statement that changes the catalog. */
public sealed interface SchemaCommand extends Statement {

  /**
   * {@code CREATE CONSTRAINT FOR (n:Label) REQUIRE n.property IS UNIQUE}.
   *
   * @param required whether it says {@code IS KEY}, so that every vertex must have the properties
   */
  record CreateConstraint(
      @Nullable String name,
      boolean ifNotExists,
      String label,
      List<String> properties,
      boolean required)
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
