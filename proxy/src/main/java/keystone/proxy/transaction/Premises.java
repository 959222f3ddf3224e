package keystone.proxy.transaction;

import java.util.ArrayList;
import java.util.List;
import keystone.model.change.Premise;
import keystone.model.column.VertexColumn;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.proxy.cluster.Unconfirmed;
import keystone.query.graph.Guess;
import keystone.query.graph.Read;
import keystone.wire.storage.Prepare;
import org.jspecify.annotations.Nullable;

/** The reads of a short write (W11), as the premises that its primaries must check. */
final class Premises {
  private final List<Premise> all = new ArrayList<>(4);

  List<Premise> all() {
    return all;
  }

  boolean areAboutEdges() {
    return all.stream().anyMatch(premise -> premise.kind() == Premise.Kind.SAME_EDGES);
  }

  /**
   * Records a read. Returns its presumed answer, or null if it has to be sent.
   *
   * @throws Unconfirmed if no primary could check it: a scan, a whole list of edges, or too much
   */
  @Nullable Read add(ReadSpec spec, ReadInput input, Guess guess) {
    Premise.Kind kind = kindOf(spec, input, guess);
    if (all.size() + input.size() > Prepare.MAX_PREMISES) {
      throw new Unconfirmed();
    }
    VertexColumn partners = input.partners();
    for (int row = 0; row < input.size(); row++) {
      all.add(
          new Premise(
              kind, input.vertices().get(row), partners == null ? null : partners.get(row)));
    }
    return switch (kind) {
      case EXISTS -> Read.of(everyVertex(spec.projection(), input.vertices()));
      case ABSENT -> Read.of(null);
      default -> null;
    };
  }

  private static Premise.Kind kindOf(ReadSpec spec, ReadInput input, Guess guess) {
    if (spec.testsOnlyExistence()) {
      return switch (guess) {
        case FOUND -> Premise.Kind.EXISTS;
        case ABSENT -> Premise.Kind.ABSENT;
        case NONE, KNOWN -> Premise.Kind.SAME_EXISTENCE;
      };
    }
    return switch (spec) {
      case ReadSpec.Fetch _ -> Premise.Kind.SAME_ROW;
      case ReadSpec.Expand _ when input.partners() != null -> Premise.Kind.SAME_EDGES;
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
