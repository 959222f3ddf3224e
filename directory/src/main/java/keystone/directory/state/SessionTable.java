package keystone.directory.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import keystone.model.TransactionId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Levels;
import keystone.wire.Address;
import keystone.wire.directory.Decisions;
import keystone.wire.directory.KnownProxy;
import keystone.wire.directory.SequenceSet;
import org.jspecify.annotations.Nullable;

/** The proxies' sessions, and through them the fate of every transaction. */
public final class SessionTable {
  /** What {@link #fate} says of a transaction that may yet commit. */
  public static final long OPEN = -1;

  private static final int RETIRED_KEPT = 256;

  /** Of two, one is not the proxy that asks whether it has had a peer. */
  private static final int GONE_PROXIES_NAMED = 2;

  /** Ids are handed out in rising order, so this is in their order. */
  private final Map<Long, Session> current = new LinkedHashMap<>();

  private final Map<Long, Session> retired = new LinkedHashMap<>();
  private long lastId;
  private boolean changed;

  /** From level 3 it says which proxies are silent, and lists all at one address (W18). */
  private final BooleanSupplier tracksSilence;

  SessionTable(BooleanSupplier tracksSilence) {
    this.tracksSilence = tracksSilence;
  }

  /** The session, or null if it has been forgotten. */
  public @Nullable Session get(long id) {
    Session session = current.get(id);
    return session != null ? session : retired.get(id);
  }

  public @Nullable Session withNonce(long nonce) {
    return all().filter(session -> session.nonce() == nonce).findFirst().orElse(null);
  }

  /** No session has a higher id yet. */
  public long lastId() {
    return lastId;
  }

  /** The live and the expired sessions, in order. */
  public Collection<Session> current() {
    return Collections.unmodifiableCollection(current.values());
  }

  /** Every decision that a reader may need. */
  public Decisions decisions() {
    List<Decisions.Batch> batches = new ArrayList<>();
    current.values().forEach(session -> batches.addAll(session.decisions().batches()));
    return new Decisions(batches);
  }

  /**
   * The commit version, {@link #OPEN}, or 0 if there is no decision and can be none. A finished
   * commit also gives 0, which is why that answer may go only to a partition's current primary.
   */
  public long fate(TransactionId id) {
    Session session = get(id.session());
    if (session == null) {
      return id.session() > lastId ? OPEN : 0;
    }
    long version = session.decisions().commitVersion(id);
    return version == 0 && session.isLive() && !session.isFinished(id.sequence()) ? OPEN : version;
  }

  /** A finished transaction may have, and so may any of a session that has been forgotten. */
  public boolean mayHaveCommitted(TransactionId id) {
    Session session = get(id.session());
    return session == null
        ? id.session() <= lastId
        : session.isFinished(id.sequence()) || session.decisions().commitVersion(id) != 0;
  }

  void open(long nonce, @Nullable Address boltAddress, Levels levels) {
    if (withNonce(nonce) == null) {
      lastId++;
      current.put(lastId, new Session(lastId, nonce, boltAddress, levels));
      writeOffSucceeded();
      changed = true;
    }
  }

  /** Counts an open transaction as finished, so that its commit will be ignored. */
  void abort(TransactionId id) {
    Session session = current.get(id.session());
    if (session != null && fate(id) == OPEN) {
      session.finish(SequenceSet.of(id.sequence()));
    }
  }

  void withdraw(long id) {
    Session session = get(id);
    if (session != null) {
      session.withdraw();
      changed = true;
    }
  }

  /** For the rise to level 3, before which an address stood for one proxy. */
  void writeOffByAddress() {
    writeOff(Session::sharesAddressWith);
  }

  /** A live session on its socket has its transactions, or shows that its process has ended. */
  private void writeOffSucceeded() {
    writeOff(Session::sharesSocketWith);
  }

  private void writeOff(BiPredicate<Session, Session> succeeds) {
    all()
        .filter(this::isMissed)
        .filter(silent ->
            current.values().stream()
                .anyMatch(other -> other.isLive() && succeeds.test(other, silent)))
        .forEach(Session::withdraw);
  }

  private boolean isMissed(Session session) {
    return tracksSilence.getAsBoolean() && session.isSilent();
  }

  private Stream<Session> all() {
    return Stream.concat(current.values().stream(), retired.values().stream());
  }

  void expire(long id) {
    Session session = current.get(id);
    if (session != null && session.isLive()) {
      session.enter(Session.Phase.EXPIRED);
      writeOffSucceeded();
      changed = true;
    }
  }

  void retire(long id) {
    Session session = current.get(id);
    if (session != null && !session.isLive()) {
      session.enter(Session.Phase.RETIRED);
      current.remove(id);
      retired.put(id, session);
      if (retired.size() > RETIRED_KEPT) {
        retired.values().stream()
            .filter(old -> !isMissed(old))
            .findFirst()
            .ifPresent(old -> retired.remove(old.id()));
      }
      changed = true;
    }
  }

  /** Whether a session has changed phase since the last call. */
  boolean takeChanged() {
    boolean was = changed;
    changed = false;
    return was;
  }

  /** The live ones, a few other addresses, and the silent ones. */
  List<KnownProxy> proxies() {
    List<KnownProxy> all =
        all()
            .flatMap(session -> Stream.ofNullable(session.asProxy()))
            .sorted(Comparator.comparing(KnownProxy::standing))
            .toList();
    List<KnownProxy> firsts = KnownProxy.firstAtEachAddress(all);
    List<KnownProxy> listed = new ArrayList<>();
    (tracksSilence.getAsBoolean() ? all : firsts)
        .stream().filter(KnownProxy::isLive).forEach(listed::add);
    firsts.stream().filter(proxy -> !proxy.isLive()).limit(GONE_PROXIES_NAMED).forEach(listed::add);
    for (KnownProxy proxy : all) {
      if (isMissed(requireNonNull(get(proxy.session())))) {
        listed.add(new KnownProxy(proxy.address(), KnownProxy.Standing.SILENT, proxy.session()));
      }
    }
    return List.copyOf(listed);
  }

  List<Long> expired() {
    return current.values().stream().filter(session -> !session.isLive()).map(Session::id).toList();
  }

  void read(ByteReader in, int format) {
    lastId = in.readVarLong();
    in.readList(from -> Session.read(from, format))
        .forEach(session -> current.put(session.id(), session));
    in.readList(from -> Session.read(from, format))
        .forEach(session -> retired.put(session.id(), session));
  }

  void write(ByteWriter out) {
    out.writeVarLong(lastId);
    out.writeList(current.values(), Session::write);
    out.writeList(retired.values(), Session::write);
  }
}
