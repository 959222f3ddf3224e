package keystone.model.catalog;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a constraint asks of its properties, and of which elements.
 *
 * @param valueTypes for the kind TYPE, names that {@link PropertyTypes} gives
 */
public record ConstraintType(Kind kind, boolean onEdges, List<String> valueTypes) {
  public static final ConstraintType UNIQUE_VERTICES =
      new ConstraintType(Kind.UNIQUE, false, List.of());

  private static final Kind[] KINDS = Kind.values();

  /** Positions are stored. */
  public enum Kind {
    UNIQUE,
    /** Unique, and present. */
    KEY,
    EXISTENCE,
    TYPE
  }

  /** Whether it is kept by {@link UniqueEntries}. The other kinds judge each element alone. */
  public boolean hasEntries() {
    return kind == Kind.UNIQUE || kind == Kind.KEY;
  }

  public boolean requiresValues() {
    return kind == Kind.KEY || kind == Kind.EXISTENCE;
  }

  /** Whether the same properties cannot have both. */
  public boolean overlaps(ConstraintType other) {
    return onEdges == other.onEdges && (kind == other.kind || (hasEntries() && other.hasEntries()));
  }

  /**
   * What is wrong with a property's value, as in "is missing", or null. It never shows the value.
   */
  public @Nullable String objectionTo(@Nullable Object value) {
    if (value == null) {
      return requiresValues() ? "is missing" : null;
    }
    return kind != Kind.TYPE || PropertyTypes.include(valueTypes, value)
        ? null
        : "is of the type %s, and not %s".formatted(PropertyTypes.nameOf(value), valueType());
  }

  /** As Cypher writes it. */
  public String valueType() {
    return String.join(" | ", valueTypes);
  }

  /** As Neo4j's SHOW CONSTRAINTS has it. */
  @Override
  public String toString() {
    String elements = onEdges ? "RELATIONSHIP_" : "NODE_";
    return switch (kind) {
      case UNIQUE -> (onEdges ? elements : "") + "UNIQUENESS";
      case KEY -> elements + kind;
      case EXISTENCE, TYPE -> elements + "PROPERTY_" + kind;
    };
  }

  /** Cypher's word for what it binds. */
  public String element() {
    return onEdges ? "relationship" : "node";
  }

  public static ConstraintType read(ByteReader in) {
    return new ConstraintType(
        in.readEnum(KINDS), in.readBoolean(), List.copyOf(in.readList(ByteReader::readString)));
  }

  public void write(ByteWriter out) {
    out.writeEnum(kind);
    out.writeBoolean(onEdges);
    out.writeList(valueTypes, (name, to) -> to.writeString(name));
  }
}
