package keystone.store.job;

import keystone.model.catalog.Catalog;

/** Whoever will publish a job's result. The job asks it on the worker, while it runs. */
public interface JobOwner {
  /** The latest that it knows. */
  Catalog catalog();

  /** Once this is false, the job is cancelled at its next pause. */
  default boolean wantsResult() {
    return true;
  }
}
