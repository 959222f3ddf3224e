package keystone.proxy.outliers;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexHash;
import keystone.model.catalog.Fingerprints;
import keystone.model.io.ByteReader;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.Calls;
import keystone.wire.Message;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.directory.NodeInfo;
import keystone.wire.filters.FilterPiece;
import keystone.wire.filters.FilterPoll;
import keystone.wire.locate.LocatorRing;
import keystone.wire.storage.StorageTags;
import org.jspecify.annotations.Nullable;

/**
 * A proxy's side of passing filters on (R11e). The ring of locators says which node coordinates an
 * index, and which holds each piece. Methods block the calling fiber, and take silence for a no.
 */
public final class FilterSharing {
  private static final int PIECE_WORDS = 1 << 15;
  private static final byte[] NO_BITS = {};

  private final Loop loop;
  private final Network network;
  private final DirectoryAccess directory;
  private final Calls<FilterPoll.Reply> polls;
  private final Calls<FilterPiece> pieces;
  private final Map<Address, Network.Link> links = new HashMap<>();
  private LocatorRing ring = new LocatorRing(List.of());

  public FilterSharing(Loop loop, Network network, DirectoryAccess directory) {
    this.loop = loop;
    this.network = network;
    this.directory = directory;
    polls = new Calls<>(loop);
    pieces = new Calls<>(loop);
  }

  /** Says that this proxy needs a filter, and knows all outliers after a version. */
  FilterPoll.@Nullable Reply ask(int index, long knownAfter) {
    return await(poll(index, knownAfter, null));
  }

  /** Says that this proxy has a good filter, and uploads it if another is waiting for that. */
  void offer(int index, OutlierFilter filter) {
    FilterPoll.Reply reply = ask(index, FilterPoll.NO_NEED);
    // A version's outliers are added, or the filter is invalidated, before that version is known.
    long through = directory.latestVersion();
    if (reply != null && reply.hasTurn() && filter.isValid()) {
      FilterPoll.Copy copy = filter.describe(loop.random().nextLong(), through);
      if (keepingTurn(index, FilterPoll.NO_NEED, () -> upload(copy, filter.bits()))) {
        await(poll(index, FilterPoll.NO_NEED, copy));
      }
    }
  }

  /** Says that this proxy has a filter no longer, so that none waits for a copy of it. */
  void withdraw(int index) {
    ask(index, FilterPoll.LOST);
  }

  /** Adds a copy to a filter of the same capacity. Returns false if a piece is missing. */
  boolean load(FilterPoll.Copy copy, OutlierFilter filter) {
    for (int word = 0; word < filter.bits().wordCount(); word += PIECE_WORDS) {
      FilterPiece piece = exchange(copy, word, NO_BITS);
      if (piece == null || piece.bits().length == 0) {
        return false;
      }
      filter.addBits(word, piece.bits());
    }
    filter.markLoaded(copy);
    return true;
  }

  /** Does long work, while it polls on so that no other proxy is given the turn. */
  boolean keepingTurn(int index, long knownAfter, BooleanSupplier work) {
    AtomicBoolean working = new AtomicBoolean(true);
    Fiber.start(
        loop,
        () -> {
          for (Fiber.sleep(OutlierUpkeep.PERIOD_NANOS);
              working.get();
              Fiber.sleep(OutlierUpkeep.PERIOD_NANOS)) {
            ask(index, knownAfter);
          }
        });
    try {
      return work.getAsBoolean();
    } finally {
      working.set(false);
    }
  }

  private boolean upload(FilterPoll.Copy copy, BlockedBloomFilter bits) {
    for (int word = 0; word < bits.wordCount(); word += PIECE_WORDS) {
      if (exchange(copy, word, bits.copy(word, PIECE_WORDS)) == null) {
        return false;
      }
    }
    return true;
  }

  private CompletableFuture<FilterPoll.Reply> poll(
      int index, long knownAfter, FilterPoll.@Nullable Copy uploaded) {
    return call(
        polls,
        index,
        (id, node) ->
            new FilterPoll(id, node.process(), directory.sessionId(), index, knownAfter, uploaded));
  }

  private @Nullable FilterPiece exchange(FilterPoll.Copy copy, int firstWord, byte[] bits) {
    long name = copy.name() + firstWord;
    return await(call(pieces, name, (id, _) -> new FilterPiece(id, name, bits)));
  }

  private <R> CompletableFuture<R> call(
      Calls<R> calls, long key, BiFunction<Long, NodeInfo, Message> request) {
    ring = ring.at(directory.latestImage());
    NodeInfo node = ring.locatorOf(Fingerprints.ofHash(VertexHash.mix(key)), 0);
    if (node == null) {
      return CompletableFuture.failedFuture(
          new KeystoneException(ErrorCode.UNAVAILABLE, "No storage node is alive"));
    }
    Network.Link link =
        links.computeIfAbsent(
            node.coreAddress(), address -> network.connect(address, this::receive));
    return calls.start(node.name(), (id, _) -> link.send(request.apply(id, node)));
  }

  private static <R> @Nullable R await(CompletableFuture<R> call) {
    return Fiber.await(call.thenApply(Optional::of).exceptionally(_ -> Optional.empty()))
        .orElse(null);
  }

  private void receive(Peer from, int tag, ByteReader body) {
    if (tag == StorageTags.FILTER_POLL_REPLY) {
      FilterPoll.Reply reply = FilterPoll.Reply.read(body);
      polls.answer(reply.id(), reply);
    } else if (tag == StorageTags.FILTER_PIECE) {
      FilterPiece piece = FilterPiece.read(body);
      pieces.answer(piece.id(), piece);
    }
  }
}
