package keystone.proxy.feed;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Whose transaction the change feed says that it was.
 *
 * @param protocol by which the client is connected
 */
public record Author(
    String user,
    String authenticatedUser,
    String protocol,
    Map<String, ? extends @Nullable Object> metadata) {
  public static final Author SYSTEM = new Author("", "", "embedded", Map.of());
}
