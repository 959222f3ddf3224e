package keystone.bulk.crew;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import keystone.blob.BlobStore;
import keystone.bulk.BulkException;
import keystone.bulk.ImportTarget;
import keystone.bulk.Progress;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The processes that do one import together (C3). Member 0 leads: it holds the fence and commits.
 *
 * <p>They have no connections to each other. The directory says who is alive, and messages go
 * through the blob store, under their sender's session, so that they are swept when it ends. All
 * members make the same calls to {@link #exchange} and {@link #conclude}, in the same order.
 */
public final class Crew implements AutoCloseable {
  private static final String FAILURE = "failure";
  private static final String CONTRIBUTION = "contribution";
  private static final String COMMITTED = "committed";
  private static final long CHECK_NANOS = SECONDS.toNanos(1);

  private final Mailbox mailbox;
  private final ImportTarget target;
  private final int index;
  private final List<Long> sessions;
  private final AtomicLong checkedNanos = new AtomicLong(System.nanoTime());
  private int rounds;
  private boolean mayHaveCommitted;

  /** Why another member stopped, which this one passes on unchanged. */
  private volatile @Nullable String othersFailure;

  private Crew(Mailbox mailbox, int index, List<Long> sessions) {
    this.mailbox = mailbox;
    this.target = mailbox.target();
    this.index = index;
    this.sessions = sessions;
  }

  /** Returns once all of the job's processes have joined. */
  public static Crew join(Share share, ImportTarget target, BlobStore blobs, Progress progress) {
    Mailbox mailbox = new Mailbox(blobs, target);
    if (share.count() == 1) {
      return new Crew(mailbox, 0, List.of());
    }
    long session = target.enlist();
    try {
      Crew crew =
          new Crew(mailbox, share.index(), new Muster(mailbox, share).gather(session, progress));
      crew.requireSame(
          crew.sessions.toString(), "found other processes. Was a part of the job started twice?");
      return crew;
    } catch (RuntimeException e) {
      target.withdraw();
      throw e;
    }
  }

  public int size() {
    return Math.max(1, sessions.size());
  }

  public int index() {
    return index;
  }

  public boolean leads() {
    return index == 0;
  }

  /**
   * The members' sessions, or none for a lone process. A commit must fail if one has ended, since
   * its objects then go.
   */
  public List<Long> sessions() {
    return sessions;
  }

  /** How many exchanges there have been, which is the same for every member. */
  public int rounds() {
    return rounds;
  }

  /** Waits for every member to call, and returns what each gave, in their order. */
  public List<byte[]> exchange(byte[] own) {
    return size() == 1 ? List.of(own) : collect("round-" + rounds++, own, true);
  }

  /** An {@link #exchange} of what the writer writes. */
  public List<ByteReader> exchange(Consumer<ByteWriter> writer) {
    ByteWriter own = new ByteWriter();
    writer.accept(own);
    return exchange(own.toArray()).stream().map(ByteReader::new).toList();
  }

  /** An {@link #exchange} by which each member adds what the others know to what it knows. */
  public void pool(Consumer<ByteWriter> own, Consumer<ByteReader> others) {
    List<ByteReader> all = size() == 1 ? List.of() : exchange(own);
    for (int member = 0; member < all.size(); member++) {
      if (member != index) {
        others.accept(all.get(member));
      }
    }
  }

  /** An {@link #exchange} of one number from each. */
  public LongStream numbers(long own) {
    return exchange(out -> out.writeLong(own)).stream().mapToLong(ByteReader::readLong);
  }

  /** An {@link #exchange} that fails, naming a member and the problem, unless all give the same. */
  public void requireSame(String own, String problem) {
    List<String> all =
        exchange(out -> out.writeString(own)).stream().map(ByteReader::readString).toList();
    for (int member = 1; member < size(); member++) {
      if (!all.get(member).equals(all.getFirst())) {
        throw new BulkException("parts 1 and " + (member + 1) + " " + problem);
      }
    }
  }

  /** Leaves a message for one other member, under a subject that is used once. Any thread. */
  public void send(String subject, byte[] message) {
    mailbox.post(sessions.get(index), subject, message);
  }

  /** Waits for what a member has sent, and deletes it. Any thread. */
  public byte[] receive(int member, String subject) {
    byte[] message = await(member, subject);
    mailbox.delete(sessions.get(member), subject);
    return message;
  }

  /** Fails if a member has gone. Any thread may call, often: it looks once a second. */
  public void checkAlive() {
    long lastNanos = checkedNanos.get();
    long nowNanos = System.nanoTime();
    if (size() > 1
        && nowNanos - lastNanos > CHECK_NANOS
        && checkedNanos.compareAndSet(lastNanos, nowNanos)) {
      Set<Long> alive = target.enlisted();
      // Itself first: if its own session has ended, that is why the others have left.
      for (int turn = 0; turn < size(); turn++) {
        int member = (index + turn) % size();
        if (!alive.contains(sessions.get(member))) {
          throw loss(member);
        }
      }
    }
  }

  /**
   * The last step: the leader commits what all members give, and each returns once it has.
   *
   * @param commit run by the leader. A transient failure or a {@link BulkException} means that it
   *     applied nothing
   */
  public void conclude(byte[] own, Consumer<List<byte[]>> commit) {
    if (leads()) {
      lead(size() == 1 ? List.of(own) : collect(CONTRIBUTION, own, false), commit);
      return;
    }
    mayHaveCommitted = true;
    try {
      send(CONTRIBUTION, own);
      await(0, COMMITTED);
    } catch (BulkException | KeystoneException e) {
      if (reasonOf(0) == null) {
        throw new KeystoneException(
            ErrorCode.OUTCOME_UNKNOWN, "Lost touch with part 1 as it was about to commit", e);
      }
      mayHaveCommitted = false;
      throw e;
    }
  }

  /** False if it is certain that nothing this member gave is, or ever will be, committed. */
  public boolean mayHaveCommitted() {
    return mayHaveCommitted;
  }

  /** Tells the others why this member stops. The leader's word means that nothing was committed. */
  public void fail(Exception failure) {
    if (size() == 1) {
      return;
    }
    if (!mayHaveCommitted) {
      String own = "part " + (index + 1) + " failed: " + failure.getMessage();
      sendIfPossible(FAILURE, othersFailure == null ? own : othersFailure);
    }
    if (!isEnlisted()) {
      // After a long pause the sweep may be over, and would miss what has been posted since.
      try {
        mailbox.retract();
      } catch (BulkException e) {
        failure.addSuppressed(e);
      }
    }
  }

  @Override
  public void close() {
    target.withdraw();
  }

  private boolean isEnlisted() {
    try {
      return target.enlisted().contains(sessions.get(index));
    } catch (KeystoneException unreachable) {
      return false;
    }
  }

  private void lead(List<byte[]> contributions, Consumer<List<byte[]>> commit) {
    mayHaveCommitted = true;
    try {
      commit.accept(contributions);
    } catch (KeystoneException e) {
      mayHaveCommitted = !e.code().isTransient();
      throw e;
    } catch (BulkException e) {
      mayHaveCommitted = false;
      throw e;
    }
    if (size() > 1) {
      sendIfPossible(COMMITTED, "");
    }
  }

  private List<byte[]> collect(String subject, byte[] own, boolean sendOwn) {
    if (sendOwn) {
      send(subject, own);
    }
    List<byte[]> all = new ArrayList<>();
    for (int member = 0; member < size(); member++) {
      all.add(member == index ? own : await(member, subject));
    }
    return all;
  }

  private byte[] await(int member, String subject) {
    long session = sessions.get(member);
    boolean alive = true;
    for (Polling polling = new Polling(); ; polling.pause()) {
      byte[] message = mailbox.read(session, subject);
      if (message != null) {
        return message;
      }
      if (!alive) {
        throw loss(member);
      }
      // It may send and then leave, so its message is looked for once more after this.
      alive = target.enlisted().contains(session);
    }
  }

  private BulkException loss(int member) {
    String reason = reasonOf(member);
    othersFailure =
        reason != null
            ? reason
            : "part " + (member + 1) + " has stopped, or lost its session with the directory";
    return new BulkException(othersFailure);
  }

  private @Nullable String reasonOf(int member) {
    try {
      byte[] reason = mailbox.read(sessions.get(member), FAILURE);
      return reason == null ? null : new String(reason, UTF_8);
    } catch (BulkException unreadable) {
      return null;
    }
  }

  private void sendIfPossible(String subject, String text) {
    try {
      send(subject, text.getBytes(UTF_8));
    } catch (BulkException unreachable) {
      // The others see this member leave, and say only what they know.
    }
  }
}
