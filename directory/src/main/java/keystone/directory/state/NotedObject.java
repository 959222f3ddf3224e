package keystone.directory.state;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/** One of the cluster's newest objects, which nodes look for while its partition is down (B2). */
public record NotedObject(int partition, String name) {
  static List<NotedObject> revise(
      List<NotedObject> all, List<NotedObject> withdrawn, List<NotedObject> added) {
    Set<NotedObject> revised = new LinkedHashSet<>(all);
    withdrawn.forEach(revised::remove);
    revised.addAll(added);
    return List.copyOf(revised);
  }

  static NotedObject read(ByteReader in) {
    return new NotedObject(in.readVarInt(), in.readString());
  }

  void write(ByteWriter out) {
    out.writeVarInt(partition);
    out.writeString(name);
  }
}
