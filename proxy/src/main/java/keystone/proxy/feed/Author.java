package keystone.proxy.feed;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Whose transaction the change feed says that it was.
 *
 * @param protocol by which the client is connected
 * @param userId what tells the user from others that have had its name. Empty if that is not known
 */
public record Author(
    String user,
    String authenticatedUser,
    String protocol,
    Map<String, ? extends @Nullable Object> metadata,
    String userId) {
  public static final Author SYSTEM = new Author("", "", "embedded", Map.of());

  public Author(
      String user,
      String authenticatedUser,
      String protocol,
      Map<String, ? extends @Nullable Object> metadata) {
    this(user, authenticatedUser, protocol, metadata, "");
  }

  public Author withUserId(String id) {
    return new Author(user, authenticatedUser, protocol, metadata, id);
  }
}
