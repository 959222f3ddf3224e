package keystone.proxy.upkeep;

import java.util.function.Consumer;
import java.util.function.Function;
import keystone.directory.client.FailedJobs;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CommonValue;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.proxy.outliers.IndexedGraph;
import keystone.proxy.system.Administration;
import keystone.query.graph.Read;
import keystone.runtime.Fiber;
import org.jspecify.annotations.Nullable;

/** The cluster as the upkeep of outliers sees it: pinned versions, read behind other work. */
record BackgroundGraph(Administration administration) implements IndexedGraph {
  @Override
  public Catalog knownCatalog() {
    return administration.image().catalog();
  }

  @Override
  public long newVersion() {
    return administration.read(_ -> administration.knownVersion());
  }

  @Override
  public <T> T inBackground(Function<Version, T> work) {
    return administration.readPinned(pinned -> work.apply(new PinnedVersion(pinned)));
  }

  @Override
  public void setCommonValue(int index, @Nullable CommonValue common) {
    administration.setCommonValue(index, common);
  }

  @Override
  public void report(FailedJobs.Failure failure) {
    administration.report(failure);
  }

  private record PinnedVersion(Administration.Pinned pinned) implements Version {
    @Override
    public long number() {
      return pinned.version();
    }

    @Override
    public Catalog catalog() {
      return pinned.catalog();
    }

    @Override
    public void read(ReadSpec spec, ReadInput input, Consumer<Rows> chunks) {
      try (Read read = pinned.reader().open(spec, input)) {
        for (Rows rows = read.next(); rows != null; rows = read.next()) {
          chunks.accept(rows);
          Fiber.giveWay();
        }
      }
    }
  }
}
