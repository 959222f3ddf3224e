package keystone.proxy.management;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import keystone.model.KeystoneException;
import keystone.model.Strings;
import keystone.proxy.access.UserSet;
import keystone.proxy.cluster.OtherProxies;
import keystone.proxy.packstream.PackStreamReader;
import keystone.proxy.packstream.PackStreamWriter;
import keystone.proxy.waiting.Lifeline;
import keystone.query.graph.OpenTransaction;
import keystone.query.graph.StatementCost;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * What runs on all of the cluster's proxies, and what it has cost. Its methods block the calling
 * fiber, which may be any loop's. A question and its answer are each a list in PackStream.
 */
public final class Activity {
  /**
   * Answers share the directory's connections with ticks, so each has only the costliest that fit.
   */
  private static final int MAX_ANSWER_BYTES = 256 << 10;

  private static final int MAX_FIELD_SIZE = 2_000;

  private static final String TRANSACTIONS = "transactions";
  private static final String TERMINATE = "terminate";
  private static final String COSTS = "costs";

  /** The rows of the proxies that answered, and the failure of any that did not. */
  private record Answers(List<List<?>> rows, @Nullable KeystoneException silence) {}

  private final Roster roster = new Roster();
  private final StatementCosts costs = new StatementCosts();
  private final AtomicReference<CompletableFuture<Boolean>> lastTurn =
      new AtomicReference<>(CompletableFuture.completedFuture(true));
  private final Loop home;
  private final OtherProxies others;

  public Activity(Loop home, OtherProxies others) {
    this.home = home;
    this.others = others;
    others.answerWith(this::answer);
  }

  public Roster roster() {
    return roster;
  }

  /** Through this proxy. */
  public StatementCosts costs() {
    return costs;
  }

  List<OpenTransaction> transactions(UserSet users, Lifeline lifeline) {
    Answers answers = askAll(List.of(TRANSACTIONS, users.others(), users.exceptions()), lifeline);
    return Stream.concat(ownTransactions(users), answers.rows.stream().map(OpenTransaction::of))
        .toList();
  }

  /** Returns whether one of these users had such a transaction, and throws if that is not known. */
  boolean terminate(String id, UserSet users, Lifeline lifeline) {
    if (roster.terminate(id, users)) {
      return true;
    }
    Answers answers =
        askAll(
            List.of(TERMINATE, users.others(), users.exceptions(), Strings.cut(id, MAX_FIELD_SIZE)),
            lifeline);
    if (answers.rows.isEmpty() && answers.silence != null) {
      throw answers.silence;
    }
    return !answers.rows.isEmpty();
  }

  /** One team's, or with null all, the costliest first. */
  List<StatementCost> costsOf(@Nullable String team, Lifeline lifeline) {
    Answers answers = askAll(Arrays.<@Nullable Object>asList(COSTS, team), lifeline);
    return StatementCost.sum(
        Stream.concat(
            costs.list(team, lifeline.loop().epochMillis()).stream(),
            answers.rows.stream().map(StatementCost::of)));
  }

  private Stream<OpenTransaction> ownTransactions(UserSet users) {
    return roster.list(users, others.ownAddress()).stream();
  }

  /** One question at a time, so that many clients cannot flood the directory's leader. */
  private Answers askAll(List<?> question, Lifeline lifeline) {
    CompletableFuture<Boolean> own = new CompletableFuture<>();
    CompletableFuture<Boolean> earlier = lastTurn.getAndSet(own);
    try {
      await(earlier, lifeline);
      return askNow(question, lifeline);
    } finally {
      var _ = earlier.thenRunAsync(() -> own.complete(true), home);
    }
  }

  private static void await(CompletableFuture<?> result, Lifeline lifeline) {
    var _ = result.whenCompleteAsync((_, _) -> lifeline.wake(), lifeline.loop());
    lifeline.await(result::isDone);
  }

  private Answers askNow(List<?> question, Lifeline lifeline) {
    List<List<?>> rows = new ArrayList<>();
    KeystoneException silence = null;
    for (CompletableFuture<byte[]> answer : others.askAll(encode(Stream.of(question)))) {
      await(answer, lifeline);
      if (answer.isCompletedExceptionally()) {
        silence = (KeystoneException) answer.exceptionNow();
      } else {
        rows.addAll(decode(answer.resultNow()));
      }
    }
    return new Answers(rows, silence);
  }

  private byte[] answer(byte[] asked) {
    List<?> question = decode(asked).getFirst();
    if (question.getFirst().equals(COSTS)) {
      return encode(
          costs.list((String) question.get(1), home.epochMillis()).stream()
              .map(StatementCost::values));
    }
    UserSet users = new UserSet((Boolean) question.get(1), (List<?>) question.get(2));
    if (question.getFirst().equals(TERMINATE)) {
      return encode(
          roster.terminate((String) question.get(3), users)
              ? Stream.of(List.of())
              : Stream.empty());
    }
    return encode(
        ownTransactions(users)
            .sorted(Comparator.comparingLong(OpenTransaction::cpuNanos).reversed())
            .map(open -> open.values(MAX_FIELD_SIZE)));
  }

  private static byte[] encode(Stream<List<?>> lists) {
    ByteBuf out = Unpooled.buffer();
    lists
        .takeWhile(_ -> out.readableBytes() < MAX_ANSWER_BYTES)
        .forEach(new PackStreamWriter(out)::writeValue);
    return ByteBufUtil.getBytes(out);
  }

  private static List<List<?>> decode(byte[] bytes) {
    List<List<?>> lists = new ArrayList<>();
    for (ByteBuf in = Unpooled.wrappedBuffer(bytes); in.isReadable(); ) {
      lists.add((List<?>) requireNonNull(new PackStreamReader(in).readValue()));
    }
    return lists;
  }
}
