package keystone.proxy.upkeep;

import java.util.function.Consumer;
import java.util.function.Supplier;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.locate.Refresher;
import keystone.proxy.outliers.FilterSharing;
import keystone.proxy.outliers.OutlierFilters;
import keystone.proxy.outliers.OutlierUpkeep;
import keystone.proxy.records.Janitor;
import keystone.proxy.schema.InheritedSchema;
import keystone.proxy.schema.UniqueBuilds;
import keystone.proxy.system.Administration;
import keystone.query.gds.ProjectedGraphs;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;

/**
 * Runs a process's background jobs on one of its loops, each on a fiber of its own.
 *
 * @param administrations gives each job its own
 */
public record BackgroundJobs(
    Loop loop,
    Supplier<Administration> administrations,
    OutlierFilters outliers,
    FilterSharing sharing,
    Refresher locators,
    ProjectedGraphs graphs,
    MemoryBudget memory) {
  /** Any thread may call, once. */
  public void start() {
    loop.execute(() -> spawn(this::keepOutliers));
    loop.execute(() -> spawn(this::refreshLocators));
    loop.execute(() -> spawn(this::resumeConstraints));
    loop.execute(() -> spawn(this::checkInheritedSchema));
    loop.execute(() -> {
      spawn(own -> new Janitor(loop, own).resumeDeletes());
      spawn(own -> new Janitor(loop, own).expireKeys());
      spawn(this::expireLastLabels);
      spawn(this::eraseGraphs);
      spawn(own ->
          new Janitor(loop, own)
              .repeat(
                  "The expiry of projected graphs", Janitor.EXPIRY_PERIOD_NANOS, graphs::sweep));
    });
  }

  private void spawn(Consumer<Administration> job) {
    Administration own = administrations.get();
    Fiber.start(loop, () -> job.accept(own));
  }

  private void keepOutliers(Administration own) {
    OutlierUpkeep upkeep =
        new OutlierUpkeep(loop, outliers, new BackgroundGraph(own), sharing, memory);
    new Janitor(loop, own)
        .repeat("The upkeep of common values", OutlierUpkeep.PERIOD_NANOS, upkeep::review);
  }

  private void expireLastLabels(Administration own) {
    LastLabelExpiry expiry = new LastLabelExpiry(own);
    new Janitor(loop, own)
        .repeat("The expiry of deleted vertices' labels", expiry::periodNanos, expiry::review);
  }

  private void eraseGraphs(Administration own) {
    new Janitor(loop, own)
        .repeat(
            "The erasure of projected graphs",
            OutlierUpkeep.PERIOD_NANOS,
            () -> {
              if (graphs.holdsAny()) {
                graphs.dropFromBefore(own.history().erasedAt());
              }
            });
  }

  private void refreshLocators(Administration own) {
    new Janitor(loop, own)
        .repeat("The upkeep of locators", OutlierUpkeep.PERIOD_NANOS, locators::review);
  }

  private void checkInheritedSchema(Administration own) {
    new Janitor(loop, own)
        .repeat(
            "The check of an earlier release's schema",
            UniqueBuilds.PAUSE_NANOS,
            new InheritedSchema(own)::review);
  }

  private void resumeConstraints(Administration own) {
    new Janitor(loop, own)
        .repeat(
            "The search for unfinished constraints",
            UniqueBuilds.PAUSE_NANOS,
            () -> UniqueBuilds.helpAny(own));
  }
}
