package keystone.proxy.cluster;

import static java.util.stream.Collectors.toSet;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import keystone.directory.client.ReadVersion;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.io.Level;
import keystone.wire.Address;
import keystone.wire.directory.KnownProxy;
import keystone.wire.directory.KnownProxy.Standing;
import org.jspecify.annotations.Nullable;

/**
 * Whether a proxy that the directory has given up still has transactions (W18). Nobody can tell a
 * pause from a death, so both sides go by one limit: the others count it as missing for that long,
 * and it ends its transactions if it comes back any later. For one that is leaving, the limit is 0.
 * The directory times it from level 3. Until then each proxy does, and goes by addresses.
 */
public final class Absences {
  private static final long LIMIT_NANOS = KnownProxy.RETURN_NANOS;

  private final BooleanSupplier isLeaving;
  private final Runnable onLateReturn;
  private final Map<Address, Long> missedAtNanos = new LinkedHashMap<>();
  private List<KnownProxy> known = List.of();
  private long session;
  private long liveAtNanos;

  /** Set while one of those that are gone may have been given up lately, and unseen. */
  private @Nullable Long unsureSinceNanos;

  /** The other proxies. The missing ones may yet come back with their transactions. */
  public record Census(List<KnownProxy> present, List<Address> missing) {
    public void requireNoneMissing() {
      if (!missing.isEmpty()) {
        throw new KeystoneException(
            ErrorCode.UNAVAILABLE,
            "The proxy at %s has fallen silent, and may still have transactions"
                .formatted(missing.getFirst()));
      }
    }
  }

  Absences(BooleanSupplier isLeaving, Runnable onLateReturn) {
    this.isLeaving = isLeaving;
    this.onLateReturn = onLateReturn;
  }

  /** Any thread may ask. */
  public synchronized Census census(long nowNanos) {
    forgetOld(nowNanos);
    return new Census(
        known.stream().filter(proxy -> proxy.isLive() && proxy.session() != session).toList(),
        Stream.of(
                KnownProxy.addresses(known, Standing.SILENT),
                missedAtNanos.keySet(),
                unsureSinceNanos == null ? List.<Address>of() : gone())
            .flatMap(Collection::stream)
            .toList());
  }

  /** Takes each version on the session's loop, with the time at which it was asked for. */
  synchronized void follow(ReadVersion version, long askedAtNanos, long nowNanos) {
    boolean timesOthers = !version.image().has(Level.THIRD);
    if (version.session() != session) {
      if (session != 0 && (isLeaving.getAsBoolean() || nowNanos - liveAtNanos >= LIMIT_NANOS)) {
        onLateReturn.run();
      }
      // Ids are handed out in turn, so a gap is a session that may have come and gone.
      if (timesOthers && version.session() > lastKnownSession() + 1) {
        unsureSinceNanos = nowNanos;
      }
      session = version.session();
      liveAtNanos = askedAtNanos;
    }
    liveAtNanos += Math.max(0, askedAtNanos - liveAtNanos);
    if (!version.image().knownProxies().equals(known)) {
      compare(version.image().knownProxies(), timesOthers, nowNanos);
    }
    // An equal list is taken too, so that the next tick finds the same object at once.
    known = version.image().knownProxies();
    if (unsureSinceNanos != null && gone().isEmpty()) {
      unsureSinceNanos = null;
    }
  }

  private long lastKnownSession() {
    return known.stream().mapToLong(KnownProxy::session).reduce(session, Math::max);
  }

  /** The directory names only a few of them, but some as long as there are any. */
  private List<Address> gone() {
    return KnownProxy.addresses(known, Standing.GONE);
  }

  private void compare(List<KnownProxy> next, boolean timesOthers, long nowNanos) {
    Set<Address> present =
        next.stream().filter(KnownProxy::isLive).map(KnownProxy::address).collect(toSet());
    if (timesOthers) {
      KnownProxy.addresses(known, Standing.SERVING)
          .forEach(each -> missedAtNanos.put(each, nowNanos));
    }
    missedAtNanos.keySet().removeAll(present);
    forgetOld(nowNanos);
  }

  private void forgetOld(long nowNanos) {
    missedAtNanos.values().removeIf(sinceNanos -> nowNanos - sinceNanos >= LIMIT_NANOS);
    if (unsureSinceNanos != null && nowNanos - unsureSinceNanos >= LIMIT_NANOS) {
      unsureSinceNanos = null;
    }
  }
}
