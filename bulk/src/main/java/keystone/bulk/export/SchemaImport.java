package keystone.bulk.export;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import keystone.bulk.BulkException;
import keystone.bulk.ImportSchema;
import keystone.bulk.ImportTarget;
import keystone.bulk.Progress;
import keystone.bulk.cluster.ClusterSession;
import keystone.bulk.crew.Polling;
import keystone.directory.state.CatalogPreview;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.model.catalog.Unique;
import keystone.proxy.schema.UniqueBuilds;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.TimeCommand;
import keystone.wire.directory.UniqueCommand;

/**
 * Gives a cluster an export's schema (U8). Its constraints are tentative while the rows are
 * checked, and so go with the import's session. One command then publishes them with all the rest.
 */
final class SchemaImport implements ImportSchema {
  /** A refusal that is a rival's doing does not come again, since the next plan allows for it. */
  private static final int MAX_PUBLICATIONS = 5;

  private final ClusterSession session;
  private final SchemaPlanner planner;
  private final ImportTarget target;
  private final Progress progress;
  private final Set<Integer> madeIds = new HashSet<>();
  private final Set<Integer> heldIds = new TreeSet<>();

  SchemaImport(
      ClusterSession session, SchemaPlanner planner, ImportTarget target, Progress progress) {
    this.session = session;
    this.planner = planner;
    this.target = target;
    this.progress = progress;
  }

  @Override
  public void prepare() {
    try {
      planner.defineNames(target);
      for (UniqueCommand.DeclareUnique unique : awaitTurn().constraints()) {
        Polling polling = new Polling();
        while (!tryToBuild(unique)) {
          polling.pause();
        }
      }
    } catch (KeystoneException e) {
      throw refusal(e);
    }
  }

  @Override
  public boolean includes(int constraintId) {
    return madeIds.contains(constraintId);
  }

  /** A tentative constraint neither reserves its name, nor can be given another. */
  @Override
  public Optional<String> changeIn(Catalog catalog) {
    if (heldIds.isEmpty()) {
      return Optional.empty();
    }
    SchemaPlanner.Plan plan = planner.plan(catalog);
    return catalog.enforcedUniques().stream()
        .filter(unique -> heldIds.contains(unique.id()))
        .flatMap(held ->
            plan.nameOfLike(held).stream()
                .filter(name -> !name.equals(held.name()))
                .map(name ->
                    "the constraint %s now has to be named %s".formatted(held.name(), name)))
        .findFirst();
  }

  @Override
  public Catalog withTimes(Catalog catalog) {
    return after(planner.plan(catalog).settings(), catalog);
  }

  @Override
  public Optional<String> publish() {
    for (int count = 1; ; count++) {
      try {
        long seenVersion = session.call(cluster -> cluster.readPinned(pinned -> pinned.version()));
        Catalog catalog = target.catalog();
        Optional<String> change = changeIn(catalog);
        if (change.isEmpty()) {
          publishWhatIsMissing(catalog, seenVersion);
        }
        return change;
      } catch (KeystoneException e) {
        boolean byRival =
            e.code() == ErrorCode.CONFLICT || e.code() == ErrorCode.SCHEMA_RULE_EXISTS;
        if (!byRival || count == MAX_PUBLICATIONS) {
          throw refusal(e);
        }
      }
    }
  }

  @Override
  public void release() {
    heldIds.forEach(id -> session.run(cluster -> UniqueBuilds.forCommand(cluster).release(id)));
    heldIds.clear();
  }

  /** A second constraint like a rival's tentative one would make that read its files again. */
  private SchemaPlanner.Plan awaitTurn() {
    for (Polling polling = new Polling(); ; polling.pause()) {
      Catalog catalog = target.catalog();
      SchemaPlanner.Plan plan = planner.plan(catalog);
      // What the directory would refuse in the end is refused before any file is read.
      var _ = after(plan.indexes(), after(plan.settings(), catalog));
      if (catalog.enforcedUniques().stream().noneMatch(plan::hasLike)) {
        return plan;
      }
      progress.update("Waiting for another import or change of the schema", 0);
    }
  }

  private boolean tryToBuild(UniqueCommand.DeclareUnique unique) {
    try {
      int id = session.call(cluster -> UniqueBuilds.forCommand(cluster).buildTentatively(unique));
      madeIds.add(id);
      heldIds.add(id);
      return true;
    } catch (KeystoneException e) {
      if (e.code() == ErrorCode.UNAVAILABLE) {
        // Its label is closed. If the cluster is down instead, the next look at the catalog fails.
        return false;
      }
      if (e.code() != ErrorCode.CONSTRAINT_CREATION_FAILED) {
        throw e;
      }
      throw new BulkException(
          "the cluster's own %s break the export's constraint %s. %s. To load the rows alone, pass --skip-schema."
              .formatted(
                  unique.type().onEdges() ? "edges" : "vertices", unique.name(), e.getMessage()),
          e);
    }
  }

  private void publishWhatIsMissing(Catalog catalog, long seenVersion) {
    SchemaPlanner.Plan plan = planner.plan(catalog);
    List<SessionCommand> changes = new ArrayList<>();
    for (int id : heldIds) {
      Unique held = catalog.unique(id);
      // One that has been lost fails the command. One that a client has made too is left out.
      if (held == null || plan.hasLike(held)) {
        changes.add(new UniqueCommand.PublishUnique(id));
      }
    }
    int constraints = changes.size();
    changes.addAll(plan.indexes());
    plan.settings().forEach(each -> changes.add(new SessionCommand.Setting(seenVersion, each)));
    if (!changes.isEmpty()) {
      session.run(cluster -> cluster.change(new SessionCommand.ChangeCatalog(changes)));
      progress.note(
          "Created unique constraints: %d, indexes: %d, time properties: %d."
              .formatted(
                  constraints,
                  plan.indexes().size(),
                  plan.settings().stream()
                      .filter(TimeCommand.SetTimeProperty.class::isInstance)
                      .count()));
    }
    plan.notes().forEach(progress::note);
  }

  private static Catalog after(List<SessionCommand> changes, Catalog catalog) {
    Catalog result = catalog;
    for (SessionCommand change : changes) {
      int lastId = result.indexes().stream().mapToInt(Index::id).max().orElse(0);
      result = CatalogPreview.after(result, change, lastId + 1, catalog.version());
    }
    return result;
  }

  /** However the schema fails, it is certain that no row was loaded. */
  private static BulkException refusal(KeystoneException cause) {
    return new BulkException("cannot apply the export's schema: " + cause.getMessage(), cause);
  }
}
