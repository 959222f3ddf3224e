package keystone.query.gds;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import keystone.cypher.function.Operators;
import keystone.cypher.function.Pace;
import keystone.model.VertexId;
import keystone.query.execution.Execution;

/** The labels, types and weights of a projected graph that one run of an algorithm uses. */
public final class Subgraph {

  private final Execution execution;
  private final ProjectedGraph graph;
  private final BitSet members = new BitSet();
  private final List<ProjectedGraph.Edges> types;
  private final String weight;
  private final Pace pace;

  /** Takes an edge, whose weight is 1 unless one was asked for. */
  interface EdgeVisitor {
    void visit(int from, int to, double weight);
  }

  public Subgraph(Execution execution, ProjectedGraph graph, Settings settings) {
    this.execution = execution;
    this.graph = graph;
    pace = new Pace(execution);
    chosen(graph.labels(), "nodeLabels", settings).forEach(members::or);
    types = chosen(graph.types(), "relationshipTypes", settings);
    weight = settings.text("relationshipWeightProperty", "");
    if (isWeighted() && !types.stream().allMatch(edges -> edges.properties().containsKey(weight))) {
      throw Settings.failure(
          "The property `" + weight + "` was not projected for all of these relationships");
    }
  }

  private <T> List<T> chosen(Map<String, T> projected, String setting, Settings settings) {
    Set<String> names = new HashSet<>();
    for (Object given : Operators.asList(settings.value(setting, List.of("*")))) {
      if (!(given instanceof String name && (name.equals("*") || projected.containsKey(name)))) {
        throw Settings.failure(
            "The setting `%s` must name some of %s".formatted(setting, projected.keySet()));
      }
      names.add(name);
      pace.spend(name.length());
    }
    return projected.entrySet().stream()
        .filter(each -> names.contains("*") || names.contains(each.getKey()))
        .map(Map.Entry::getValue)
        .toList();
  }

  public VertexId vertex(int number) {
    return graph.vertices().get(number);
  }

  /** Whether a vertex with this stamp has taken the key of one that was projected. */
  public boolean isSuccessor(VertexId vertex, long stamp) {
    int number = graph.numberById().get(idOf(vertex));
    return number >= 0 && graph.stamps().getLong(number) != stamp;
  }

  /** The number of the member with that id. */
  int numberOf(long id) {
    int number = graph.numberById().get(id);
    if (number < 0 || !members.get(number)) {
      throw Settings.failure("The graph has no node with the id " + id);
    }
    return number;
  }

  public long idOf(VertexId vertex) {
    return execution.uncheckedIdOf(vertex);
  }

  /** The numbers of its vertices. */
  IntStream members() {
    return members.stream();
  }

  /** More than any vertex's number. */
  int size() {
    return graph.vertices().size();
  }

  boolean isWeighted() {
    return !weight.isEmpty();
  }

  void forEachEdge(EdgeVisitor visitor) {
    boolean hasAll = members.cardinality() == size();
    execution.checkpoint();
    for (ProjectedGraph.Edges edges : types) {
      DoubleArrayList weights = edges.properties().get(weight);
      for (int edge = 0; edge < edges.from().size(); edge++) {
        int from = edges.from().getInt(edge);
        int to = edges.to().getInt(edge);
        if (hasAll || (members.get(from) && members.get(to))) {
          visitor.visit(from, to, weights == null ? 1 : weights.getDouble(edge));
        }
        step();
      }
    }
  }

  /** Call it in a long loop, so that the statement takes turns, and can be stopped. */
  void step() {
    pace.spend(1);
  }

  /** Counts memory until the call ends. */
  void charge(long bytes) {
    execution.charge(bytes);
  }

  int[] newInts(int count) {
    charge((long) Integer.BYTES * count);
    return new int[count];
  }

  double[] newDoubles(int count) {
    charge((long) Double.BYTES * count);
    return new double[count];
  }
}
