package keystone.bulk.load;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.bulk.BulkException;
import keystone.bulk.ImportTarget;
import keystone.bulk.crew.Crew;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.change.Change;
import keystone.model.change.ChangeCodec;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.runtime.ActiveLevel;
import keystone.store.manifest.SegmentRef;
import keystone.store.manifest.Span;
import keystone.store.page.BlobSink;
import keystone.store.segment.SegmentLimits;
import keystone.store.segment.SegmentWriter;
import org.jspecify.annotations.Nullable;

/**
 * One process's segments of an import, from upload until they are attached or discarded. A worker
 * goes on to its next segment while the last one travels, up to a bound on the requests in flight.
 */
public final class Uploads {
  private static final long BYTES_PER_REQUEST = 8 << 20;
  private static final int MAX_REQUESTS = 64;

  private final BlobStore blobs;
  private final ImportTarget target;
  private final Crew crew;
  private final int maxRequests;
  private final Semaphore requests;
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final AtomicLong storedBytes = new AtomicLong();
  private final List<String> names = new ArrayList<>();
  private final List<Change> attachments = new ArrayList<>();
  private int nextNumber;

  public Uploads(BlobStore blobs, ImportTarget target, Crew crew, long memoryBytes) {
    this.crew = crew;
    this.blobs = blobs;
    this.target = target;
    this.maxRequests = Math.clamp(memoryBytes / BYTES_PER_REQUEST, 2, MAX_REQUESTS);
    this.requests = new Semaphore(maxRequests);
  }

  /**
   * Writes and uploads one segment, of the partition of the given vertex. Any worker may call.
   *
   * @param run counts from 1. A partition's segments of one run share no range of hashes, and lie
   *     above those of the runs before
   */
  public void write(
      VertexId anyVertex,
      Catalog catalog,
      SegmentRef.Age age,
      int run,
      Consumer<SegmentWriter> contents) {
    throwIfFailed();
    crew.checkAlive();
    BlobSink sink = new BlobSink(blobs, newName(anyVertex), Priority.BACKGROUND, this::track);
    try {
      SegmentWriter writer =
          new SegmentWriter(
              sink, catalog, SegmentLimits.DEFAULT.at(ActiveLevel.OF_THIS_PROCESS), age);
      contents.accept(writer);
      SegmentRef segment = writer.finish().with(new Span(run, writer.hashes(), null));
      storedBytes.addAndGet(segment.sizeBytes());
      synchronized (this) {
        attachments.add(segment.attachment(anyVertex));
      }
    } catch (RuntimeException e) {
      sink.abort();
      throw e;
    }
  }

  /** The whole crew's segments, once they are durable. There is no other way to attach any. */
  public interface Stored {
    /**
     * Attaches them in one transaction. Every member calls.
     *
     * @param first run by the leader, just before the commit
     */
    void attach(Runnable first);
  }

  /** Returns once the whole crew's segments are durable. Every member calls. */
  public synchronized Stored complete() {
    drain();
    throwIfFailed();
    target.requireStored(blobs, attachments);
    crew.exchange(new byte[0]);
    List<Change> confirmed = List.copyOf(attachments);
    return first -> attach(confirmed, first);
  }

  private void attach(List<Change> confirmed, Runnable first) {
    ByteWriter own = new ByteWriter();
    own.writeLevel(ActiveLevel.OF_THIS_PROCESS.number());
    ChangeCodec.writeAll(own, confirmed);
    crew.conclude(
        own.toArray(),
        contributions -> {
          List<Change> all = new ArrayList<>();
          for (byte[] part : contributions) {
            ByteReader in = new ByteReader(part);
            in.readLevel("another part of the import");
            all.addAll(ChangeCodec.readAll(in));
          }
          all.sort(
              Comparator.comparingLong(
                  change -> SegmentRef.of((Change.AttachSegment) change).span().run()));
          first.run();
          target.attach(all, crew.sessions());
        });
  }

  /**
   * Deletes what was uploaded and starts afresh, if it is certain that no partition will ever refer
   * to it.
   */
  public synchronized void discardUnlessAttached() {
    if (!crew.mayHaveCommitted()) {
      drain();
      failure.set(null);
      // If the store is down, waiting out every request would take hours. The nodes sweep later.
      names.stream().takeWhile(_ -> failure.get() == null).forEach(n -> track(blobs.delete(n)));
      drain();
      failure.set(null);
      names.clear();
      attachments.clear();
      storedBytes.set(0);
    }
  }

  public long storedBytes() {
    return storedBytes.get();
  }

  private synchronized String newName(VertexId anyVertex) {
    int partition = anyVertex.partition(target.partitionCount());
    names.add(target.objectPrefix(partition) + nextNumber++);
    return names.getLast();
  }

  private void track(CompletableFuture<?> request) {
    requests.acquireUninterruptibly();
    request.whenComplete((_, thrown) -> {
      if (thrown != null) {
        failure.compareAndSet(null, thrown);
      }
      requests.release();
    });
  }

  private void drain() {
    requests.acquireUninterruptibly(maxRequests);
    requests.release(maxRequests);
  }

  private void throwIfFailed() {
    Throwable thrown = failure.get();
    if (thrown != null) {
      throw new BulkException("cannot upload: " + BlobException.of(thrown).getMessage(), thrown);
    }
  }
}
