package keystone.proxy.transaction;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import keystone.cypher.ast.SchemaCommand;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Unique;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.query.graph.Read;
import keystone.wire.directory.SessionCommand;
import org.jspecify.annotations.Nullable;

/**
 * Cypher's schema commands. A key decides where a label's vertices live, so it changes only while
 * the label is empty: close it to writes, look at a later version, publish, reopen.
 */
final class SchemaChanges {
  private final Administration administration;
  private final UniqueChanges uniques;

  SchemaChanges(Administration administration, UniqueChanges uniques) {
    this.administration = administration;
    this.uniques = uniques;
  }

  /** Returns false if IF EXISTS or IF NOT EXISTS left nothing to do. */
  boolean apply(SchemaCommand command) {
    return switch (command) {
      case SchemaCommand.CreateConstraint create -> create(create);
      case SchemaCommand.DropConstraint drop -> drop(drop);
      case SchemaCommand.CreateIndex create -> new IndexChanges(administration).create(create);
      case SchemaCommand.DropIndex drop -> new IndexChanges(administration).drop(drop);
    };
  }

  /** An empty label's first constraint on one property is its key. Any other has entries. */
  private boolean create(SchemaCommand.CreateConstraint create) {
    Catalog catalog =
        administration.createTokens(List.of(create.label()), List.of(), create.properties());
    int label = catalog.labels().token(create.label());
    List<Integer> properties =
        create.properties().stream().map(catalog.properties()::token).toList();
    String name =
        Objects.requireNonNullElse(
            create.name(), create.label() + "_" + String.join("_", create.properties()));
    if (!existsAlready(create, name, properties, catalog)
        && properties.size() == 1
        && declareKey(
            new Catalog.Key(name, label, properties.getFirst(), create.required()), catalog)) {
      return true;
    }
    Catalog latest = administration.catalog();
    if (existsAlready(create, name, properties, latest)) {
      latest.declaredUniques().stream()
          .filter(
              unique -> unique.name().equals(create.name()) || isLike(unique, label, properties))
          .forEach(unique -> uniques.join(unique.id()));
      return false;
    }
    if (create.required()) {
      throw KeystoneException.unsupported(
          "IS KEY on several properties, beside a label's key, or on a label that has vertices (IS UNIQUE works),");
    }
    try {
      uniques.create(new SessionCommand.DeclareUnique(name, label, properties));
      return true;
    } catch (KeystoneException e) {
      if (e.code() == ErrorCode.SCHEMA_RULE_EXISTS) {
        // A rival's constraint was in the way, and may have failed or been dropped since.
        Catalog now = administration.catalog();
        if (existsAlready(create, name, properties, now) || isFree(name, now)) {
          return create(create);
        }
      }
      throw e;
    }
  }

  private static boolean isFree(String name, Catalog catalog) {
    return named(catalog, name) == null
        && catalog.unique(name) == null
        && catalog.indexes().stream().noneMatch(index -> index.name().equals(name));
  }

  /** Returns false if the label has a key, or vertices. One that has is not closed to find out. */
  private boolean declareKey(Catalog.Key key, Catalog catalog) {
    List<LabelMarks.Mark> marks = marksOf(key, catalog);
    try {
      return canTake(key, marks, catalog) && declareBehindFence(key, marks);
    } catch (KeystoneException e) {
      if (e.code() == ErrorCode.UNAVAILABLE) {
        // The directory refuses a fence that lacks a carrier of the label. Marks are only added.
        Catalog latest = administration.catalog();
        if (marksOf(key, latest).size() > marks.size()) {
          return declareKey(key, latest);
        }
      }
      throw e;
    }
  }

  private static List<LabelMarks.Mark> marksOf(Catalog.Key key, Catalog catalog) {
    return LabelMarks.giving(
        catalog.labels().name(key.label()), catalog.labels(), catalog.properties());
  }

  private boolean declareBehindFence(Catalog.Key key, List<LabelMarks.Mark> marks) {
    int[] closed =
        IntStream.concat(
                IntStream.of(key.label()), marks.stream().mapToInt(LabelMarks.Mark::carrier))
            .toArray();
    Catalog.Fence fence = administration.closeNames(closed, new int[0]);
    try {
      boolean free = canTake(key, marks, administration.catalog());
      if (free) {
        administration.declareKey(fence, key);
      }
      return free;
    } finally {
      administration.reopen(fence);
    }
  }

  private boolean canTake(Catalog.Key key, List<LabelMarks.Mark> marks, Catalog catalog) {
    return catalog.key(key.label()) == null
        && isEmpty(key.label())
        && marks.stream().allMatch(this::isUnused);
  }

  private boolean drop(SchemaCommand.DropConstraint drop) {
    Catalog catalog = administration.catalog();
    Catalog.Key key = named(catalog, drop.name());
    if (key == null) {
      Unique unique = catalog.unique(drop.name());
      return (unique != null && uniques.drop(unique.id())) || absent(drop);
    }
    Catalog.Fence fence = administration.closeNames(new int[] {key.label()}, new int[0]);
    try {
      if (!key.equals(named(administration.catalog(), drop.name()))) {
        return absent(drop);
      }
      if (!isEmpty(key.label())) {
        throw new KeystoneException(
            ErrorCode.CONSTRAINT_DROP_FAILED,
            "The constraint " + drop.name() + " is the key of a label that still has vertices");
      }
      administration.change(new SessionCommand.DropKey(fence.session(), key.label()));
      return true;
    } finally {
      administration.reopen(fence);
    }
  }

  private boolean isEmpty(int label) {
    return findsNothing(label, List.of());
  }

  private boolean isUnused(LabelMarks.Mark mark) {
    return findsNothing(
        mark.carrier(), List.of(new Filter(mark.property(), Comparison.EQUAL, true)));
  }

  private boolean findsNothing(int label, List<Filter> filters) {
    Projection keys = new Projection(true, false, new int[0], false, false);
    ReadSpec scan = new ReadSpec.Scan(label, filters, new Limit(1, Limit.ANY_ORDER, false), keys);
    return administration.read(reader -> {
      try (Read read = reader.open(scan, ReadInput.NONE)) {
        return read.next() == null;
      }
    });
  }

  private static boolean existsAlready(
      SchemaCommand.CreateConstraint create,
      String name,
      List<Integer> properties,
      Catalog catalog) {
    int label = catalog.labels().token(create.label());
    boolean same =
        properties.equals(List.of(catalog.keyProperty(label)))
            || catalog.declaredUniques().stream()
                .anyMatch(unique -> isLike(unique, label, properties));
    // Two generated names may be alike, as for a_b and (a, b), and that must not pass for existing.
    boolean namesake =
        create.name() != null && (named(catalog, name) != null || catalog.unique(name) != null);
    if ((same || namesake) && !create.ifNotExists()) {
      throw new KeystoneException(
          ErrorCode.SCHEMA_RULE_EXISTS,
          "The constraint " + name + ", or one like it, already exists");
    }
    return same || namesake;
  }

  private static boolean isLike(Unique unique, int label, List<Integer> properties) {
    return unique.label() == label && unique.properties().equals(properties);
  }

  private static boolean absent(SchemaCommand.DropConstraint drop) {
    if (!drop.ifExists()) {
      throw new KeystoneException(
          ErrorCode.CONSTRAINT_DROP_FAILED, "There is no constraint named " + drop.name());
    }
    return false;
  }

  private static Catalog.@Nullable Key named(Catalog catalog, String name) {
    return catalog.keys().stream().filter(key -> key.name().equals(name)).findAny().orElse(null);
  }
}
