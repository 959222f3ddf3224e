package keystone.model.catalog;

import java.util.Map;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import org.jspecify.annotations.Nullable;

/**
 * The kinds of index, under Cypher's names. The parser, the directory, SHOW INDEXES and export all
 * ask here what a kind allows. Their positions are stored, so a new one goes last.
 */
public enum IndexKind {
  /** Sorted values of one or more properties. */
  RANGE;

  /** The kind that Cypher calls so, in any letter case, or null. */
  public static @Nullable IndexKind named(String word) {
    return Stream.of(values())
        .filter(kind -> kind.name().equalsIgnoreCase(word))
        .findAny()
        .orElse(null);
  }

  public boolean takesSeveralProperties() {
    return true;
  }

  /** The type that the {@code indexConfig} of a command's OPTIONS asks for. */
  public IndexType configured(Map<String, ?> settings) {
    IndexType type = new IndexType(this, "");
    for (String setting : settings.keySet()) {
      if (!type.settings().containsKey(setting)) {
        throw new KeystoneException(
            ErrorCode.ARGUMENT, "A %s index has no setting `%s`".formatted(this, setting));
      }
    }
    return type;
  }
}
