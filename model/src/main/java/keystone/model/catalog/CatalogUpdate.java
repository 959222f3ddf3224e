package keystone.model.catalog;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import org.jspecify.annotations.Nullable;

/**
 * What takes any catalog from some version on to a later one. Its first byte is its kind, or 0 if
 * there is no update.
 */
public sealed interface CatalogUpdate {
  /** The later catalog, which shares with the known one all that has not changed. */
  Catalog applyTo(Catalog known);

  /** Kind 1. */
  record Whole(Catalog catalog) implements CatalogUpdate {
    @Override
    public Catalog applyTo(Catalog known) {
      return catalog.sharing(known);
    }
  }

  /** Kind 2. The names, users, teams and roles have not changed. */
  record WithoutNames(Catalog catalog) implements CatalogUpdate {
    @Override
    public Catalog applyTo(Catalog known) {
      return catalog.withNamesOf(known).sharing(known);
    }
  }

  /** Kind 3, from format level 4. It has every catalog on the way, since any may be known. */
  record Steps(List<CatalogDifference> steps) implements CatalogUpdate {
    @Override
    public Catalog applyTo(Catalog known) {
      Catalog catalog = known;
      for (CatalogDifference step : steps) {
        if (step.version() > catalog.version()) {
          catalog = step.applyTo(catalog);
        }
      }
      return catalog;
    }
  }

  static @Nullable CatalogUpdate read(ByteReader in) {
    int kind = in.readByte();
    return switch (kind) {
      case 0 -> null;
      case 1 -> new Whole(Catalog.read(in));
      case 2 -> new WithoutNames(Catalog.read(in));
      case 3 -> new Steps(in.readList(CatalogDifference::read));
      default -> throw new FormatException("an update of the catalog has the unknown kind " + kind);
    };
  }

  static void write(@Nullable CatalogUpdate update, ByteWriter out) {
    switch (update) {
      case null -> out.writeByte(0);
      case Whole(Catalog catalog) -> {
        out.writeByte(1);
        catalog.write(out);
      }
      case WithoutNames(Catalog catalog) -> {
        out.writeByte(2);
        catalog.write(out);
      }
      case Steps(List<CatalogDifference> steps) -> {
        out.writeByte(3);
        out.writeList(steps, CatalogDifference::write);
      }
    }
  }
}
