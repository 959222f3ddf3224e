package keystone.query.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import keystone.cypher.ast.SchemaCommand;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.model.catalog.Slices;
import keystone.model.catalog.TimeProperty;
import keystone.model.catalog.Unique;

/** A catalog that changes at once, with none of the directory's checks. */
final class MemorySchema {
  private final List<Catalog.Key> keys = new ArrayList<>();
  private final List<TimeProperty> timeProperties = new ArrayList<>();
  private final List<Unique> uniques = new ArrayList<>();
  private final List<Index> indexes = new ArrayList<>();
  private Catalog catalog = Catalog.EMPTY;

  Catalog catalog() {
    return catalog;
  }

  void createTokens(List<String> labels, List<String> types, List<String> properties) {
    catalog =
        Catalog.ofSchema(
            catalog.version() + 1,
            catalog.labels().with(asSent(labels)),
            catalog.types().with(asSent(types)),
            catalog.properties().with(asSent(properties)),
            List.copyOf(keys),
            List.copyOf(timeProperties),
            List.copyOf(indexes),
            List.copyOf(uniques));
  }

  boolean change(SchemaCommand command) {
    if (command instanceof SchemaCommand.CreateIndex index) {
      // No read uses it.
      createTokens(
          index.onEdges() ? List.of() : index.labelsOrTypes(),
          index.onEdges() ? index.labelsOrTypes() : List.of(),
          index.properties());
      int owner =
          (index.onEdges() ? catalog.types() : catalog.labels())
              .token(index.labelsOrTypes().getFirst());
      List<Integer> properties =
          index.properties().stream().map(catalog.properties()::token).toList();
      String name = Objects.requireNonNullElse(index.name(), "index" + indexes.size());
      indexes.add(
          Index.unbuilt(indexes.size() + 1, name, index.type(), index.onEdges(), owner, properties)
              .withProgress(100));
      publish();
      return true;
    }
    if (!(command instanceof SchemaCommand.CreateConstraint key)) {
      throw KeystoneException.unsupported("This command, in memory,");
    }
    boolean onEdges = key.type().onEdges();
    List<String> subject = List.of(key.label());
    createTokens(onEdges ? List.of() : subject, onEdges ? subject : List.of(), key.properties());
    int label = (onEdges ? catalog.types() : catalog.labels()).token(key.label());
    List<Integer> properties = key.properties().stream().map(catalog.properties()::token).toList();
    if (key.mayBeKey() && properties.equals(List.of(catalog.keyProperty(label)))) {
      return false;
    }
    if (catalog.key(label) != null || !key.mayBeKey()) {
      // Nothing is built, so the label must be empty.
      int id = uniques.size();
      uniques.add(
          new Unique(
              id,
              "unique" + id,
              key.type(),
              label,
              properties,
              Unique.FIRST_ENTRY_LABEL + id,
              Unique.State.READY,
              Slices.ALL_DONE,
              Unique.NO_WORKER));
      publish();
      return true;
    }
    String name = Objects.requireNonNullElse(key.name(), key.label() + "_key");
    keys.add(
        new Catalog.Key(
            name,
            label,
            properties.getFirst(),
            key.type().requiresValues()
                ? Catalog.Key.Origin.IS_KEY
                : Catalog.Key.Origin.IS_UNIQUE));
    publish();
    return true;
  }

  void setTimeProperty(String type, String property) {
    createTokens(List.of(), List.of(type), List.of(property));
    timeProperties.add(
        new TimeProperty(catalog.types().token(type), catalog.properties().token(property)));
    publish();
  }

  private void publish() {
    createTokens(List.of(), List.of(), List.of());
  }

  /** The directory gets names as UTF-8. */
  private static List<String> asSent(List<String> names) {
    return names.stream().map(name -> new String(name.getBytes(UTF_8), UTF_8)).toList();
  }
}
