package keystone.proxy.access;

import keystone.proxy.waiting.Turns;
import keystone.proxy.waiting.Workers;

/**
 * The order in which sign-ins get their slow hashes. Hosts take turns, and so do the names that one
 * host tries. However many passwords a client tries, it costs other names one hash, and other hosts
 * two. Thread-safe.
 */
public final class SignInQueue {
  /** The threads that hash. One host may use them all while no other waits. */
  public static final int HASHERS = 2;

  private record Claim(String host, String name) {}

  private final Workers hashers;
  private final Turns<String> hosts = new Turns<>(HASHERS);
  private final Turns<Claim> claims = new Turns<>(1);

  public SignInQueue(Workers hashers) {
    this.hashers = hashers;
  }

  /** Whether the user exists makes no difference, so the wait does not tell. */
  public Workers placeOf(String host, String name) {
    return new Workers(claims.of(new Claim(host, name), hosts.of(host, hashers.executor())));
  }
}
