package keystone.store.tier;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.store.column.Shapes;
import keystone.store.manifest.SegmentRef;
import keystone.store.manifest.SegmentRef.Age;
import org.junit.jupiter.api.Test;

class ResidencyPlanTest {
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

  private static Segment segment(long sizeBytes, Age age) {
    return new Segment(
        new SegmentRef(
            age.name(), sizeBytes, 100, 1, age, 0, SegmentRef.Contents.UNKNOWN, List.of()),
        new Shapes());
  }
}
