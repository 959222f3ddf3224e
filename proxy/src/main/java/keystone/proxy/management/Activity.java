package keystone.proxy.management;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.Strings;
import keystone.model.VertexId;
import keystone.model.io.Level;
import keystone.proxy.access.UserSet;
import keystone.proxy.cluster.Absences;
import keystone.proxy.cluster.OtherProxies;
import keystone.proxy.packstream.PackStreamReader;
import keystone.proxy.packstream.PackStreamWriter;
import keystone.proxy.waiting.Lifeline;
import keystone.query.graph.OpenTransaction;
import keystone.query.graph.StatementCost;
import keystone.runtime.Loop;
import keystone.wire.directory.KnownProxy;
import org.jspecify.annotations.Nullable;

/**
 * What runs on all of the cluster's proxies, and what it has cost. Its methods block the calling
 * fiber, which may be any loop's. A question and its answer are each a list in PackStream.
 */
public final class Activity {
  /**
   * Answers share the directory's connections with ticks, so each has only what fits: the costliest
   * statements, or a page of transactions.
   */
  private static final int MAX_ANSWER_BYTES = 256 << 10;

  private static final int MAX_FIELD_SIZE = 2_000;

  private static final String TRANSACTIONS = "transactions";
  private static final String TERMINATE = "terminate";
  private static final String COSTS = "costs";
  private static final String HOT_VERTICES = "hot";
  private static final String FAILED_BUILD = "build";

  /** The rows of the proxies that answered, and the failure of any that did not. */
  private record Answers(
      Map<KnownProxy, List<List<?>>> byProxy,
      Set<KnownProxy> cutShort,
      @Nullable KeystoneException silence) {
    Stream<List<?>> rows() {
      return byProxy.values().stream().flatMap(List::stream);
    }

    Answers requireWhole() {
      if (silence != null) {
        throw silence;
      }
      return this;
    }
  }

  private final Roster roster = new Roster();
  private final StatementCosts costs = new StatementCosts();
  private final HotVertices hot = new HotVertices();
  private final AtomicReference<CompletableFuture<Boolean>> lastTurn =
      new AtomicReference<>(CompletableFuture.completedFuture(true));
  private final Loop home;
  private final OtherProxies others;
  private final Absences absences;

  public Activity(Loop home, OtherProxies others) {
    this.home = home;
    this.others = others;
    this.absences = others.watchAbsences(this::endForgotten);
    others.answerWith(this::answer);
  }

  public Roster roster() {
    return roster;
  }

  /** Through this proxy. */
  public StatementCosts costs() {
    return costs;
  }

  /** Through this proxy. */
  public HotVertices hotVertices() {
    return hot;
  }

  List<OpenTransaction> transactions(UserSet users, Lifeline lifeline) {
    Map<String, OpenTransaction> found = new LinkedHashMap<>();
    ownTransactions(users).forEach(open -> found.put(open.id(), open));
    Map<KnownProxy, String> cursors = new LinkedHashMap<>();
    Absences.Census census = absences.census(home.nowNanos());
    census.requireNoneMissing();
    census.present().forEach(proxy -> cursors.put(proxy, ""));
    while (!cursors.isEmpty()) {
      Answers answers =
          ask(
                  cursors.keySet(),
                  proxy ->
                      List.of(
                          TRANSACTIONS,
                          users.others(),
                          users.exceptions(),
                          requireNonNull(cursors.get(proxy))),
                  lifeline)
              .requireWhole();
      cursors.clear();
      answers.byProxy.forEach((proxy, page) ->
          page.stream()
              .map(OpenTransaction::of)
              .forEach(open -> {
                // Release 0.3.0 knows no pages, and repeats its rows.
                if (found.putIfAbsent(open.id(), open) == null
                    && answers.cutShort.contains(proxy)) {
                  cursors.put(proxy, open.id());
                }
              }));
    }
    return List.copyOf(found.values());
  }

  /** Returns whether one of these users had such a transaction, and throws if that is not known. */
  boolean terminate(String id, UserSet users, Lifeline lifeline) {
    if (roster.terminate(id, users)) {
      return true;
    }
    return findOnOthers(
            List.of(TERMINATE, users.others(), users.exceptions(), Strings.cut(id, MAX_FIELD_SIZE)),
            lifeline)
        .isPresent();
  }

  /** What some proxy has found that breaks a constraint, or null. Throws if that is not known. */
  public @Nullable String whyBuildFailed(int constraint, Lifeline lifeline) {
    String own = others.failedBuilds().reasonFor(constraint);
    if (own != null || !others.have(Level.THIRD)) {
      return own;
    }
    return findOnOthers(List.of(FAILED_BUILD, (long) constraint), lifeline)
        .map(row -> (String) row.getFirst())
        .orElse(null);
  }

  /** Any proxy's row. There is none only if all have said so. */
  private Optional<List<?>> findOnOthers(List<?> question, Lifeline lifeline) {
    Absences.Census census = absences.census(home.nowNanos());
    Answers answers = ask(census.present(), _ -> question, lifeline);
    Optional<List<?>> found = answers.rows().findAny();
    if (found.isEmpty()) {
      answers.requireWhole();
      census.requireNoneMissing();
    }
    return found;
  }

  /** One team's, or with null all, the costliest first. */
  List<StatementCost> costsOf(@Nullable String team, Lifeline lifeline) {
    return sumOfAll(COSTS, team, lifeline);
  }

  /** The conflicts that one team, or with null all, has lost at each vertex. */
  Map<VertexId, Long> conflictsOf(@Nullable String team, Lifeline lifeline) {
    if (!others.have(Level.THIRD)) {
      throw new KeystoneException(
          ErrorCode.UNSUPPORTED, "Hot vertices can be listed once the upgrade has been finalized");
    }
    return HotVertices.byVertex(sumOfAll(HOT_VERTICES, team, lifeline));
  }

  private StatementCosts tableFor(Object question) {
    return question.equals(COSTS) ? costs : hot.losses;
  }

  private List<StatementCost> sumOfAll(String table, @Nullable String team, Lifeline lifeline) {
    Answers answers =
        ask(
                absences.census(home.nowNanos()).present(),
                _ -> Arrays.<@Nullable Object>asList(table, team),
                lifeline)
            .requireWhole();
    return StatementCost.sum(
        Stream.concat(
            tableFor(table).list(team, lifeline.loop().epochMillis()).stream(),
            answers.rows().map(StatementCost::of)));
  }

  private void endForgotten() {
    roster.terminateAll(
        new KeystoneException(
            ErrorCode.UNAVAILABLE,
            "The proxy was out of touch with the cluster for too long. Nothing was applied; retry"));
  }

  private Stream<OpenTransaction> ownTransactions(UserSet users) {
    return roster.list(users, others.ownAddress()).stream();
  }

  /** One question at a time, so that many clients cannot flood the directory's leader. */
  private Answers ask(
      Collection<KnownProxy> proxies, Function<KnownProxy, List<?>> question, Lifeline lifeline) {
    CompletableFuture<Boolean> own = new CompletableFuture<>();
    CompletableFuture<Boolean> earlier = lastTurn.getAndSet(own);
    try {
      await(earlier, lifeline);
      return askNow(proxies, question, lifeline);
    } finally {
      var _ = earlier.thenRunAsync(() -> own.complete(true), home);
    }
  }

  private static void await(CompletableFuture<?> result, Lifeline lifeline) {
    var _ = result.whenCompleteAsync((_, _) -> lifeline.wake(), lifeline.loop());
    lifeline.await(result::isDone);
  }

  private Answers askNow(
      Collection<KnownProxy> proxies, Function<KnownProxy, List<?>> question, Lifeline lifeline) {
    Map<KnownProxy, CompletableFuture<byte[]>> asked = new HashMap<>();
    proxies.forEach(
        proxy -> asked.put(proxy, others.ask(proxy, encode(Stream.of(question.apply(proxy))))));
    Map<KnownProxy, List<List<?>>> rows = new LinkedHashMap<>();
    Set<KnownProxy> cutShort = new HashSet<>();
    KeystoneException silence = null;
    for (KnownProxy proxy : proxies) {
      CompletableFuture<byte[]> answer = requireNonNull(asked.get(proxy));
      await(answer, lifeline);
      if (answer.isCompletedExceptionally()) {
        silence = (KeystoneException) answer.exceptionNow();
      } else {
        rows.put(proxy, decode(answer.resultNow()));
        if (answer.resultNow().length >= MAX_ANSWER_BYTES) {
          cutShort.add(proxy);
        }
      }
    }
    return new Answers(rows, cutShort, silence);
  }

  private byte[] answer(byte[] asked) {
    List<?> question = decode(asked).getFirst();
    if (question.getFirst().equals(COSTS) || question.getFirst().equals(HOT_VERTICES)) {
      return encode(
          tableFor(question.getFirst()).list((String) question.get(1), home.epochMillis()).stream()
              .map(StatementCost::values));
    }
    if (question.getFirst().equals(FAILED_BUILD)) {
      String reason = others.failedBuilds().reasonFor(Math.toIntExact((Long) question.get(1)));
      return encode(Stream.ofNullable(reason).map(List::of));
    }
    UserSet users = new UserSet((Boolean) question.get(1), (List<?>) question.get(2));
    if (question.getFirst().equals(TERMINATE)) {
      return encode(
          roster.terminate((String) question.get(3), users)
              ? Stream.of(List.of())
              : Stream.empty());
    }
    String after = question.size() > 3 ? (String) question.get(3) : "";
    return encode(
        ownTransactions(users)
            .filter(open -> open.id().compareTo(after) > 0)
            .sorted(Comparator.comparing(OpenTransaction::id))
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
