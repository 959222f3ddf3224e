package keystone.proxy.bolt;

import java.util.LinkedHashMap;
import java.util.Map;
import keystone.model.DatabaseName;
import keystone.proxy.access.Identity;
import keystone.proxy.transaction.Database;
import keystone.proxy.transaction.TransactionOptions;
import org.jspecify.annotations.Nullable;

/**
 * Reads the settings that BEGIN, RUN and ROUTE carry. Bookmarks are ignored, since every
 * transaction already sees every write that was acknowledged before it began.
 */
public final class Extras {

  private Extras() {}

  /** The name under which the client asks for the one database. */
  public static String database(Map<String, @Nullable Object> extra) {

    if (!(extra.get("db") instanceof String name) || name.isEmpty()) {
      return DatabaseName.DEFAULT;
    }
    DatabaseName.require(name);
    return name;
  }

  /** Whom a transaction acts as, given the user that its client asks to impersonate, if any. */
  public static Identity actor(
      Database database, Identity own, @Nullable Object impersonated, String host) {
    return switch (impersonated) {
      case null -> own;
      case String user -> database.impersonate(own, user, host);
      default -> throw Request.invalid("The user to impersonate must be given as a string");
    };
  }

  /** Whether a BEGIN only frames auto-commit statements. */
  static boolean isImplicit(Map<String, @Nullable Object> extra) {
    return extra.get("tx_type") instanceof String type && type.equalsIgnoreCase("IMPLICIT");
  }

  static TransactionOptions options(Map<String, @Nullable Object> extra) {
    if (extra.isEmpty()) {
      return TransactionOptions.DEFAULT;
    }
    long timeoutMillis =
        switch (extra.get("tx_timeout")) {
          case null -> TransactionOptions.DEFAULT_TIMEOUT;
          case Long millis when millis >= 0 -> millis;
          default -> throw Request.invalid("tx_timeout must be a number of milliseconds");
        };
    return new TransactionOptions("r".equals(extra.get("mode")), timeoutMillis, metadata(extra));
  }

  private static Map<String, ? extends @Nullable Object> metadata(
      Map<String, @Nullable Object> extra) {
    if (!(extra.get("tx_metadata") instanceof Map<?, ?> given)) {
      return Map.of();
    }
    Map<String, @Nullable Object> metadata = new LinkedHashMap<>();
    given.forEach((key, value) -> metadata.put((String) key, value));
    return metadata;
  }
}
