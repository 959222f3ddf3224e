package keystone.directory.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keystone.wire.directory.BucketReport;
import keystone.wire.directory.BucketReport.Revision;
import keystone.wire.directory.NewObject;

/**
 * One process's newest objects, of which its heartbeats have only what the leader lacks (B12). Call
 * it on the node's loop only.
 */
public final class NewestReport {
  private record Part(List<NewObject> objects, long revision) {}

  /** The fields of a {@link BucketReport}. */
  public record Unheard(List<NewObject> objects, Revision revision) {}

  private final Map<Integer, Part> byEndpoint = new TreeMap<>();
  private long revision = 1;

  public void set(int endpoint, List<NewObject> objects) {
    Part last = byEndpoint.get(endpoint);
    if (!objects.equals(last == null ? List.of() : last.objects)) {
      byEndpoint.put(endpoint, new Part(objects, ++revision));
    }
  }

  /** What has changed since the revision that the leader holds. */
  public Unheard toSend(long heardRevision) {
    List<NewObject> objects = new ArrayList<>();
    List<Integer> endpoints = new ArrayList<>();
    byEndpoint.forEach((endpoint, part) -> {
      if (part.revision > heardRevision) {
        endpoints.add(endpoint);
        objects.addAll(part.objects);
      }
    });
    return new Unheard(objects, new Revision(revision, heardRevision, endpoints));
  }
}
