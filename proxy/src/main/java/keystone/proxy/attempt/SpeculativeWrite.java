package keystone.proxy.attempt;

import java.util.ArrayList;
import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.TimeProperty;
import keystone.model.change.Change;
import keystone.model.change.ReadSetEntry;
import keystone.model.column.VertexColumn;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.read.Speculation;
import keystone.proxy.retry.Unconfirmed;
import keystone.query.graph.Guess;
import keystone.query.graph.Read;
import keystone.query.graph.WriteSet;
import keystone.wire.storage.Prepare;
import org.jspecify.annotations.Nullable;

/**
 * A write whose prepares go out beside the request for its version (W11). They carry its read set,
 * which each primary checks.
 */
public final class SpeculativeWrite extends Speculation {
  private final DirectoryAccess.Request request;
  private final List<ReadSetEntry> readSet = new ArrayList<>(4);
  private @Nullable WriteSet prepared;

  /** The caller keeps the request for R, which is the version of any later attempt. */
  public SpeculativeWrite(Snapshot known, DirectoryAccess.Request request) {
    super(known);
    this.request = request;
  }

  /** Its primaries have taken its writes, and so found its read set unchanged. */
  public void notePrepared(WriteSet writes) {
    prepared = writes;
  }

  @Override
  public long validateAlone() {
    if (prepared == null || !suitsCatalogOf(request.await(), prepared)) {
      throw new Unconfirmed();
    }
    enter(State.VALID_ALONE);
    return request.await().version();
  }

  /** Its read set covers only what a primary can check, for one statement. */
  @Override
  public void validate() {
    throw new Unconfirmed();
  }

  @Override
  public boolean mayStandAlone() {
    return true;
  }

  List<ReadSetEntry> readSet() {
    return readSet;
  }

  /**
   * Records a read. Returns its presumed answer, or null if it has to be sent.
   *
   * @throws Unconfirmed if no primary could check it: a scan, a whole list of edges, or too much
   */
  @Nullable Read add(ReadSpec spec, ReadInput input, Guess guess) {
    ReadSetEntry.Kind kind = kindOf(spec, input, guess);
    if (readSet.size() + input.size() > Prepare.MAX_READ_SET) {
      throw new Unconfirmed();
    }
    VertexColumn partners = input.partners();
    for (int row = 0; row < input.size(); row++) {
      readSet.add(
          new ReadSetEntry(
              kind, input.vertices().get(row), partners == null ? null : partners.get(row)));
    }
    return switch (kind) {
      case EXISTS -> Read.of(everyVertex(spec.projection(), input.vertices()));
      case ABSENT -> Read.of(null);
      default -> null;
    };
  }

  /** Whether it would have run in the same way under a later snapshot's catalog. */
  private boolean suitsCatalogOf(Snapshot later, WriteSet writes) {
    return later.hasCatalogOf(known())
        || (later.hasSchemaOf(known())
            && !readsEdges()
            && writes.changes().stream().noneMatch(change -> isLate(change, later.catalog())));
  }

  /** Any other write of an edge has read it. */
  private static boolean isLate(Change change, Catalog catalog) {
    if (!(change instanceof Change.AddEdge edge)) {
      return false;
    }
    TimeProperty time = catalog.time(edge.type());
    return time != null && time.hasExpired(edge.properties().get(time.property()));
  }

  private boolean readsEdges() {
    return readSet.stream().anyMatch(entry -> entry.kind() == ReadSetEntry.Kind.SAME_EDGES);
  }

  private static ReadSetEntry.Kind kindOf(ReadSpec spec, ReadInput input, Guess guess) {
    if (spec.testsOnlyExistence()) {
      return switch (guess) {
        case FOUND -> ReadSetEntry.Kind.EXISTS;
        case ABSENT -> ReadSetEntry.Kind.ABSENT;
        case NONE, KNOWN -> ReadSetEntry.Kind.SAME_EXISTENCE;
      };
    }
    return switch (spec) {
      case ReadSpec.Fetch _ -> ReadSetEntry.Kind.SAME_ROW;
      case ReadSpec.Expand _ when input.partners() != null -> ReadSetEntry.Kind.SAME_EDGES;
      default -> throw new Unconfirmed();
    };
  }

  private static Rows everyVertex(Projection projection, VertexColumn vertices) {
    Rows rows = new Rows(projection, vertices.size());
    if (projection.vertices()) {
      rows.vertices().addRange(vertices, 0, vertices.size());
    }
    for (int row = 0; row < vertices.size(); row++) {
      rows.endGroup(row, 1);
    }
    return rows;
  }
}
