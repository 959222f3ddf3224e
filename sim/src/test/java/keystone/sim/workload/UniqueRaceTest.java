package keystone.sim.workload;

import static keystone.sim.workload.CalmCluster.autoCommit;
import static keystone.sim.workload.CalmCluster.step;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Slices;
import keystone.model.catalog.Unique;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.proxy.access.Identity;
import keystone.proxy.system.Administration;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;
import keystone.runtime.Fiber;
import keystone.simkit.SimNetwork.Uplink;
import keystone.wire.directory.UniqueCommand;
import keystone.wire.storage.Read;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Builds and drops of unique constraints, with their races arranged (U1 to U7). */
class UniqueRaceTest {
  private static final String CREATE =
      "CREATE CONSTRAINT mail FOR (p:Person) REQUIRE p.mail IS UNIQUE";
  private static final String REPEAT = CREATE.replace("FOR", "IF NOT EXISTS FOR");
  private static final String CHECK = "CALL keystone.checkConstraint('mail')";
  private static final int[] NO_TYPES = {};

  private final CalmCluster cluster = new CalmCluster(16);

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE CONSTRAINT FOR (p:Person) REQUIRE p.id IS UNIQUE");
    cluster.run(0, "UNWIND range(0, 19) AS id CREATE (:Person {id: id, mail: 'm' + id})");
  }

  @Test
  void aLookupOrAMergeReadsOneEntryAndOneVertex() {
    cluster.run(0, CREATE);
    for (String clause : List.of("MATCH", "MERGE")) {
      cluster.messages.clear();
      assertThat(cluster.run(1, clause + " (p:Person {mail: 'm7'}) RETURN p.id")).isEqualTo("[7]");
      List<Read> reads =
          cluster.messages.stream().filter(Read.class::isInstance).map(Read.class::cast).toList();
      assertThat(reads).noneMatch(read -> read.spec().isScan());
      assertThat(reads.stream().map(read -> read.input().vertices().get(0)).distinct()).hasSize(2);
    }
  }

  @Test
  void creatingAVertexWithANewValueReadsNothing() {
    cluster.run(0, CREATE);
    cluster.messages.clear();
    cluster.run(0, "CREATE (:Person {id: 20, mail: 'new'})");
    assertThat(cluster.messages).noneMatch(Read.class::isInstance);
    assertThat(cluster.run(1, CHECK)).isEqualTo("[21, 21, 0, 0]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET p.mail = 'x' + p.id", "DELETE p"})
  void aValueThatGoesWhileTheBuildAddsItLeavesNoEntry(String change) {
    CompletableFuture<?> build = startBuildAndHoldItsWrites();
    cluster.run(1, "MATCH (p:Person) " + change);
    cluster.losesPrepares = _ -> false;
    cluster.await(build);
    assertThat(cluster.run(1, CHECK)).endsWith(", 0, 0]");
  }

  @Test
  void aDuplicateThatIsWrittenDuringTheBuildFailsItWithAnExample() {
    CompletableFuture<?> build = startBuildAndHoldItsWrites();
    assertThat(cluster.run(1, "MATCH (p:Person {mail: 'm3'}) RETURN p.id")).isEqualTo("[3]");
    cluster.run(1, "CREATE (:Person {id: 20, mail: 'm3'})");
    cluster.losesPrepares = _ -> false;
    assertThatThrownBy(() -> cluster.await(build))
        .hasStackTraceContaining("both have the label `Person` and property `mail` = 'm3'");
    cluster.runUntil(() -> cluster.catalog().uniques().isEmpty());
    assertThat(storedEntries()).isZero();
  }

  @Test
  void aWriteThatWasPlannedBeforeTheDeclarationGetsItsEntry() {
    runAround("CREATE (:Person {id: 20, mail: 'late'})", () -> cluster.run(0, CREATE));
    assertThat(cluster.run(1, CHECK)).isEqualTo("[21, 21, 0, 0]");
  }

  @Test
  void aCreationWhoseRivalComesAndGoesTakesEffect() {
    Duration delay = Duration.ofMillis(400);
    cluster.simulation.network().setUplink("proxy-1", new Uplink(delay.toNanos(), 0));
    String create = REPEAT;
    CompletableFuture<?> created =
        cluster.start(1, it -> CalmCluster.autoCommit(it, create, Map.of()));
    cluster.runUntil(() -> String.valueOf(cluster.latestTick).contains("DeclareUnique"));
    long refusalNanos = cluster.simulation.nowNanos() + delay.plusMillis(10).toNanos();
    cluster.run(0, CREATE);
    cluster.runUntil(() -> cluster.simulation.nowNanos() > refusalNanos);
    cluster.run(0, "DROP CONSTRAINT mail");
    cluster.simulation.network().setUplink("proxy-1", Uplink.SOUND);

    cluster.await(created);
    assertThat(cluster.run(0, CHECK)).isEqualTo("[20, 20, 0, 0]");
  }

  @Test
  void aBlindWriteMeetsTheFirstUseOfASecondLabel() {
    cluster.run(0, "CREATE CONSTRAINT FOR (s:Shop) REQUIRE s.id IS UNIQUE");
    cluster.run(0, "CREATE (:Mule), (:Shop {id: 1, case: 1})");
    cluster.run(0, "CREATE CONSTRAINT cases FOR (m:Mule) REQUIRE m.case IS UNIQUE");
    runAround(
        "MATCH (s:Shop {id: 1}) SET s.case = 2",
        () -> cluster.run(0, "MATCH (s:Shop {id: 1}) SET s:Mule"));
    assertThat(cluster.run(1, "CALL keystone.checkConstraint('cases')")).isEqualTo("[1, 1, 0, 0]");
  }

  @Test
  void aWriteThatWasPlannedBeforeTheDropLeavesNoEntry() {
    cluster.run(0, CREATE);
    runAround(
        "CREATE (:Person {id: 20, mail: 'late'})",
        () -> {
          cluster.run(0, "DROP CONSTRAINT mail");
          cluster.runUntil(() -> cluster.catalog().uniques().isEmpty());
        });
    assertThat(storedEntries()).isZero();
  }

  @Test
  void aDeletedVertexLosesItsEntryEvenAfterTheDrop() {
    cluster.run(0, CREATE);
    cluster.run(0, "DROP CONSTRAINT mail");
    cluster.run(0, "MATCH (p:Person) DELETE p");
    assertThat(cluster.catalog().uniques())
        .singleElement()
        .matches(unique -> unique.worker() == Unique.NO_WORKER);
    assertThat(storedEntries()).isZero();
  }

  @Test
  void anotherProxyFinishesTheBuildOfOneThatDies() {
    var _ = startBuildAndHoldItsWrites();
    cluster.killProxy(0);
    cluster.losesPrepares = _ -> false;
    cluster.run(1, "CALL db.awaitIndex('mail', 50)");
    assertThat(cluster.run(1, CHECK)).isEqualTo("[20, 20, 0, 0]");
  }

  @Test
  void othersBuildTheSlicesThatTheStatementHasNotTaken() {
    CompletableFuture<String> build = startBuildAndHoldItsFirstSlice();
    cluster.runUntil(() -> cluster.catalog().uniques().getFirst().percent() == 99);
    cluster.simulation.network().setTap((_, _, _) -> true);
    cluster.await(build);
    assertThat(cluster.run(1, CHECK)).isEqualTo("[20, 20, 0, 0]");
  }

  @Test
  void duplicatesThatAnotherProxyFindsAreNamedToTheClientThatWaits() {
    cluster.run(
        0,
        "MATCH (p:Person) WHERE p.id IN [%d, %d] SET p.mail = 'twice'"
            .formatted(
                LongStream.range(1, 20)
                    .filter(id ->
                        VertexId.of(cluster.catalog().labels().token("Person"), id)
                                .partition(cluster.administer(Administration::partitionCount))
                            > 0)
                    .boxed()
                    .toArray()));
    CompletableFuture<String> build = startBuildAndHoldItsFirstSlice();
    cluster.runUntil(
        () -> cluster.catalog().uniques().getFirst().slices().marks().contains(Slices.REFERRED));
    cluster.simulation.network().setTap((_, _, _) -> true);
    assertThatThrownBy(() -> cluster.await(build)).hasStackTraceContaining("`mail` = 'twice'");
  }

  @Test
  void alsoIfItWaitsForABuildThatHadGoneOnInTheBackground() {
    cluster.run(0, "MATCH (p:Person) SET p.mail = 'twice'");
    CompletableFuture<String> repeat = joinABuildThatIsHeld(TransactionOptions.DEFAULT_TIMEOUT);
    holdOnlyTheReadsOfProxy0();
    cluster.runUntil(() ->
        cluster.catalog().uniques().stream()
            .allMatch(mail -> mail.isDropped() || mail.slices().marks().contains(Slices.REFERRED)));
    cluster.simulation.network().setTap((_, _, _) -> true);
    assertThatThrownBy(() -> cluster.await(repeat)).hasStackTraceContaining("`mail` = 'twice'");
  }

  @Test
  void onceThatWaitHasEndedAnyProxyDropsTheConstraint() {
    cluster.run(0, "MATCH (p:Person) SET p.mail = 'twice'");
    CompletableFuture<String> repeat = joinABuildThatIsHeld(2_000);
    assertThatThrownBy(() -> cluster.await(repeat)).hasStackTraceContaining("still being built");
    cluster.simulation.network().setTap((_, _, _) -> true);
    cluster.runUntil(() -> cluster.catalog().uniques().isEmpty());
  }

  @Test
  void duplicatesAreNamedToEachOfTwoClientsThatWait() {
    cluster.run(0, "MATCH (p:Person) SET p.mail = 'twice'");
    CompletableFuture<String> first = joinABuildThatIsHeld(TransactionOptions.DEFAULT_TIMEOUT);
    holdOnlyTheReadsOfProxy0();
    assertThatThrownBy(() -> cluster.run(1, REPEAT)).hasStackTraceContaining("`mail` = 'twice'");
    cluster.simulation.network().setTap((_, _, _) -> true);

    assertThatThrownBy(() -> cluster.await(first)).hasStackTraceContaining("`mail` = 'twice'");
  }

  @Test
  void andToOneThatWasPausedMeanwhileThoughTheyHaveGoneSince() {
    cluster.run(0, "MATCH (p:Person) SET p.mail = 'twice'");
    CompletableFuture<String> repeat = joinABuildThatIsHeld(TransactionOptions.DEFAULT_TIMEOUT);
    cluster.cluster.proxies().getFirst().pause();
    cluster.simulation.network().setTap((_, _, _) -> true);
    cluster.runUntil(() -> cluster.catalog().uniques().isEmpty());
    cluster.run(1, "MATCH (p:Person) REMOVE p.mail");
    cluster.cluster.proxies().getFirst().resume();

    assertThatThrownBy(() -> cluster.await(repeat)).hasStackTraceContaining("`mail` = 'twice'");
  }

  @Test
  void aDropEndsTheWaitAndTheBuild() {
    CompletableFuture<String> repeat = joinABuildThatIsHeld(TransactionOptions.DEFAULT_TIMEOUT);
    cluster.run(1, "DROP CONSTRAINT mail");
    cluster.simulation.network().setTap((_, _, _) -> true);

    assertThatThrownBy(() -> cluster.await(repeat)).hasStackTraceContaining("was dropped");
    assertThat(cluster.catalog().declaredUniques()).isEmpty();
  }

  private void holdOnlyTheReadsOfProxy0() {
    cluster
        .simulation
        .network()
        .setTap((from, _, message) -> !(from.equals("proxy-0") && message instanceof Read));
  }

  /** Leaves a build to the background, where no read is answered, and waits for it on proxy 0. */
  private CompletableFuture<String> joinABuildThatIsHeld(long timeoutMillis) {
    cluster.simulation.network().setTap((_, _, message) -> !(message instanceof Read));
    int person = cluster.catalog().labels().token("Person");
    List<Integer> mail = List.of(cluster.catalog().properties().token("mail"));
    cluster.administer(own -> {
      long id = own.change(new UniqueCommand.DeclareUnique("mail", person, mail)).value();
      return own.change(new UniqueCommand.AssignUnique((int) id, false));
    });
    CompletableFuture<String> repeat =
        cluster.start(
            0,
            Identity.ANONYMOUS,
            new TransactionOptions(false, timeoutMillis, Map.of()),
            transaction -> autoCommit(transaction, REPEAT, Map.of()));
    cluster.simulation.runFor(Duration.ofSeconds(1));
    return repeat;
  }

  /** For that release, 6% of 16 partitions were none of them. */
  @Test
  void aBuildThatAnEarlierReleaseBeganSkipsNoPartition() {
    cluster.run(0, "UNWIND range(20, 199) AS id CREATE (:Person {id: id, mail: 'm' + id})");
    int person = cluster.catalog().labels().token("Person");
    List<Integer> mail = List.of(cluster.catalog().properties().token("mail"));
    cluster.administer(administration -> {
      long id =
          administration.change(new UniqueCommand.DeclareUnique("mail", person, mail)).value();
      return administration.change(new UniqueCommand.AdvanceUnique((int) id, true, 6));
    });
    assertThat(cluster.catalog().uniques().getFirst().percent()).isEqualTo(6);
    cluster.runUntil(() -> cluster.catalog().uniques().getFirst().isReady());
    assertThat(cluster.run(1, CHECK)).isEqualTo("[200, 200, 0, 0]");
  }

  /** With more partitions, slices that were done because they were empty no longer are. */
  @Test
  void aRestoreStartsABuildAgain() {
    var _ = startBuildAndHoldItsFirstSlice();
    cluster.runUntil(() -> cluster.catalog().uniques().getFirst().percent() == 99);
    CalmCluster wider = new CalmCluster(48);
    wider.administer(administration -> {
      administration.closeNames(new int[] {Catalog.UNLABELLED}, NO_TYPES);
      return administration.adoptCatalog(cluster.catalog(), 0);
    });
    assertThat(wider.catalog().uniques().getFirst().slices()).isEqualTo(Slices.UNTOUCHED);
  }

  @Test
  void aBuildOutlivesItsStatement() {
    CompletableFuture<Transaction> running = new CompletableFuture<>();
    CompletableFuture<?> build =
        cluster.start(
            0,
            transaction -> {
              running.complete(transaction);
              return autoCommit(transaction, CREATE, Map.of());
            });
    cluster.runUntil(() -> !cluster.catalog().uniques().isEmpty());
    cluster.await(
        cluster.start(
            0,
            _ -> {
              running.join().terminate(new KeystoneException(ErrorCode.TIMED_OUT, "late"));
              return true;
            }));
    assertThatThrownBy(() -> cluster.await(build)).hasStackTraceContaining("still being built");
    cluster.run(1, "CALL db.awaitIndex('mail', 50)");
    assertThat(cluster.run(1, CHECK)).isEqualTo("[20, 20, 0, 0]");
  }

  @Test
  void noConstraintIsDeclaredBehindAnImportsFence() {
    int label = cluster.catalog().labels().token("Person");
    cluster.administer(administration -> administration.closeNames(new int[] {label}, NO_TYPES));
    assertThatThrownBy(() -> cluster.run(1, CREATE)).hasStackTraceContaining("closed by an import");
  }

  @Test
  void noPassScansWhileAnImportMayAttachEntries() {
    cluster.run(0, "CREATE CONSTRAINT mail FOR (p:Person) REQUIRE p.unused IS UNIQUE");
    Catalog.Fence fence =
        cluster.administer(administration ->
            administration.closeNames(new int[] {Unique.FIRST_ENTRY_LABEL}, NO_TYPES));
    cluster.run(0, "DROP CONSTRAINT mail");
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.catalog().uniques()).hasSize(1);
    cluster.administer(administration -> {
      administration.reopen(fence);
      return true;
    });
    cluster.runUntil(() -> cluster.catalog().uniques().isEmpty());
  }

  /** Returns once the build has read some vertices, and is about to add their entries. */
  private CompletableFuture<?> startBuildAndHoldItsWrites() {
    List<Long> sessions = new ArrayList<>();
    cluster.losesPrepares =
        prepare -> {
          sessions.add(prepare.id().session());
          return prepare.id().session() == sessions.getFirst();
        };
    CompletableFuture<?> build =
        cluster.start(0, transaction -> autoCommit(transaction, CREATE, Map.of()));
    cluster.runUntil(() -> !sessions.isEmpty());
    return build;
  }

  /** Runs a write on proxy 1, does something else, and only then commits the write. */
  private void runAround(String write, Runnable meanwhile) {
    CompletableFuture<Boolean> planned = new CompletableFuture<>();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    CompletableFuture<?> done =
        cluster.start(
            1,
            transaction -> {
              step(transaction, "RETURN 1", Map.of());
              step(transaction, write, Map.of());
              planned.complete(true);
              Fiber.await(release);
              transaction.commit();
              return true;
            });
    cluster.await(planned);
    meanwhile.run();
    // Until its outcome has arrived, any write would conflict with it.
    cluster.simulation.runFor(Duration.ofMillis(100));
    release.complete(true);
    cluster.await(done);
  }

  private long storedEntries() {
    ReadSpec scan =
        new ReadSpec.Scan(
            Unique.FIRST_ENTRY_LABEL,
            List.of(),
            Limit.NONE,
            new Projection(true, false, new int[0], false, false));
    return cluster.administer(administration ->
        administration.read(reader -> {
          long count = 0;
          try (var read = reader.open(scan, ReadInput.NONE)) {
            for (Rows rows = read.next(); rows != null; rows = read.next()) {
              count += rows.size();
            }
          }
          return count;
        }));
  }

  /** Starts a build whose first slice gets no answer. */
  private CompletableFuture<String> startBuildAndHoldItsFirstSlice() {
    cluster
        .simulation
        .network()
        .setTap((_, _, message) ->
            !(message instanceof Read read && Arrays.equals(read.partitions(), new int[] {0})));
    CompletableFuture<String> build =
        cluster.start(0, transaction -> autoCommit(transaction, CREATE, Map.of()));
    cluster.runUntil(() -> !cluster.catalog().uniques().isEmpty());
    return build;
  }
}
