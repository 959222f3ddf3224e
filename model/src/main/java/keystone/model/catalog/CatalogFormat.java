package keystone.model.catalog;

import java.util.List;
import keystone.model.access.AccessPolicy;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;

/**
 * A catalog's bytes: its fields in order. Format 1 starts with the version, which is never
 * negative. Later ones start with their number, negated. Since format 3 the indexes' names follow
 * the version. Format 5 adds the first located edge, and format 6 former keys and keys that yield
 * to writes. Each is written only once there is any, which takes format level 3.
 */
final class CatalogFormat {
  private static final int FORMAT = 6;

  private CatalogFormat() {}

  static Catalog read(ByteReader in) {
    long first = in.readVarLong();
    long format = first < 0 ? -first : 1;
    if (first < -FORMAT) {
      throw new FormatException("a catalog is in the unknown format " + format);
    }
    long version = format == 1 ? first : in.readVarLong();
    Tokens indexNames = format < 3 ? Tokens.EMPTY : Tokens.read(in);
    return new Catalog(
        version,
        in.readVarLong(),
        Tokens.read(in),
        Tokens.read(in),
        Tokens.read(in),
        in.readList(format < 3 ? CatalogFormat::readKeyWithoutOrigin : CatalogFormat::readKey),
        in.readList(TimeProperty::read),
        in.readList(CatalogFormat::readFence),
        in.readList(from -> Index.read(from, indexNames)),
        format == 1 ? List.of() : in.readList(Unique::read),
        in.readList(format < 4 ? User::readWithOneRole : User::read),
        in.readList(Team::read),
        format < 3 ? 0 : in.readLong(),
        format < 5 ? 0 : in.readVarLong(),
        format < 3 ? List.of() : in.readList(CatalogLock::read),
        format < 3 ? FenceHistory.NONE : FenceHistory.read(in),
        format < 4 ? Feed.OFF : Feed.read(in),
        format < 4 ? AccessPolicy.INITIAL : AccessPolicy.read(in),
        format < 6 ? List.of() : in.readList(FormerKey::read));
  }

  static void write(Catalog catalog, ByteWriter out) {
    boolean releases =
        !catalog.formerKeys().isEmpty()
            || catalog.keys().stream().anyMatch(Catalog.Key::yieldsToWrites);
    int format = releases ? FORMAT : catalog.firstLocatedEdge() != 0 ? 5 : 4;
    out.writeVarLong(-format);
    out.writeVarLong(catalog.version());
    Tokens indexNames = new Tokens(catalog.indexes().stream().map(Index::name).distinct().toList());
    indexNames.write(out);
    out.writeVarLong(catalog.fenceVersion());
    catalog.labels().write(out);
    catalog.types().write(out);
    catalog.properties().write(out);
    out.writeList(catalog.keys(), CatalogFormat::writeKey);
    out.writeList(catalog.timeProperties(), TimeProperty::write);
    out.writeList(catalog.fences(), CatalogFormat::writeFence);
    out.writeList(catalog.indexes(), (index, to) -> index.write(to, indexNames));
    out.writeList(catalog.uniques(), Unique::write);
    out.writeList(catalog.users(), User::write);
    out.writeList(catalog.teams(), Team::write);
    out.writeLong(catalog.idSecret());
    if (format >= 5) {
      out.writeVarLong(catalog.firstLocatedEdge());
    }
    out.writeList(catalog.locks(), CatalogLock::write);
    catalog.fenceHistory().write(out);
    catalog.feed().write(out);
    catalog.access().write(out);
    if (format == FORMAT) {
      out.writeList(catalog.formerKeys(), FormerKey::write);
    }
  }

  private static Catalog.Key readKeyWithoutOrigin(ByteReader in) {
    return new Catalog.Key(in.readString(), in.readVarInt(), in.readVarInt());
  }

  static Catalog.Key readKey(ByteReader in) {
    return new Catalog.Key(
        in.readString(), in.readVarInt(), in.readVarInt(), Catalog.Key.Origin.read(in));
  }

  static void writeKey(Catalog.Key key, ByteWriter out) {
    out.writeString(key.name());
    out.writeVarInt(key.label());
    out.writeVarInt(key.property());
    key.origin().write(out);
  }

  static Catalog.Fence readFence(ByteReader in) {
    return new Catalog.Fence(in.readVarLong(), in.readIntArray(), in.readIntArray());
  }

  static void writeFence(Catalog.Fence fence, ByteWriter out) {
    out.writeVarLong(fence.session());
    out.writeIntArray(fence.labels());
    out.writeIntArray(fence.types());
  }
}
