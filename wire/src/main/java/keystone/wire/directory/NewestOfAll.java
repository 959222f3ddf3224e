package keystone.wire.directory;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * The newest of all nodes' {@link NewObject}s, which every node looks for in the bucket (B2).
 *
 * @param complete whether every live node has reported its own
 */
public record NewestOfAll(List<String> names, boolean complete) {
  public static final NewestOfAll UNKNOWN = new NewestOfAll(List.of(), false);

  public static NewestOfAll read(ByteReader in) {
    return new NewestOfAll(in.readList(ByteReader::readString), in.readBoolean());
  }

  public void write(ByteWriter out) {
    out.writeList(names, (name, to) -> to.writeString(name));
    out.writeBoolean(complete);
  }
}
