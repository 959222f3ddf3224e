package keystone.query.write;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.Strings;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.KeyInTheWay;
import keystone.model.catalog.TimeProperty;
import keystone.model.column.Column;
import keystone.model.column.ValueColumn;
import keystone.model.column.VertexColumn;
import keystone.model.read.Filter;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.model.value.EdgeValue;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.HeldNames;
import keystone.query.graph.Guess;
import keystone.query.graph.Read;
import keystone.query.graph.WriteSet;
import org.jspecify.annotations.Nullable;

/**
 * Makes a pattern's new elements for a batch of rows. All new keys are checked in one round, and
 * nothing is buffered until they have been.
 */
public final class Creation {
  /** Why elements are made, which decides what must be checked and held. */
  enum Reason {
    CREATE,
    MERGE,
    /** A MERGE of one vertex by its key alone, whose match has just shown that it is absent. */
    MERGE_BY_KEY
  }

  private final Execution execution;
  private final Reason reason;
  private final Map<VertexId, PropertyMap> vertices = new LinkedHashMap<>();
  private final List<EdgeValue> edges = new ArrayList<>();

  private Creation(Execution execution, Reason reason) {
    this.execution = execution;
    this.reason = reason;
  }

  static void require(List<NewElement> elements, Demand demand) {
    for (NewElement element : elements.reversed()) {
      demand.define(element.slot());
      element.properties().evaluators().forEach(value -> value.require(demand));
      if (element instanceof NewElement.NewEdge edge) {
        demand.use(edge.startSlot());
        demand.use(edge.endSlot());
      }
    }
  }

  /** Creates the elements for each row, and leaves them in their slots. */
  static void run(Execution execution, List<NewElement> elements, Batch batch, Reason reason) {
    Creation creation = new Creation(execution, reason);
    for (NewElement element : elements) {
      int since = execution.replacements().count();
      Column[] values = Evaluator.evaluateAll(element.properties().evaluators(), batch, execution);
      batch.set(
          element.slot(),
          switch (element) {
            case NewElement.NewVertex vertex -> creation.vertices(vertex, values, batch);
            case NewElement.NewEdge edge -> creation.edges(edge, values, batch);
          });
      if (execution.replacements().count() > since) {
        execution
            .replacements()
            .update(batch, slot -> elements.stream().noneMatch(own -> own.slot() == slot), since);
      }
    }
    creation.apply();
  }

  /** Notes the names that a MERGE would hold for these rows if its pattern's edges had expired. */
  static void noteNames(Execution execution, List<NewElement> elements, Batch batch) {
    for (NewElement element : elements) {
      TimeProperty time =
          element instanceof NewElement.NewEdge edge ? execution.catalog().time(edge.type()) : null;
      if (time != null && time.expires()) {
        elements.forEach(other -> noteNames(execution, time.type(), other, batch));
      }
    }
  }

  private static void noteNames(Execution execution, int type, NewElement element, Batch batch) {
    if (element instanceof NewElement.NewVertex vertex
        && execution.catalog().key(vertex.label()) == null) {
      Column[] values = Evaluator.evaluateAll(vertex.properties().evaluators(), batch, execution);
      for (int row = 0; row < batch.size(); row++) {
        execution.checkpointAt(row);
        PropertyMap properties =
            vertex.marks().patched(vertex.properties().ofNewElement(execution, values, row));
        execution
            .graph()
            .writes()
            .holdNameIfRenewed(type, HeldNames.of(vertex.label(), properties, execution.catalog()));
      }
    }
  }

  /** Gives their keys to the vertices that were created without, and have since had them set. */
  static void takeOfferedKeys(Execution execution) {
    List<VertexId> standIns = execution.mutations().takeOfferedKeys();
    if (standIns.isEmpty()) {
      return;
    }
    Creation creation = new Creation(execution, Reason.CREATE);
    for (VertexId standIn : standIns) {
      VertexId vertex = creation.keyed(standIn.label(), execution.entities().key(standIn));
      if (creation.vertices.put(vertex, PropertyMap.EMPTY) != null) {
        throw creation.alreadyExists(vertex);
      }
    }
    creation.checkKeysAreFree();
    Iterator<VertexId> keyed = creation.vertices.keySet().iterator();
    standIns.forEach(standIn -> execution.mutations().giveKey(standIn, keyed.next()));
  }

  /** Refuses a key that any vertex has, be it hidden from the user. */
  public static void requireFreeKey(Execution execution, VertexId vertex) {
    Creation creation = new Creation(execution, Reason.CREATE);
    creation.vertices.put(creation.keyed(vertex.label(), vertex.keyValue()), PropertyMap.EMPTY);
    creation.checkKeysAreFree();
  }

  private Column vertices(NewElement.NewVertex element, Column[] values, Batch batch) {
    int label = element.label();
    int key = execution.catalog().keyProperty(label);
    VertexColumn made = new VertexColumn(batch.size());
    Iterator<VertexId> spare =
        key == Catalog.UNKNOWN && execution.catalog().hadKey(label)
            ? unusedIds(label, batch.size()).iterator()
            : null;
    for (int row = 0; row < batch.size(); row++) {
      execution.checkpointAt(row);
      PropertyMap properties =
          element.marks().patched(element.properties().ofNewElement(execution, values, row));
      VertexId vertex;
      if (key == Catalog.UNKNOWN) {
        vertex = spare != null ? spare.next() : VertexId.of(label, execution.graph().newId());
      } else if (properties.get(key) == null) {
        vertex = execution.mutations().newKeyless(label);
      } else {
        if (!(properties.get(key) instanceof Long || properties.get(key) instanceof String)) {
          // A write that is forbidden must not release the key.
          execution.graph().writeGuard().creating(VertexId.of(label, 0), properties);
        }
        vertex = keyed(label, properties.get(key));
        properties = properties.without(key);
      }
      if (vertices.put(vertex, properties) != null) {
        throw alreadyExists(vertex);
      }
      execution.mutations().announceVertex(vertex, properties);
      made.add(vertex);
    }
    return made;
  }

  /** For a label whose older vertices have keys that were not generated (U14). */
  private List<VertexId> unusedIds(int label, int count) {
    List<VertexId> unused = new ArrayList<>(count);
    while (unused.size() < count) {
      VertexColumn offered = new VertexColumn(count - unused.size());
      for (int i = unused.size(); i < count; i++) {
        offered.add(
            VertexId.of(label, execution.catalog().generatedKey(label, execution.graph().newId())));
      }
      BitSet taken = existing(offered);
      IntStream.range(0, offered.size())
          .filter(at -> !taken.get(at))
          .forEach(at -> unused.add(offered.get(at)));
      execution.checkpoint();
    }
    return unused;
  }

  private Column edges(NewElement.NewEdge element, Column[] values, Batch batch) {
    VertexColumn starts = batch.vertices(element.startSlot());
    VertexColumn ends = batch.vertices(element.endSlot());
    ValueColumn made = new ValueColumn(batch.size());
    for (int row = 0; row < batch.size(); row++) {
      execution.checkpointAt(row);
      if (starts.isNull(row) || ends.isNull(row)) {
        throw new KeystoneException(
            ErrorCode.ARGUMENT,
            GqlStatus.INVALID_TYPE,
            "Cannot create a relationship with a node that is null");
      }
      PropertyMap properties = propertiesOf(element, values, row);
      long id = execution.graph().newId();
      edges.add(new EdgeValue(id, element.type(), starts.get(row), ends.get(row), properties));
      made.add(edges.getLast());
    }
    return made;
  }

  private PropertyMap propertiesOf(NewElement element, Column[] values, int row) {
    return PropertyMap.EMPTY.patched(element.properties().ofNewElement(execution, values, row));
  }

  private void apply() {
    if (!vertices.isEmpty() && !(reason == Reason.MERGE_BY_KEY && matchSawEveryKey())) {
      checkKeysAreFree();
    }
    WriteSet writes = execution.graph().writes();
    if (reason != Reason.CREATE) {
      writes.noteMerge();
    }
    int row = 0;
    for (Map.Entry<VertexId, PropertyMap> made : vertices.entrySet()) {
      execution.checkpointAt(row++);
      VertexId vertex = made.getKey();
      PropertyMap properties = made.getValue();
      if (reason != Reason.CREATE && !isKeyed(vertex)) {
        writes.holdName(HeldNames.of(vertex.label(), properties, execution.catalog()));
      }
      execution.mutations().createVertex(vertex, properties);
    }
    for (EdgeValue edge : edges) {
      execution.checkpointAt(row++);
      if (reason != Reason.CREATE) {
        writes.holdPair(edge.start(), edge.type(), edge.end());
      }
      execution.mutations().createEdge(edge);
    }
  }

  private boolean matchSawEveryKey() {
    int label = vertices.keySet().iterator().next().label();
    return execution.graph().visibility().showsAllVertices(label, Filter.KEY);
  }

  private void checkKeysAreFree() {
    VertexColumn keyed = new VertexColumn(vertices.size());
    for (VertexId vertex : vertices.keySet()) {
      if (isKeyed(vertex)) {
        keyed.add(vertex);
      }
    }
    if (keyed.size() == 0) {
      return;
    }
    int taken = existing(keyed).nextSetBit(0);
    if (taken >= 0) {
      throw alreadyExists(keyed.get(taken));
    }
  }

  /** The positions of those that exist, be they hidden from the user. */
  private BitSet existing(VertexColumn ids) {
    BitSet found = new BitSet(0);
    try (Read read =
        execution.openUnfiltered(ReadSpec.Fetch.EXISTENCE, ReadInput.of(ids), Guess.ABSENT)) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        for (int group = 0; group < rows.groupCount(); group++) {
          found.set(rows.input(group));
        }
      }
    }
    return found;
  }

  private boolean isKeyed(VertexId vertex) {
    return execution.catalog().key(vertex.label()) != null
        && !execution.entities().isKeyless(vertex);
  }

  private VertexId keyed(int label, @Nullable Object key) {
    VertexId vertex = VertexId.ofValue(label, key);
    if (key instanceof String text && !Strings.isWellFormed(text)) {
      throw new KeystoneException(ErrorCode.ARGUMENT, "A key cannot hold half of a surrogate pair");
    }
    if (vertex == null) {
      throw new KeyInTheWay(
          requireNonNull(execution.catalog().key(label)),
          ErrorCode.CONSTRAINT_VIOLATED,
          GqlStatus.INVALID_DATA,
          aboutKey(
              label,
              "A `%s` node must have the property `%s`, its key, and it must be an integer or a string"));
    }
    return vertex;
  }

  private KeystoneException alreadyExists(VertexId vertex) {
    String key = vertex.text() == null ? Long.toString(vertex.key()) : "'" + vertex.text() + "'";
    return new KeystoneException(
        ErrorCode.CONSTRAINT_VIOLATED,
        GqlStatus.NOT_UNIQUE,
        aboutKey(vertex.label(), "A node already exists with label `%s` and property `%s` = ")
            + key);
  }

  private String aboutKey(int label, String template) {
    Catalog catalog = execution.catalog();
    return template.formatted(
        catalog.labels().name(label), catalog.properties().name(catalog.keyProperty(label)));
  }
}
