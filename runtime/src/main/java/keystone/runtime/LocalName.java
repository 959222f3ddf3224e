package keystone.runtime;

import org.jspecify.annotations.Nullable;

/**
 * The name that {@code keystone up} gives a process: that of the member, and of its folder. A port
 * may pass to another cluster at any time, so a command that means one proxy names it in the user
 * agent of each connection, and any other proxy refuses.
 */
public final class LocalName {
  public static final String PROPERTY = "keystone.process";

  private static final String ADDRESSED = "keystone-cli for ";

  private LocalName() {}

  /** The user agent of a connection that only the process of this name may accept. */
  public static String userAgentFor(String name) {
    return ADDRESSED + name;
  }

  public static boolean meansAnotherProcess(@Nullable Object userAgent) {
    return userAgent instanceof String agent
        && agent.startsWith(ADDRESSED)
        && !agent.equals(userAgentFor(System.getProperty(PROPERTY, "")));
  }
}
