package keystone.proxy.transaction;

import java.util.List;
import java.util.stream.IntStream;
import keystone.cypher.ast.SchemaCommand;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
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

  SchemaChanges(Administration administration) {
    this.administration = administration;
  }

  /** Returns false if IF EXISTS or IF NOT EXISTS left nothing to do. */
  boolean apply(SchemaCommand command) {
    return switch (command) {
      case SchemaCommand.CreateKey create -> createKey(create);
      case SchemaCommand.DropKey drop -> dropKey(drop);
      case SchemaCommand.CreateIndex create -> new IndexChanges(administration).create(create);
      case SchemaCommand.DropIndex drop -> new IndexChanges(administration).drop(drop);
    };
  }

  private boolean createKey(SchemaCommand.CreateKey create) {
    Catalog catalog =
        administration.createTokens(List.of(create.label()), List.of(), List.of(create.property()));
    Catalog.Key key =
        new Catalog.Key(
            create.name() == null ? create.label() + "_" + create.property() : create.name(),
            catalog.labels().token(create.label()),
            catalog.properties().token(create.property()));
    if (existsAlready(create, key, catalog)) {
      return false;
    }
    List<LabelMarks.Mark> marks =
        LabelMarks.giving(create.label(), catalog.labels(), catalog.properties());
    int[] closed =
        IntStream.concat(
                IntStream.of(key.label()), marks.stream().mapToInt(LabelMarks.Mark::carrier))
            .toArray();
    Catalog.Fence fence = administration.closeNames(closed, new int[0]);
    try {
      if (existsAlready(create, key, administration.catalog())) {
        return false;
      }
      if (!isEmpty(key.label()) || !marks.stream().allMatch(this::isUnused)) {
        throw new KeystoneException(
            ErrorCode.CONSTRAINT_CREATION_FAILED,
            "The label "
                + create.label()
                + " already has vertices. A key decides where they are stored, so it must be"
                + " declared before the first is created");
      }
      administration.declareKey(fence, key);
      return true;
    } finally {
      administration.reopen(fence);
    }
  }

  private boolean dropKey(SchemaCommand.DropKey drop) {
    Catalog.Key key = named(administration.catalog(), drop.name());
    if (key == null) {
      return absent(drop);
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
      SchemaCommand.CreateKey create, Catalog.Key key, Catalog catalog) {
    Catalog.Key ofLabel = catalog.key(key.label());
    Catalog.Key same =
        ofLabel != null && ofLabel.property() == key.property()
            ? ofLabel
            : named(catalog, key.name());
    if (same != null && !create.ifNotExists()) {
      throw new KeystoneException(
          ErrorCode.SCHEMA_RULE_EXISTS, "The constraint " + same.name() + " already exists");
    }
    if (same == null && ofLabel != null) {
      throw KeystoneException.unsupported(
          "A second unique property of the label " + create.label() + ", beside its key,");
    }
    return same != null;
  }

  private static boolean absent(SchemaCommand.DropKey drop) {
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
