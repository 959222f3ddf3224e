package keystone.proxy.access;

import java.util.List;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Isolation;
import keystone.model.io.Level;
import keystone.query.graph.IfExisting;
import org.jspecify.annotations.Nullable;

/** Reads the values that a client gives for a user, a role or an identity provider. */
final class Settings {
  static final int MAX_CHARS = 256;

  private Settings() {}

  static void requireKnown(Map<?, ?> settings, List<String> known, String whose) {
    if (!known.containsAll(settings.keySet())) {
      throw invalid(
          "%s settings are %s and %s"
              .formatted(
                  whose, String.join(", ", known.subList(0, known.size() - 1)), known.getLast()));
    }
  }

  static String text(@Nullable Object value, String what, int minChars) {
    if (value instanceof String text && text.length() >= minChars && text.length() <= MAX_CHARS) {
      return text;
    }
    throw invalid(what + " must be a string of " + minChars + " to " + MAX_CHARS + " characters");
  }

  static boolean flag(Map<?, ?> settings, String key, boolean ifLeftOut) {
    if (!settings.containsKey(key)) {
      return ifLeftOut;
    }
    if (settings.get(key) instanceof Boolean given) {
      return given;
    }
    throw invalid(key + " must be true or false");
  }

  /** Null stands for no choice. A choice is stored in a form that needs level 3. */
  static @Nullable Isolation isolation(
      Map<?, ?> settings, @Nullable Isolation ifLeftOut, AccountEdit.Holder edits) {
    if (!settings.containsKey(Isolation.SETTING)) {
      return ifLeftOut;
    }
    Isolation given = Isolation.parse(settings.get(Isolation.SETTING));
    if (given != null && !edits.isAt(Level.THIRD)) {
      throw Isolation.needsUpgrade();
    }
    return given;
  }

  /** Whether something was found. Throws if it was not, unless that is allowed. */
  static boolean exists(@Nullable Object found, String kind, String name, boolean ifExists) {
    if (found == null && !ifExists) {
      throw missing(kind, name);
    }
    return found != null;
  }

  /** Whether a CREATE goes ahead, given what already has the name. */
  static boolean mayCreate(
      @Nullable Object found, String kind, String name, IfExisting ifExisting) {
    if (found != null && ifExisting == IfExisting.FAIL) {
      throw invalid("There is already a " + kind + " named " + name);
    }
    return found == null || ifExisting == IfExisting.REPLACE;
  }

  static KeystoneException missing(String kind, String name) {
    return invalid("There is no " + kind + " named " + name);
  }

  static KeystoneException invalid(String message) {
    return new KeystoneException(ErrorCode.ARGUMENT, message);
  }
}
