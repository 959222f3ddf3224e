package keystone.wire.directory;

import keystone.model.catalog.Catalog;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.Retention;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A change of an edge type's time property, or of its expiry. */
public sealed interface TimeCommand extends SessionCommand.OfCatalogPart {
  /** Sets an edge type's time property, or with {@link Catalog#UNKNOWN} clears it. */
  record SetTimeProperty(int type, int property, long recentWindow) implements TimeCommand {
    public SetTimeProperty(int type, int property) {
      this(type, property, 0);
    }

    @Override
    public void write(ByteWriter out) {
      out.writeByte(6);
      out.writeVarInt(type);
      out.writeVarInt(property);
      out.writeVarLong(recentWindow);
    }
  }

  /** Sets or ends a type's retention. What has expired stays so. */
  record SetRetention(int type, int property, @Nullable Retention retention)
      implements TimeCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(64);
      out.writeVarInt(type);
      out.writeVarInt(property);
      out.writeOptional(retention, Retention::write);
    }
  }

  /** Says whether a type with no running retention refuses late edges. From the third level. */
  record SetLateEdges(int type, int property, boolean refused) implements TimeCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(66);
      out.writeVarInt(type);
      out.writeVarInt(property);
      out.writeBoolean(refused);
    }
  }

  /** Raises a type's cutoffs to at least these. */
  record Expire(Expiry expiry) implements TimeCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(65);
      expiry.write(out);
    }
  }
}
