package keystone.proxy.bolt;

import java.util.List;
import keystone.proxy.packstream.Dialect;
import org.jspecify.annotations.Nullable;

/** A version of Bolt that the proxy speaks: 4.4, or 5.0 to 5.8. */
record BoltVersion(int major, int minor) {
  private static final int MAX_MINOR = 8;

  /** The newest within a proposal: a version, and how many minor versions below it will also do. */
  static @Nullable BoltVersion within(int major, int minor, int range) {
    if (major == 5 && minor - range <= MAX_MINOR) {
      return new BoltVersion(5, Math.min(minor, MAX_MINOR));
    }
    return major == 4 && minor >= 4 && minor - range <= 4 ? new BoltVersion(4, 4) : null;
  }

  /** Without LOGON, the credentials are in HELLO. */
  boolean hasLogon() {
    return major == 5 && minor >= 1;
  }

  /** Whether warnings are GQL statuses, and not notifications. */
  boolean hasStatuses() {
    return major == 5 && minor >= 6;
  }

  boolean hasGqlErrors() {
    return major == 5 && minor >= 7;
  }

  Dialect dialect(Request.Hello hello) {
    if (major == 5) {
      return Dialect.BOLT_5;
    }
    return hello.extra().get("patch_bolt") instanceof List<?> patches && patches.contains("utc")
        ? Dialect.BOLT_4_UTC
        : Dialect.BOLT_4;
  }
}
