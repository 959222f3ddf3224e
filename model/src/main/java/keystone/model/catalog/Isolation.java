package keystone.model.catalog;

import java.util.Locale;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import org.jspecify.annotations.Nullable;

/** How far a transaction is kept apart from concurrent ones. */
public enum Isolation {
  /** It reads one snapshot, and loses to a rival that writes the same element. */
  SNAPSHOT,
  /** It also loses to a serializable rival that changes what it has read (W50). */
  SERIALIZABLE;

  /** Its name in a transaction's metadata, and among the settings of a user or a team. */
  public static final String SETTING = "isolation";

  /** Takes what a client has given. Null stands for no choice. */
  public static @Nullable Isolation parse(@Nullable Object given) {
    if (given == null) {
      return null;
    }
    for (Isolation isolation : values()) {
      if (given instanceof String text && isolation.name().equalsIgnoreCase(text)) {
        return isolation;
      }
    }
    throw new KeystoneException(
        ErrorCode.ARGUMENT, "isolation must be 'serializable' or 'snapshot'");
  }

  /** That of a transaction which makes no choice: its user's, or else its team's. */
  public static Isolation byDefault(Catalog catalog, String userName, String teamName) {
    User user = catalog.user(userName);
    if (user != null && user.isolation() != null) {
      return user.isolation();
    }
    Team team = catalog.team(teamName);
    return team == null ? SNAPSHOT : team.isolation();
  }

  /** The refusal of {@link #SERIALIZABLE} below format level 3. */
  public static KeystoneException needsUpgrade() {
    return new KeystoneException(
        ErrorCode.UNSUPPORTED,
        "The isolation can be chosen only once the upgrade is finished. Run 'admin finalize' first");
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
