package keystone.directory.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import keystone.runtime.Loop;
import keystone.wire.directory.BucketNews;
import keystone.wire.directory.UploadBarrier;

/**
 * What the leader has last told one node of each endpoint, and when (B12). Call it on the node's
 * loop only.
 */
public final class EndpointNews {
  private record Heard(BucketNews news, long atNanos) {}

  private final Loop loop;
  private final Map<Integer, Heard> byEndpoint = new HashMap<>();
  private Heard ofAll;
  private BucketNews lastAnswer = BucketNews.NONE;
  private int turn;

  EndpointNews(Loop loop) {
    this.loop = loop;
    ofAll = new Heard(BucketNews.NONE, loop.nowNanos());
  }

  /** Takes what an update has. */
  void answered(BucketNews news) {
    if (!news.isEmpty()) {
      lastAnswer = news;
      heard(news);
    }
  }

  void heard(BucketNews news) {
    Heard heard = new Heard(news, loop.nowNanos());
    if (news.endpoints() == null) {
      byEndpoint.clear();
      ofAll = heard;
    } else {
      news.endpoints().forEach(endpoint -> byEndpoint.put(endpoint, heard));
    }
  }

  /** It may tell of other endpoints too. */
  public BucketNews of(int endpoint) {
    return byEndpoint.getOrDefault(endpoint, ofAll).news;
  }

  public long ageNanos(int endpoint) {
    return loop.nowNanos() - byEndpoint.getOrDefault(endpoint, ofAll).atNanos;
  }

  public Optional<UploadBarrier> latestBarrier(int endpoint) {
    return of(endpoint).barriers().stream().filter(at -> at.endpoint() == endpoint).findAny();
  }

  /** Where some node has found something other than the cluster's bucket (B2). */
  public List<Integer> faultyEndpoints() {
    return lastAnswer.faultyEndpoints();
  }

  /** For {@link NewestReport#toSend}. */
  public long heardRevision() {
    return lastAnswer.heardRevision();
  }

  /** For one heartbeat: the next in turn, and any whose news has passed an age. */
  public List<Integer> toAsk(int endpointCount, long maxAgeNanos) {
    turn = (turn + 1) % endpointCount;
    List<Integer> asked = new ArrayList<>();
    for (int endpoint = 0; endpoint < endpointCount; endpoint++) {
      if (endpoint == turn || of(endpoint).isEmpty() || ageNanos(endpoint) > maxAgeNanos) {
        asked.add(endpoint);
      }
    }
    return asked;
  }
}
