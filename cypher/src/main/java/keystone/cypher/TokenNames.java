package keystone.cypher;

import keystone.model.ErrorCode;
import keystone.model.KeystoneException;

/**
 * The names that a statement may give to a label, an edge type or a property, which are Neo4j's.
 * Earlier releases stored properties under others, so reading and removing one is not held to this.
 */
public final class TokenNames {
  /** Why a name is refused. */
  public static final String RULE =
      "A label, a type or a property's name cannot be empty, or contain a null character";

  private TokenNames() {}

  public static boolean isValid(String name) {
    return !name.isEmpty() && name.indexOf('\0') < 0;
  }

  /** What stands for the labels or types of {@code $($parameter)} until they are given. */
  public static String placeholder(String parameter) {
    return "$" + parameter;
  }

  /** A name as a statement's text, whatever characters it has. */
  public static String quoted(String name) {
    return "`" + name.replace("`", "``").replace("\\", "\\u005C") + "`";
  }

  /** Refuses a name that arrives as a value. */
  public static void requireValid(String name) {
    if (!isValid(name)) {
      throw new KeystoneException(ErrorCode.TOKEN_NAME, RULE);
    }
  }
}
