package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Address;

/**
 * What a storage node says about itself.
 *
 * @param name identifies the node across restarts
 * @param zone its failure domain, or empty
 * @param coreAddress takes prepares, outcomes, replication and short reads
 * @param readAddress takes long reads, and all reads while the core loop is busy
 */
public record NodeProfile(String name, String zone, Address coreAddress, Address readAddress) {
  public static NodeProfile read(ByteReader in) {
    return new NodeProfile(in.readString(), in.readString(), Address.read(in), Address.read(in));
  }

  public void write(ByteWriter out) {
    out.writeString(name);
    out.writeString(zone);
    coreAddress.write(out);
    readAddress.write(out);
  }
}
