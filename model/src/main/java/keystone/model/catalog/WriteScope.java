package keystone.model.catalog;

import static java.util.Collections.disjoint;

import java.util.Set;
import java.util.TreeSet;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * What a commit writes, or whose writes a rise of the fence version concerns (C5).
 *
 * @param blind whether it takes in blind writes, of whatever label
 */
public record WriteScope(Set<Integer> labels, Set<Integer> types, boolean blind) {
  public boolean meets(WriteScope other) {
    return !disjoint(labels, other.labels)
        || !disjoint(types, other.types)
        || (blind && other.blind);
  }

  public static WriteScope read(ByteReader in) {
    return new WriteScope(readTokens(in), readTokens(in), in.readBoolean());
  }

  public void write(ByteWriter out) {
    writeTokens(labels, out);
    writeTokens(types, out);
    out.writeBoolean(blind);
  }

  private static Set<Integer> readTokens(ByteReader in) {
    return Set.copyOf(in.readList(ByteReader::readVarInt));
  }

  private static void writeTokens(Set<Integer> tokens, ByteWriter out) {
    out.writeList(new TreeSet<>(tokens), (token, to) -> to.writeVarInt(token));
  }
}
