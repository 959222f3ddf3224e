package keystone.query.walk;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import keystone.model.VertexId;
import keystone.model.value.EdgeValue;
import keystone.query.batch.Batch;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.graph.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * One walk along a {@link Route}. It reads only as its paths are taken, and each round serves a
 * growing number of the branches that come next, so a LIMIT ends it early.
 */
public final class Walk {
  private static final int BRANCH_BYTES = 96;
  private static final int FIRST_ROUND = 64;

  /** A branch that goes on, with the edges that it has yet to try, once they have been read. */
  private static final class Open {
    final Branch branch;
    @Nullable Iterator<EdgeValue> edges;

    Open(Branch branch) {
      this.branch = branch;
    }
  }

  private record AtLevel(Object element, int depth) {}

  private final Execution execution;
  private final Route route;
  private final Surroundings around;
  private final Memory.Reservation memory;
  private final Deque<Open> open = new ArrayDeque<>();
  private final Set<Object> seen = new HashSet<>();
  private final List<Branch> starts;
  private int started;
  private int roundSize = FIRST_ROUND;
  private int tries;

  private Walk(Execution execution, Route route, List<VertexId> from) {
    this.execution = execution;
    this.route = route;
    this.around = new Surroundings(execution, route);
    this.memory = execution.reserve();
    this.starts = from.stream().map(start -> new Branch(null, null, start, 0)).toList();
    starts.forEach(this::isUnique);
    around.readLabels(from);
  }

  /** The caller closes the stream. */
  public static Stream<Branch> from(Execution execution, Route route, List<VertexId> starts) {
    Walk walk = new Walk(execution, route, starts);
    return Stream.iterate(walk.next(), Objects::nonNull, _ -> walk.next())
        .map(Objects::requireNonNull)
        .onClose(walk::close);
  }

  private @Nullable Branch next() {
    for (Branch branch = reach(); branch != null; branch = reach()) {
      VertexFilter.Verdict verdict = route.judge(branch.end(), branch.depth(), around::labelsOf);
      if (verdict.goesOn()) {
        // Its children keep it, and the edge that led to it, alive.
        memory.grow(bytesOf(branch));
        if (route.breadthFirst()) {
          open.addLast(new Open(branch));
        } else {
          open.addFirst(new Open(branch));
        }
      }
      if (verdict.gives()) {
        return branch;
      }
    }
    return null;
  }

  /** The next branch that repeats nothing which it must not. */
  private @Nullable Branch reach() {
    while (started == starts.size() || (!route.breadthFirst() && !open.isEmpty())) {
      Open current = open.peekFirst();
      if (current == null) {
        return null;
      }
      if (current.edges == null) {
        current.edges = edgesOf(current.branch).iterator();
      }
      while (current.edges.hasNext()) {
        execution.checkpointAt(tries++ & Integer.MAX_VALUE);
        Branch child = current.branch.along(current.edges.next());
        if (!Objects.equals(child.edge(), current.branch.edge()) && isUnique(child)) {
          return child;
        }
      }
      open.removeFirst();
      if (!route.breadthFirst()) {
        memory.grow(-bytesOf(current.branch));
      }
    }
    return starts.get(started++);
  }

  private List<EdgeValue> edgesOf(Branch branch) {
    if (around.edgesOf(branch) == null) {
      if (route.breadthFirst()) {
        around.forget();
      }
      around.read(alike(branch).limit(roundSize).toList());
      roundSize = Math.min(Batch.ROWS, 4 * roundSize);
    }
    return requireNonNull(around.edgesOf(branch));
  }

  /** The branch, and those of its depth that will probably be gone on from next. */
  private Stream<Branch> alike(Branch branch) {
    if (route.breadthFirst()) {
      return open.stream()
          .map(each -> each.branch)
          .takeWhile(each -> each.depth() == branch.depth());
    }
    Branch parent = branch.parent();
    return Stream.concat(
        Stream.of(branch),
        parent == null
            ? starts.subList(started, starts.size()).stream()
            : requireNonNull(around.edgesOf(parent)).stream()
                .dropWhile(edge -> !edge.equals(branch.edge()))
                .map(parent::along));
  }

  private boolean isUnique(Branch branch) {
    Branch parent = branch.parent();
    EdgeValue edge = branch.edge();
    return switch (route.uniqueness()) {
      case NONE -> true;
      case NODE_PATH -> parent == null || !parent.anyPart(part -> part.end().equals(branch.end()));
      case RELATIONSHIP_PATH ->
          parent == null || !parent.anyPart(part -> Objects.equals(part.edge(), edge));
      case NODE_LEVEL -> isNew(new AtLevel(branch.end(), branch.depth()));
      case NODE_GLOBAL, NODE_RECENT -> isNew(branch.end());
      case RELATIONSHIP_LEVEL -> edge == null || isNew(new AtLevel(edge.id(), branch.depth()));
      case RELATIONSHIP_GLOBAL, RELATIONSHIP_RECENT -> edge == null || isNew(edge.id());
    };
  }

  private boolean isNew(Object key) {
    boolean added = seen.add(key);
    memory.grow(added ? BRANCH_BYTES : 0);
    return added;
  }

  private static long bytesOf(Branch branch) {
    return BRANCH_BYTES + Footprint.of(branch.edge());
  }

  private void close() {
    around.forget();
    memory.release();
  }
}
