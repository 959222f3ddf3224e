package keystone.store.tier;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.blob.MemoryBlobStore;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.store.column.Shapes;
import keystone.store.manifest.SegmentRef;
import keystone.store.manifest.SegmentRef.Age;
import org.junit.jupiter.api.Test;

class ResidencyPlanTest {
  private final SimProcess process = new Simulation(1).newProcess("node");
  private final Tiers tiers = new Tiers(new MemoryBlobStore(process), new Shapes(), 0, process);

  @Test
  void aWindowThatDoesNotFitKeepsItsSmallSegments() {
    Segment old = segment(10_000_000, Age.OLD);
    Segment recent = segment(900_000, Age.RECENT);
    Segment flushed = segment(100_000, Age.FRESH);

    ResidencyPlan plan = new ResidencyPlan(List.of(old, recent, flushed), 1_000_000, Omission.NONE);

    assertThat(plan.bodies.keySet()).containsExactly(flushed);
    assertThat(plan.footers).containsExactlyInAnyOrder(old, recent, flushed);
  }

  @Test
  void theFootersOfAnArrivingPartitionDisplaceNoWindowThatIsBeingRead() {
    Segment arriving = segment(10_000_000, Age.OLD);
    arriving.footerMemoryBytes = 300_000;
    Segment recent = segment(800_000, Age.RECENT);
    recent.heat.restore(100);

    assertThat(
            new ResidencyPlan(List.of(arriving, recent), 1_000_000, Omission.NONE).bodies.keySet())
        .containsExactly(recent);
  }

  @Test
  void anArrivingWindowGoesBeforeTheKeyPagesOfAPartitionThatIsServed() {
    Segment arriving = segment(400_000, Age.RECENT);

    ResidencyPlan plan = planBesideServed(arriving);

    assertThat(plan.bodies).hasSize(2).containsKey(arriving);
    assertThat(plan.keyPages).isEmpty();
  }

  @Test
  void soDoesAStandbysWindowWhileItLeadsButNotForHedges() {
    Segment standby = segment(400_000, Age.RECENT);
    standby.heat.setStandby(true);
    standby.heat.restore(100);

    assertThat(planBesideServed(standby).bodies).doesNotContainKey(standby);
    assertThat(planBesideServed(standby).keyPages).hasSize(1);

    standby.heat.setLeadsAsStandby(true);
    assertThat(planBesideServed(standby).bodies).hasSize(2).containsKey(standby);
  }

  @Test
  void aPartitionThatWasHandedOverDoesNotComeBackAheadOfTheOneThatIsRead() {
    Segment former = segment(800_000, Age.RECENT);
    former.heat.restore(30_000);
    Segment taken = segment(800_000, Age.RECENT);
    taken.heat.restore(1000);

    former.heat.setStandby(true);
    former.heat.endRound();
    former.heat.setStandby(false);

    assertThat(new ResidencyPlan(List.of(former, taken), 1_000_000, Omission.NONE).bodies.keySet())
        .containsExactly(taken);
  }

  /** The served partition's window leaves room for another, or for its key pages. */
  private ResidencyPlan planBesideServed(Segment other) {
    Segment recent = segment(450_000, Age.RECENT);
    Segment old = segment(10_000_000, Age.OLD);
    old.heat = recent.heat;
    old.heat.restore(100);
    old.keyPages.through(new Fetches(tiers), old, 140_000);
    return new ResidencyPlan(List.of(old, recent, other), 1_000_000, Omission.NONE);
  }

  private static Segment segment(long sizeBytes, Age age) {
    return new Segment(
        new SegmentRef(
            age.name(), sizeBytes, 100, 1, age, 0, SegmentRef.Contents.UNKNOWN, List.of()),
        new Shapes());
  }
}
