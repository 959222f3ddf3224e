package keystone.proxy.outliers;

import java.util.function.Consumer;
import java.util.function.Function;
import keystone.directory.client.FailedJobs;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CommonValue;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import org.jspecify.annotations.Nullable;

/** What the upkeep of filters needs of the cluster. Methods block the calling fiber. */
public interface IndexedGraph {
  /** One version of the graph. */
  interface Version {
    long number();

    Catalog catalog();

    /** Reads to the end. */
    void read(ReadSpec spec, ReadInput input, Consumer<Rows> chunks);
  }

  /** The newest catalog that the process has heard of. */
  Catalog knownCatalog();

  /** The number of a version that is taken after this call. */
  long newVersion();

  /** Does background work at a version that is taken after this call, perhaps more than once. */
  <T> T inBackground(Function<Version, T> work);

  /** Declares an index's common value unless it has one, or with null withdraws it. */
  void setCommonValue(int index, @Nullable CommonValue common);

  /** Has the cluster's status show it. */
  void report(FailedJobs.Failure failure);
}
