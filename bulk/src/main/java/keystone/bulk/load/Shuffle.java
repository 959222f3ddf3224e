package keystone.bulk.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.Stream;
import keystone.bulk.Workers;
import keystone.bulk.crew.Crew;
import keystone.bulk.spill.Spill;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * Brings each bucket of a spill to the member that owns it, in parcels through the blob store. A
 * parcel is a run of (bucket, record count, records), and a thread holds one at a time.
 */
final class Shuffle {
  private static final int MAX_PARCEL_BYTES = 4 << 20;

  /** One request at a time would leave a worker waiting for the store. */
  private static final int THREADS_PER_WORKER = 3;

  private record Parcel(int sender, int number) {}

  private final Crew crew;
  private final Workers threads;
  private final Object[] writerLocks;
  private final Buckets buckets;
  private final Spill spill;
  private final String contents;
  private final int round;
  private final int parcelBytes;
  private final AtomicIntegerArray sent;

  private Shuffle(Crew crew, Workers workers, Buckets buckets, Spill spill, String contents) {
    this.crew = crew;
    this.threads = workers.times(THREADS_PER_WORKER);
    this.writerLocks = Stream.generate(Object::new).limit(workers.count()).toArray();
    this.buckets = buckets;
    this.spill = spill;
    this.contents = contents;
    this.round = crew.rounds();
    this.parcelBytes = Math.min(MAX_PARCEL_BYTES, buckets.sliceBytes());
    this.sent = new AtomicIntegerArray(crew.size());
  }

  /**
   * Ends the writing of a spill. Afterwards it has all members' records of this member's buckets.
   *
   * @param contents one word
   */
  static void complete(Crew crew, Workers workers, Buckets buckets, Spill spill, String contents) {
    workers.onEach(spill::seal);
    if (crew.size() > 1) {
      long affordable = crew.numbers(buckets.affordableWorkers()).min().orElseThrow();
      new Shuffle(crew, workers.atMost(affordable), buckets, spill, contents).run();
      workers.onEach(spill::seal);
    }
  }

  private void run() {
    int lanes = Math.ceilDiv(threads.count(), crew.size() - 1);
    threads.forEach(
        "Sending " + contents,
        lanes * crew.size(),
        (_, lane) -> sendEvery(lane, lanes * crew.size()));
    List<ByteReader> counts =
        crew.exchange(out -> {
          for (int member = 0; member < crew.size(); member++) {
            out.writeInt(sent.get(member));
          }
        });
    List<Parcel> due = new ArrayList<>();
    for (int sender = 0; sender < crew.size(); sender++) {
      counts.get(sender).skip(crew.index() * Integer.BYTES);
      for (int number = counts.get(sender).readInt() - 1; number >= 0; number--) {
        due.add(new Parcel(sender, number));
      }
    }
    threads.forEach(
        "Receiving " + contents,
        due.size(),
        (thread, piece) -> receive(thread % writerLocks.length, due.get(piece)));
  }

  /** The stride is a multiple of the crew's size, so these buckets have one owner. */
  private void sendEvery(int first, int stride) throws IOException {
    int owner = buckets.ownerOf(first);
    ByteWriter parcel = new ByteWriter();
    for (int bucket = first; owner != crew.index() && bucket < buckets.count(); bucket += stride) {
      long uncounted = spill.recordCount(bucket);
      for (Spill.Slice slice : spill.slices(bucket, parcelBytes)) {
        parcel.writeVarInt(bucket);
        parcel.writeVarLong(uncounted);
        parcel.writeBytes(slice.read());
        uncounted = 0;
        if (parcel.size() >= parcelBytes) {
          send(owner, parcel);
        }
      }
    }
    if (parcel.size() > 0) {
      send(owner, parcel);
    }
  }

  private void send(int owner, ByteWriter parcel) {
    crew.checkAlive();
    crew.send(subject(owner, sent.getAndIncrement(owner)), parcel.toArray());
    parcel.truncate(0);
  }

  private void receive(int worker, Parcel parcel) throws IOException {
    byte[] bytes = crew.receive(parcel.sender, subject(crew.index(), parcel.number));
    synchronized (writerLocks[worker]) {
      for (ByteReader in = new ByteReader(bytes); in.remaining() > 0; ) {
        ByteWriter out = spill.add(worker, in.readVarInt(), in.readVarLong());
        int length = in.readVarInt();
        out.writeRaw(bytes, in.skip(length), length);
      }
    }
  }

  private String subject(int receiver, int number) {
    return contents + "-" + round + "-" + receiver + "-" + number;
  }
}
