package keystone.query.walk;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import keystone.model.Direction;
import keystone.model.VertexId;
import keystone.model.column.VertexColumn;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.model.value.EdgeValue;
import keystone.query.execution.Execution;
import keystone.query.execution.NameLookup;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * The edges that one step of a walk may follow, written as in {@code PAID>|<OWNS|KNOWS}.
 *
 * @param outgoing tokens of types, or null for all
 */
public record EdgeFilter(@Nullable Set<Integer> outgoing, @Nullable Set<Integer> incoming) {
  public static final EdgeFilter OUTGOING = new EdgeFilter(null, Set.of());

  /** An empty text allows every edge, and an arrow alone every type. */
  public static EdgeFilter parse(String text, NameLookup names) {
    List<FilterText.TypeItem> items = FilterText.types(text);
    return new EdgeFilter(
        types(items.stream().filter(FilterText.TypeItem::outgoing).toList(), names),
        types(items.stream().filter(FilterText.TypeItem::incoming).toList(), names));
  }

  private static @Nullable Set<Integer> types(List<FilterText.TypeItem> items, NameLookup names) {
    Set<Integer> types = new TreeSet<>();
    for (FilterText.TypeItem item : items) {
      if (item.type() == null) {
        return null;
      }
      types.add(names.type(item.type()));
    }
    return types;
  }

  /** Reads some vertices' edges in one round, in an order that depends only on the data. */
  public void read(
      Execution execution,
      List<VertexId> vertices,
      boolean withProperties,
      BiConsumer<VertexId, EdgeValue> each) {
    ReadInput input = ReadInput.of(VertexColumn.of(vertices.toArray(VertexId[]::new)));
    Projection projection = new Projection(true, true, new int[0], withProperties, false);
    boolean alike = Objects.equals(outgoing, incoming);
    try (Read out = open(execution, outgoing, true, alike, projection, input);
        Read in = alike ? null : open(execution, incoming, false, true, projection, input)) {
      for (Read read : Stream.of(out, in).filter(Objects::nonNull).toList()) {
        for (Rows rows = read.next(); rows != null; rows = read.next()) {
          execution.checkpoint();
          visit(rows, vertices, each);
        }
      }
    }
  }

  private void visit(Rows rows, List<VertexId> vertices, BiConsumer<VertexId, EdgeValue> each) {
    for (int group = 0; group < rows.groupCount(); group++) {
      VertexId near = vertices.get(rows.input(group));
      boolean loopsComeTwice =
          rows.direction(group) == Direction.IN
              && (outgoing == null || outgoing.contains(rows.type(group)));
      for (int row = rows.start(group); row < rows.end(group); row++) {
        EdgeValue edge = rows.edge(near, group, row);
        if (!loopsComeTwice || !edge.start().equals(edge.end())) {
          each.accept(near, edge);
        }
      }
    }
  }

  private static @Nullable Read open(
      Execution execution,
      @Nullable Set<Integer> types,
      boolean out,
      boolean in,
      Projection projection,
      ReadInput input) {
    if (types != null && types.isEmpty()) {
      return null;
    }
    int[] tokens =
        types == null ? new int[0] : types.stream().mapToInt(Integer::intValue).toArray();
    return execution.open(
        new ReadSpec.Expand(
            out,
            in,
            tokens,
            ReadSpec.ANY_LABEL,
            List.of(),
            null,
            null,
            Limit.NONE.withStable(true),
            projection),
        input);
  }
}
