package keystone.cli.role;

import java.net.InetAddress;
import java.net.UnknownHostException;
import keystone.cli.BadFlags;
import keystone.cli.CommandFailure;
import keystone.wire.Address;
import org.jspecify.annotations.Nullable;

/** Chooses the address that a process tells others to reach it at. */
final class Advertising {
  private Advertising() {}

  /**
   * The address that was given, or else the one that it listens on. A port on every interface goes
   * by the machine's name, since nobody else can connect to 0.0.0.0.
   *
   * @param flag the option that {@code given} came from
   */
  static Address of(Address listen, @Nullable Address given, String flag) {
    if (given != null && given.isWildcard()) {
      throw new BadFlags(flag + " needs an address that others can connect to, not " + given);
    }
    if (given != null || !listen.isWildcard()) {
      return given == null ? listen : given;
    }
    try {
      return new Address(InetAddress.getLocalHost().getHostName(), listen.port());
    } catch (UnknownHostException e) {
      throw new CommandFailure(
          "this machine's name does not resolve, so listening on " + listen + " needs " + flag, e);
    }
  }
}
