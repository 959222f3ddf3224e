package keystone.proxy.commit;

import static java.util.stream.Collectors.toSet;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import keystone.directory.client.CommitOutcome;
import keystone.model.KeystoneException;
import keystone.model.TransactionId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.FenceHistory;
import keystone.model.catalog.WriteScope;
import keystone.model.change.Change;
import keystone.model.change.UsedKeys;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.retry.Conflict;
import keystone.proxy.waiting.Lifeline;
import keystone.wire.directory.Certificate;
import keystone.wire.directory.Listing;
import keystone.wire.directory.WrittenValues;
import keystone.wire.history.CommitSchema;
import org.jspecify.annotations.Nullable;

/** One attempt to commit, from its prepares until every participant knows the outcome. */
public final class Commit {
  enum Phase {
    PREPARING,
    /** Its id has gone to the directory, whose log alone now decides. */
    DECIDING,
    COMMITTED,
    ABORTED
  }

  final TransactionId id;
  final long snapshot;
  final long openedAtNanos;
  long fenceVersion;
  final List<Listing> outliers;
  final List<Listing> values;
  final Lifeline lifeline;
  final Participant[] participants;
  private final Collection<List<Change>> shares;
  private final Catalog planned;
  Phase phase = Phase.PREPARING;

  /** Whether it may be sent again after a change of the schema that does not concern it (C5). */
  boolean mayPassFences = true;

  /** None unless it is serializable. */
  List<Certificate> certificates = List.of();

  /** Where to queue if the leader refuses that. */
  long contested = Conflict.NO_ELEMENT;

  int unanswered;
  boolean metFullNode;

  /** It must not wait for room while its earlier rounds hold some. */
  boolean mustStartAgain;

  long decidedAtNanos;
  @Nullable KeystoneException refusal;
  @Nullable CommitOutcome outcome;

  /** Takes a new id. The partitions must be in order. */
  Commit(
      Snapshot planned,
      List<Listing> outliers,
      SortedMap<Integer, List<Change>> partitions,
      Lifeline lifeline,
      long nowNanos) {
    this.openedAtNanos = nowNanos;
    this.shares = partitions.values();
    this.planned = planned.catalog();
    this.id = planned.newTransactionId();
    this.snapshot = planned.version();
    this.fenceVersion = planned.catalog().fenceVersion();
    this.outliers = outliers;
    this.values = WrittenValues.madeBy(partitions, planned.catalog());
    this.lifeline = lifeline;
    this.participants = new Participant[partitions.size()];
    int position = 0;
    for (int partition : partitions.keySet()) {
      participants[position++] = new Participant(partition);
    }
  }

  public TransactionId id() {
    return id;
  }

  /** Makes it serializable. */
  public void certify(Certification certification) {
    certificates = certification.toCertificates(id, snapshot);
    contested = certification.element();
  }

  public long fenceVersion() {
    return fenceVersion;
  }

  /** The records of the idempotency key that it uses up. */
  public List<Change.PutVertex> keyRecords() {
    return shares.stream()
        .flatMap(List::stream)
        .filter(UsedKeys::storesRecord)
        .map(Change.PutVertex.class::cast)
        .toList();
  }

  WriteScope scope() {
    Set<Integer> labels = new HashSet<>();
    Set<Integer> types = new HashSet<>();
    boolean blind = false;
    for (List<Change> share : shares) {
      for (Change change : share) {
        labels.add(change.vertex().label());
        blind |= change instanceof Change.PatchVertex patch && patch.shared();
        if (change instanceof Change.EdgeChange edge) {
          types.add(edge.type());
        }
      }
    }
    return new WriteScope(labels, types, blind);
  }

  /** Whether it writes nothing that the rises of the fence version since its own were about. */
  boolean passes(FenceHistory history, Catalog latest) {
    if (restsOnAllKeys()
        && !(planned.keys().equals(latest.keys())
            && CommitSchema.of(planned).keys().equals(CommitSchema.of(latest).keys()))) {
      return false;
    }
    Set<Long> closed =
        history.since(fenceVersion).flatMap(rise -> rise.digests().stream()).collect(toSet());
    Set<Long> written =
        shares.stream()
            .flatMap(List::stream)
            .flatMap(Contention::digestsOf)
            .filter(closed::contains)
            .collect(toSet());
    return history.letsPass(fenceVersion, scope(), written::contains);
  }

  /** Whether its events may name vertices of any label, by the keys of its snapshot (D9). */
  boolean restsOnAllKeys() {
    return shares.stream()
        .flatMap(List::stream)
        .map(change ->
            change instanceof Change.Capture capture ? CommitSchema.in(capture.origin()) : null)
        .anyMatch(schema -> schema != null && !schema.marks().isEmpty());
  }

  boolean roundHasEnded() {
    return unanswered == 0 || refusal != null || mustStartAgain;
  }

  boolean isDecided() {
    return phase == Phase.COMMITTED || phase == Phase.ABORTED;
  }

  /** The partition's participant, unless it has answered this phase's message already. */
  @Nullable Participant awaited(int partition) {
    int low = 0;
    int high = participants.length - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (participants[middle].partition < partition) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    Participant found = participants[low];
    return found.partition == partition && !found.answered ? found : null;
  }

  /** Returns whether that was the last. */
  boolean noteAnswer(Participant participant) {
    participant.answered = true;
    return --unanswered == 0;
  }
}
