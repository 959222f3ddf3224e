package keystone.bulk.mapping;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * What a column of ids is to the vertices of one label.
 *
 * @param name the property, or for local ids their space
 */
public record Naming(Kind kind, String label, String name) {
  public enum Kind {
    KEY,
    /** The values of a unique constraint, which may bind stored vertices and other files' too. */
    UNIQUE,
    /** They name only the rows of this import's files, as those under a bare {@code :ID} do. */
    LOCAL
  }

  static Naming read(ByteReader in) {
    return new Naming(in.readEnum(Kind.values()), in.readString(), in.readString());
  }

  void write(ByteWriter out) {
    out.writeEnum(kind);
    out.writeString(label);
    out.writeString(name);
  }

  /** As a flag would say it. */
  @Override
  public String toString() {
    return kind == Kind.LOCAL ? ":ID(" + name + ")" : label + "@" + name;
  }
}
