package keystone.directory.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.ObjLongConsumer;
import keystone.model.catalog.FenceHistory;
import keystone.runtime.Loop;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.ClusterTime;
import keystone.wire.directory.ImageDelta;
import keystone.wire.directory.Mark;
import keystone.wire.directory.RecentListings;
import keystone.wire.directory.TickReply;
import org.jspecify.annotations.Nullable;

/**
 * What the replies to a proxy's ticks have told it of the cluster, through all of its sessions. Any
 * thread may read it, but for the mark.
 */
final class ClusterNews {
  /** Several keep-alives, and less than the silence after which a session expires. */
  private static final long IN_TOUCH_NANOS = SECONDS.toNanos(1);

  private final Loop loop;
  private volatile ReadVersion latest =
      new ReadVersion(0, 0, ClusterImage.EMPTY, KnownDecisions.NONE);
  private volatile ClusterTime time = ClusterTime.UNKNOWN;
  private volatile FenceHistory fenceHistory = FenceHistory.NONE;
  private volatile long answeredAtNanos;
  private volatile int proxies = 1;
  private Mark mark = Mark.NONE;
  private @Nullable ListingListener outliers;
  private @Nullable ListingListener values;
  private ObjLongConsumer<ReadVersion> watcher = (_, _) -> {};

  ClusterNews(Loop loop) {
    this.loop = loop;
  }

  ReadVersion latest() {
    return latest;
  }

  ClusterTime time() {
    return time;
  }

  FenceHistory fenceHistory() {
    return fenceHistory;
  }

  int proxyCount() {
    return proxies;
  }

  Mark mark() {
    return mark;
  }

  boolean isFresh() {
    return loop.nowNanos() - answeredAtNanos < IN_TOUCH_NANOS;
  }

  void tellOfListings(ListingListener ofOutliers, ListingListener ofValues) {
    outliers = ofOutliers;
    values = ofValues;
  }

  void tellOfVersions(ObjLongConsumer<ReadVersion> listener) {
    watcher = listener;
  }

  /** Takes a live session's reply. */
  void hear(TickReply reply, long sentAtNanos) {
    time = reply.time();
    answeredAtNanos = loop.nowNanos();
    mark = mark.orLater(reply.mark());
    if (reply.version() >= latest.version()) {
      passOn(reply.outliers(), outliers, reply.version());
      passOn(reply.values(), values, reply.version());
      ClusterImage image = latest.image().with(ImageDelta.decode(reply.delta()));
      loop.level().hear(image.level());
      if (!image.knownProxies().equals(latest.image().knownProxies())) {
        proxies = Math.max(1, image.proxyCount());
      }
      if (image.catalog().fenceVersion() != latest.image().catalog().fenceVersion()) {
        fenceHistory = fenceHistory.followedBy(image.catalog().fenceHistory());
      }
      ReadVersion next =
          new ReadVersion(
              reply.version(),
              reply.session(),
              image,
              latest.decisions().with(reply.decisions()),
              reply.slowProxies(),
              reply.mark());
      watcher.accept(next, sentAtNanos);
      latest = next;
    }
  }

  /** Runs before the reply's version is published, so no listener is behind a reader. */
  private void passOn(RecentListings recent, @Nullable ListingListener listener, long version) {
    if (listener == null) {
      return;
    }
    if (recent.afterVersion() > latest.version()) {
      listener.missedSome(version);
    }
    for (RecentListings.Committed committed : recent.committed()) {
      if (committed.version() > latest.version()) {
        listener.committed(committed.version(), committed.listing());
      }
    }
  }
}
