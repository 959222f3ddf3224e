package keystone.cli.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import keystone.cli.CommandFailure;
import keystone.runtime.LocalName;
import keystone.wire.Address;
import org.jspecify.annotations.Nullable;

/** A proxy that a command may send statements to: a local cluster's, or whatever has an address. */
public final class ProxyTarget {
  private final Address address;
  private final @Nullable Local local;

  private record Local(Processes processes, Member member, String name) {
    boolean isRunning() {
      try {
        return processes.isRunning(member);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private ProxyTarget(Address address, @Nullable Local local) {
    this.address = address;
    this.local = local;
  }

  public static ProxyTarget at(Address address) {
    return new ProxyTarget(address, null);
  }

  /** The running proxies of the local cluster in a folder. Throws if there is none. */
  public static List<ProxyTarget> runningIn(Path root) {
    Processes processes = new Processes(new ClusterFolder(root));
    List<ProxyTarget> running = new ArrayList<>();
    try {
      for (Member member : processes.folder().load().withRole(Role.PROXY)) {
        Local proxy = new Local(processes, member, processes.nameOf(member));
        if (proxy.isRunning()) {
          running.add(new ProxyTarget(member.address(), proxy));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (running.isEmpty()) {
      throw new CommandFailure(
          "no proxy of the cluster in " + root + " is running. Is the cluster up?");
    }
    return running;
  }

  public Address address() {
    return address;
  }

  /** What each connection must say, so that no other proxy takes it. */
  public Optional<String> userAgent() {
    return Optional.ofNullable(local).map(proxy -> LocalName.userAgentFor(proxy.name));
  }

  /** Throws if the port is free for another server to take, which need not heed the user agent. */
  public void requireRunning() {
    if (local != null && !local.isRunning()) {
      throw new CommandFailure(local.member.name() + " is not running. Is the cluster up?");
    }
  }

  @Override
  public String toString() {
    return address.toString();
  }
}
