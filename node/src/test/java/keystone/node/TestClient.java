package keystone.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import keystone.directory.client.CommitOutcome;
import keystone.directory.client.ProxySession;
import keystone.directory.client.ReadVersion;
import keystone.model.TransactionId;
import keystone.model.change.Change;
import keystone.model.io.ByteReader;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.wire.Address;
import keystone.wire.Message;
import keystone.wire.Peer;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.SessionCommand;
import keystone.wire.storage.Outcome;
import keystone.wire.storage.OutcomeReply;
import keystone.wire.storage.Prepare;
import keystone.wire.storage.PrepareReply;
import keystone.wire.storage.Read;
import keystone.wire.storage.ReadReply;
import keystone.wire.storage.Relayed;
import keystone.wire.storage.StorageTags;

/** The least of a proxy: each step of a write or read by itself, resent until it is answered. */
final class TestClient {
  private static final long RESEND_NANOS = MILLISECONDS.toNanos(50);

  final SimProcess process;
  int overloadedReplies;
  int warmingNotices;
  int busyNotices;
  private final Simulation simulation;
  private final ProxySession session;
  private final Map<Address, Peer> links = new HashMap<>();
  private final Map<Object, Consumer<Message>> awaited = new HashMap<>();
  private final Map<Long, Long> sequences = new HashMap<>();
  private final PriorityQueue<Long> running = new PriorityQueue<>();
  private long heldSnapshot = Long.MAX_VALUE;
  private long requests;

  private record Step(int tag, int partition, TransactionId id) {}

  TestClient(Simulation simulation, SimProcess process) {
    this.simulation = simulation;
    this.process = process;
    this.session =
        new ProxySession(
            process,
            process,
            SimCluster.DIRECTORY,
            null,
            () -> Math.min(heldSnapshot, running.isEmpty() ? Long.MAX_VALUE : running.element()));
  }

  boolean isReady() {
    return session.latest().session() != 0;
  }

  <T> T await(CompletableFuture<T> future) {
    return simulation.await(future, SimCluster.PATIENCE);
  }

  /** Has its session expire at once. */
  void close() {
    session.close();
  }

  CommandResult submit(SessionCommand command) {
    CompletableFuture<CommandResult> result = new CompletableFuture<>();
    session.submit(command, result::complete);
    return await(result).orThrow();
  }

  void pin(List<Long> versions) {
    session.setPins(versions);
  }

  /** Keeps flushes at or below a version. */
  void holdSnapshot(long version) {
    heldSnapshot = version;
  }

  CompletableFuture<ReadVersion> version() {
    CompletableFuture<ReadVersion> result = new CompletableFuture<>();
    session.nextVersion(result::complete);
    return result;
  }

  TransactionId newId(ReadVersion at) {
    return new TransactionId(at.session(), sequences.merge(at.session(), 1L, Long::sum) - 1);
  }

  CompletableFuture<PrepareReply.Status> prepare(Prepare prepare) {
    return this.<PrepareReply>call(
            new Step(StorageTags.PREPARE_REPLY, prepare.partition(), prepare.id()),
            () -> prepare.addressedTo(primaryProcess(prepare.partition())),
            () -> primaryAddress(prepare.partition()),
            reply -> {
              boolean overloaded =
                  reply.status() == PrepareReply.Status.OVERLOADED
                      || reply.status() == PrepareReply.Status.NO_ROOM
                      || reply.status() == PrepareReply.Status.NO_ROOM_SOON;
              overloadedReplies += overloaded ? 1 : 0;
              return !overloaded && reply.status() != PrepareReply.Status.NOT_PRIMARY;
            })
        .thenApply(reply -> {
          session.replicated(reply.positions());
          return reply.status();
        });
  }

  /** Gives the commit version, or 0. */
  CompletableFuture<Long> commit(TransactionId id) {
    CompletableFuture<Long> result = new CompletableFuture<>();
    session.commit(
        id,
        image().catalog().fenceVersion(),
        List.of(),
        outcome ->
            result.complete(outcome instanceof CommitOutcome.Committed done ? done.version() : 0L));
    return result;
  }

  CompletableFuture<OutcomeReply> outcome(Outcome outcome) {
    return this.call(
            new Step(StorageTags.OUTCOME_REPLY, outcome.partition(), outcome.id()),
            () -> outcome.addressedTo(primaryProcess(outcome.partition())),
            () -> primaryAddress(outcome.partition()),
            OutcomeReply::replicated)
        .whenComplete((reply, _) -> session.replicated(reply.positions()));
  }

  /** Runs a whole transaction, and gives its commit version, or 0, as soon as it is decided. */
  CompletableFuture<Long> write(Map<Integer, List<Change>> changes) {
    return version()
        .thenCompose(at -> {
          TransactionId id = newId(at);
          running.add(at.version());
          List<CompletableFuture<PrepareReply.Status>> votes = new ArrayList<>();
          changes.forEach((partition, share) ->
              votes.add(prepare(new Prepare(partition, id, at.version(), share))));
          return allOf(votes)
              .thenCompose(_ ->
                  votes.stream().allMatch(vote -> vote.join() == PrepareReply.Status.PREPARED)
                      ? commit(id)
                      : CompletableFuture.completedFuture(0L))
              .thenApply(version -> finish(id, List.copyOf(changes.keySet()), version))
              .whenComplete((_, _) -> running.remove(at.version()));
        });
  }

  /** Sends the read that is made from a new request id. */
  CompletableFuture<ReadReply> read(Address address, Function<Long, Read> request) {
    Read read = request.apply(++requests);
    return call(read.requestId(), () -> read, () -> address, _ -> true);
  }

  /** The same by way of another node, as a proxy of level 2 may send it. */
  CompletableFuture<ReadReply> readThrough(Address relay, int node, Function<Long, Read> request) {
    Read read = request.apply(++requests);
    return call(read.requestId(), () -> new Relayed(node, read), () -> relay, _ -> true);
  }

  /** Sends the outcome, and then tells the directory that the transaction has finished. */
  long finish(TransactionId id, List<Integer> partitions, long version) {
    allOf(partitions.stream().map(at -> outcome(new Outcome(at, id, version))).toList())
        .thenRun(() -> session.finished(id));
    return version;
  }

  private static CompletableFuture<Void> allOf(List<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  private ClusterImage image() {
    return session.latest().image();
  }

  private long primaryProcess(int partition) {
    return image().process(image().placement(partition).primary());
  }

  private Address primaryAddress(int partition) {
    return image().node(image().placement(partition).primary().node()).coreAddress();
  }

  @SuppressWarnings("unchecked") // A key is answered only by its own kind of reply.
  private <T extends Message> CompletableFuture<T> call(
      Object key, Supplier<Message> request, Supplier<Address> to, Predicate<T> isFinal) {
    CompletableFuture<T> result = new CompletableFuture<>();
    awaited.put(
        key,
        reply -> {
          if (isFinal.test((T) reply)) {
            awaited.remove(key);
            result.complete((T) reply);
          }
        });
    sendUntil(result, request, to);
    return result;
  }

  private void sendUntil(
      CompletableFuture<?> answered, Supplier<Message> request, Supplier<Address> to) {
    if (!answered.isDone()) {
      links.computeIfAbsent(to.get(), at -> process.connect(at, this::receive)).send(request.get());
      process.schedule(RESEND_NANOS, () -> sendUntil(answered, request, to));
    }
  }

  private void receive(Peer from, int tag, ByteReader body) {
    switch (tag) {
      case StorageTags.PREPARE_REPLY -> {
        PrepareReply reply = PrepareReply.read(body);
        deliver(new Step(tag, reply.partition(), reply.id()), reply);
      }
      case StorageTags.OUTCOME_REPLY -> {
        OutcomeReply reply = OutcomeReply.read(body);
        deliver(new Step(tag, reply.partition(), reply.id()), reply);
      }
      case StorageTags.WARMING -> warmingNotices++;
      case StorageTags.BUSY -> busyNotices++;
      case StorageTags.SET_ASIDE -> {}
      default -> {
        ReadReply reply = ReadReply.read(body);
        deliver(reply.requestId(), reply);
      }
    }
  }

  private void deliver(Object key, Message reply) {
    awaited.getOrDefault(key, _ -> {}).accept(reply);
  }
}
