package keystone.verify.check;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import keystone.verify.record.Event;
import keystone.verify.record.Parcel;
import keystone.verify.record.Promise;

/** Checks that a lookup and a scan both find just the parcels that were committed. */
final class ParcelCheck {
  private final BitSet certain = new BitSet();
  private final BitSet possible = new BitSet();
  private final Verdict verdict;

  ParcelCheck(Verdict verdict) {
    this.verdict = verdict;
  }

  /** Returns the parcels that it must find. */
  BitSet sent(Parcel operation) {
    if (operation instanceof Parcel.SendParcel send) {
      possible.set(send.serial(), send.way() != Parcel.Way.TAKEN_BACK);
    }
    return (BitSet) certain.clone();
  }

  void ended(Parcel operation, Event.Reply reply, BitSet floor) {
    if (operation instanceof Parcel.SendParcel send && possible.get(send.serial())) {
      certain.set(send.serial(), reply.outcome() == Event.Outcome.DONE);
      possible.set(send.serial(), reply.outcome() != Event.Outcome.NOT_APPLIED);
    } else if (operation instanceof Parcel.TraceParcels trace) {
      reply
          .results()
          .forEach((step, rows) ->
              IntStream.rangeClosed(trace.from(), trace.to())
                  .forEach(serial -> {
                    int found = Collections.frequency(rows, List.of((long) serial));
                    verdict.require(
                        Promise.CATALOG,
                        found == 0 ? !floor.get(serial) : found == 1 && possible.get(serial),
                        () -> "%s has the parcel %d %d times".formatted(step, serial, found));
                  }));
    }
  }
}
