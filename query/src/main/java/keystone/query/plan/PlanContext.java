package keystone.query.plan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import keystone.cypher.CheckedStatement;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.LabelExpression;
import keystone.cypher.ast.Positions;
import keystone.cypher.ast.Query;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Editions;
import keystone.model.catalog.Index;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Tokens;
import keystone.query.execution.Demand;
import keystone.query.execution.NameLookup;
import keystone.query.execution.Pipeline;
import keystone.query.execution.PropertyName;
import keystone.query.execution.Step;
import keystone.query.read.VertexRead;
import keystone.query.result.UnknownName;
import org.jspecify.annotations.Nullable;

/** What all parts of one statement's plan share while it is being made. */
final class PlanContext {
  private static final int MAX_WARNINGS = 20;
  private static final int MAX_VARIANTS = 256;
  private static final int MAX_VARIANTS_SIZE = 1 << 16;

  /** What stays the same each time that a statement, or a stage of it, is planned. */
  record Source(CheckedStatement statement, ResolvedQuery resolved, Editions editions) {}

  final Catalog catalog;
  final Positions positions;
  final NameLookup names;
  final LabelPlanner labels;

  /** Their names, sorted. */
  final List<String> parameters;

  /** The names that the statement writes and the catalog lacks. */
  final NewNames newNames = new NewNames(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());

  /** The identifying labels that the labelled nodes of its patterns may bind. */
  final BitSet matchedLabels = new BitSet();

  /** For EXPLAIN, the subqueries in each step's expressions. */
  final IdentityHashMap<Step, List<Pipeline>> subqueries = new IdentityHashMap<>();

  /** By slot, the reads that check a vertex which was named by its key, or test its labels. */
  final Map<Integer, VertexRead> lookups = new HashMap<>();

  /** Whether the statement has one write, a DELETE, and reads nothing after it. */
  final boolean deleteIsOnlyWrite;

  /** Whether a MATCH may meet a vertex that was deleted, by the statement or between batches. */
  final boolean mayMeetDeleted;

  final boolean writes;

  /** Whether it neither writes nor calls a procedure. */
  final boolean onlyReads;

  Routes routes = new Routes(false);

  /**
   * Whether from here on the statement may have written labels or types that its rows gave. The
   * catalog that it is planned under then no longer tells what a test of labels or types can find.
   */
  boolean hasDynamicWrites;

  /** What the pages of the statement that it is part of need of its rows. */
  Demand.Paging paging = Demand.Paging.NONE;

  /** Whether it has a SKIP or a LIMIT, whose rows come in a stable order. */
  boolean hasSlice;

  private final Set<Optimisation> disabled;
  private final Source source;
  private final Set<UnknownName> namesRead = new LinkedHashSet<>();
  private final BitSet slotsOfDeleted = new BitSet();
  private @Nullable DataVariables dataVariables;
  private int constantCount;
  private int hiddenNames;
  private int firstFreshSlot;
  private boolean asksCatalog;

  PlanContext(Catalog catalog, Source source) {
    CheckedStatement statement = source.statement;
    Query query = source.resolved.query();
    this.source = source;
    this.catalog = catalog;
    this.names = new NameLookup(catalog, () -> asksCatalog = true);
    this.labels = new LabelPlanner(catalog, names);
    this.disabled = statement.disabled();
    this.positions = statement.positions();
    this.parameters = statement.parameters().stream().sorted().toList();
    this.constantCount = parameters.size();
    // Others may write between two batches.
    this.writes = statement.writes() || statement.batches();
    this.onlyReads = !writes && Mentions.of(query).procedures.isEmpty();
    this.deleteIsOnlyWrite =
        !statement.batches()
            && query instanceof Query.Single(var clauses)
            && deleteIsOnlyWrite(clauses);
    this.mayMeetDeleted = statement.batches() || (Mentions.of(query).deletes && !deleteIsOnlyWrite);
  }

  /** Makes contexts for a stage, which inherits the constants and the hidden names so far. */
  Function<Catalog, PlanContext> forStages() {
    Source same = source;
    int constants = constantCount;
    int hidden = hiddenNames;
    return other -> {
      PlanContext stage = new PlanContext(other, same);
      stage.constantCount = constants;
      stage.hiddenNames = hidden;
      return stage;
    };
  }

  /** How many plans of one clause a run may keep, which is fewer if the statement is large. */
  int mostVariants() {
    return Math.clamp(MAX_VARIANTS_SIZE / (source.statement.expandedSize() + 1L), 1, MAX_VARIANTS);
  }

  /** Whether it names one label, which has a key and so is never added or removed. */
  boolean isKeyedLabel(LabelExpression test) {
    return test instanceof LabelExpression.Name(String name) && LabelMarks.hasKey(name, catalog);
  }

  /** Takes in what the statement must know of a stage's plan. */
  void include(Plan stage) {
    newNames.addAll(stage.newNames());
    namesRead.addAll(stage.unknownNames());
    stage.subqueries().forEach(subqueries::put);
  }

  Editions editions() {
    return source.editions;
  }

  private static boolean deleteIsOnlyWrite(List<Clause> clauses) {
    int at = 0;
    while (at < clauses.size()
        && !Mentions.of(new Query.Single(clauses.subList(at, at + 1))).writes) {
      at++;
    }
    if (at == clauses.size() || !(clauses.get(at) instanceof Clause.Delete)) {
      return false;
    }
    List<Clause> rest = clauses.subList(at + 1, clauses.size());
    return rest.stream().allMatch(Clause.Return.class::isInstance)
        && !Mentions.of(new Query.Single(rest)).subquery;
  }

  boolean uses(Optimisation optimisation) {
    return !disabled.contains(optimisation);
  }

  /** Whether an expression is made of parameters and literals alone. */
  boolean isData(Expression expression) {
    if (dataVariables == null) {
      dataVariables = new DataVariables(source.resolved);
    }
    return dataVariables.isData(expression);
  }

  /** The parameters are the first constants. */
  int constantCount() {
    return constantCount;
  }

  int newConstant() {
    return constantCount++;
  }

  /** A variable name that no text can hold. */
  String hiddenName() {
    return Text.ANONYMOUS + hiddenNames++;
  }

  /** Notes that a write may change any element that the plan has bound so far. */
  void markWritten(Pipeline pipeline) {
    firstFreshSlot = pipeline.slotCount();
  }

  /** Notes that a slot may hold deleted vertices, of which a read would tell nothing. */
  void markMayBeDeleted(int slot) {
    slotsOfDeleted.set(slot);
  }

  /** Whether no write has come since the slot was filled, so that what was read with it holds. */
  boolean isFresh(int slot) {
    return slot >= firstFreshSlot
        && !slotsOfDeleted.get(slot)
        && uses(Optimisation.TRACED_PROPERTIES);
  }

  /** Notes names by which the statement reads vertices or edges. */
  void noteRead(UnknownName.Kind kind, List<String> read) {
    read.forEach(name -> namesRead.add(new UnknownName(kind, name)));
  }

  /** Notes a call of a procedure, which may tell which names are in use. */
  void noteProcedure() {
    asksCatalog = true;
  }

  boolean asksCatalog() {
    return asksCatalog;
  }

  /** The first of those that the catalog lacks, and that the statement will not make. */
  List<UnknownName> unknownNames() {
    return namesRead.stream()
        .filter(read -> read.isMissingFrom(catalog))
        .filter(read ->
            !(switch (read.kind()) {
                  case LABEL -> newNames.labels();
                  case RELATIONSHIP_TYPE -> newNames.types();
                  case PROPERTY_KEY -> newNames.properties();
                })
                .contains(read.name()))
        .limit(MAX_WARNINGS)
        .toList();
  }

  PropertyName property(String name) {
    return names.propertyForLater(name);
  }

  boolean isKey(int label, String property) {
    Catalog.Key key = catalog.key(label);
    return key != null && catalog.properties().name(key.property()).equals(property);
  }

  /** Whether a label that a node must have has had this key. The order of pages outlives it. */
  boolean wasKey(List<LabelExpression> tests, String property) {
    return catalog.formerKeys().stream()
        .filter(key -> catalog.properties().name(key.property()).equals(property))
        .map(key -> catalog.labels().name(key.label()))
        .anyMatch(label -> labels.required(tests).anyMatch(label::equals));
  }

  /** The names of some range indexes of a label or a type, by the property that each leads with. */
  Map<String, String> indexes(boolean onEdges, int labelOrType, Predicate<Index> which) {
    Map<String, String> byLead = new HashMap<>();
    for (Index index : catalog.indexes()) {
      if (index.isRange()
          && which.test(index)
          && index.onEdges() == onEdges
          && index.labelOrType() == labelOrType) {
        byLead.putIfAbsent(catalog.properties().name(index.properties().getFirst()), index.name());
      }
    }
    return byLead;
  }

  int labelToWrite(String name) {
    return toWrite(names.label(name), name, newNames.labels());
  }

  int typeToWrite(String name) {
    return toWrite(names.type(name), name, newNames.types());
  }

  int propertyToWrite(String name) {
    return toWrite(names.property(name), name, newNames.properties());
  }

  BitSet matchingTypes(LabelExpression test) {
    return matching(catalog.types(), test);
  }

  /** The types for a read: none for all, and an unknown one if no type passes. */
  int[] typesToRead(@Nullable LabelExpression test) {
    if (test == null) {
      return new int[0];
    }
    noteRead(UnknownName.Kind.RELATIONSHIP_TYPE, test.names());
    BitSet types = matchingTypes(test);
    return types.isEmpty() ? new int[] {Catalog.UNKNOWN} : types.stream().toArray();
  }

  private static BitSet matching(Tokens tokens, LabelExpression test) {
    BitSet passing = new BitSet();
    for (int token = 0; token < tokens.names().size(); token++) {
      passing.set(token, test.matches(List.of(tokens.name(token))));
    }
    return passing;
  }

  private static int toWrite(int token, String name, List<String> missing) {
    if (token == Catalog.UNKNOWN && !missing.contains(name)) {
      missing.add(name);
    }
    return token;
  }
}
