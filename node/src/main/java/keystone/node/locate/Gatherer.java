package keystone.node.locate;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import keystone.model.io.ByteReader;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import keystone.store.locate.ValueTable;
import keystone.wire.Address;
import keystone.wire.Calls;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.NodeInfo;
import keystone.wire.locate.ReadValues;
import keystone.wire.locate.Refresh;
import keystone.wire.storage.StorageTags;

/** Fills a locator's tables from all partitions (N3). Call it on a fiber of the node's loop. */
final class Gatherer {
  /** It bounds a request, and a turn of the worker that answers it. */
  private static final int MOST_TARGETS = 128;

  private static final ReadValues.Reply SILENCE =
      new ReadValues.Reply(0, List.of(), new int[0], new int[0]);

  private final Loop loop;
  private final Loop worker;
  private final Network network;
  private final Supplier<ClusterImage> images;
  private final Calls<ReadValues.Reply> calls;
  private final Map<Address, Network.Link> links = new HashMap<>();

  Gatherer(Loop loop, Loop worker, Network network, Supplier<ClusterImage> images) {
    this.loop = loop;
    this.worker = worker;
    this.network = network;
    this.images = images;
    calls = new Calls<>(loop);
  }

  /** One round for one table. A partition that none of its copies answers for is left unread. */
  final class Round {
    private final int index;
    private final ValueTable table;
    private final Refresh order;
    private final BooleanSupplier goesOn;
    private final BitSet read = new BitSet();
    private boolean stopped;

    Round(int index, ValueTable table, Refresh order, BooleanSupplier goesOn) {
      this.index = index;
      this.table = table;
      this.order = order;
      this.goesOn = goesOn;
    }

    /**
     * Returns false if it was stopped, after which the table is of no use. Primaries are asked
     * first, since they keep their files' footers in memory.
     */
    boolean run() {
      List<NodeInfo> nodes = new ArrayList<>(images.get().nodes());
      Collections.shuffle(nodes, loop.random());
      Map<Integer, int[]> backed = new LinkedHashMap<>();
      for (NodeInfo node : nodes) {
        ReadValues.Reply held = call(node.id(), List.of());
        backed.put(node.id(), held.backed());
        readAll(node.id(), held.led());
      }
      backed.forEach(this::readAll);
      if (!stopped) {
        onWorker(() -> table.endRound(order.version()));
      }
      return !stopped;
    }

    private void readAll(int node, int[] partitions) {
      Set<Integer> left = new LinkedHashSet<>();
      IntStream.of(partitions).filter(partition -> !read.get(partition)).forEach(left::add);
      while (!left.isEmpty()) {
        List<Integer> asked = left.stream().limit(MOST_TARGETS).toList();
        Map<Integer, ReadValues.Answer> answers = new LinkedHashMap<>();
        call(node, asked)
            .answers()
            .forEach(answer -> answers.put(asked.get(answers.size()), answer));
        if (answers.isEmpty()) {
          return;
        }

        onWorker(() -> answers.forEach(table::add));
        answers.forEach((partition, answer) -> {
          read.set(partition, answer.rest() != null);
          if (answer.rest() != null || answer.runs().isEmpty()) {
            left.remove(partition);
          }
        });
      }
    }

    private ReadValues.Reply call(int id, List<Integer> partitions) {
      NodeInfo node = images.get().node(id);
      stopped = stopped || !goesOn.getAsBoolean();
      if (stopped || !node.alive()) {
        return SILENCE;
      }
      List<ReadValues.Target> targets =
          partitions.stream()
              .map(partition -> new ReadValues.Target(partition, table.knownRuns(partition)))
              .toList();
      Network.Link link =
          links.computeIfAbsent(
              node.coreAddress(), address -> network.connect(address, Gatherer.this::receive));
      Calls.Sender sender =
          (call, _) ->
              link.send(
                  new ReadValues(
                      call, node.process(), order.imageVersion(), index, table.arc(), targets));
      return Fiber.await(calls.start(node.name(), sender).exceptionally(_ -> SILENCE));
    }
  }

  private void receive(Peer from, int tag, ByteReader body) {
    if (tag == StorageTags.VALUES_REPLY) {
      ReadValues.Reply reply = ReadValues.Reply.read(body);
      calls.answer(reply.id(), reply);
    }
  }

  private void onWorker(Runnable work) {
    Fiber.await(
        Fiber.submit(
            worker,
            () -> {
              work.run();
              return true;
            }));
  }
}
