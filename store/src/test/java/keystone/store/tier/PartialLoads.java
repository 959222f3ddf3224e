package keystone.store.tier;

import java.util.random.RandomGenerator;

/** Makes segments partly resident, whatever their heat. The next plan makes them whole again. */
public final class PartialLoads {
  private PartialLoads() {}

  public static void omitSomeLists(Segment segment, RandomGenerator random) {
    byte[][] slabs = segment.slabs();
    if (slabs != null) {
      segment.load(slab -> slabs[slab], random.nextLong() << 1 | Long.MIN_VALUE, new ListHeat());
    }
  }
}
