package keystone.model.catalog;

import java.util.ArrayList;
import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A type's {@link Expiry}, which only ever rises, with a sample of its past. A merge needs the one
 * that held at its partition's last flush, however long ago that was (E3).
 *
 * @param steps oldest first. The older they are, the fewer are kept: two for each doubling of age
 */
public record Cutoffs(List<Step> steps) {
  public static final Cutoffs NONE = new Cutoffs(List.of());

  /** The expiry that took effect at a version. Steps are numbered from 1. */
  public record Step(long number, long version, Expiry expiry) {}

  /** The latest, or null if nothing has expired. */
  public @Nullable Expiry current() {
    return steps.isEmpty() ? null : steps.getLast().expiry;
  }

  /** One that holds for every reader at or after the version, if any is remembered. */
  public @Nullable Expiry asOf(long version) {
    for (Step step : steps.reversed()) {
      if (step.version <= version) {
        return step.expiry;
      }
    }
    return null;
  }

  public Cutoffs raisedTo(Expiry expiry, long version) {
    Expiry current = current();
    Expiry raised = current == null ? expiry : current.orLater(expiry);
    if (raised.equals(current)) {
      return this;
    }
    long number = steps.isEmpty() ? 1 : steps.getLast().number + 1;
    List<Step> kept = new ArrayList<>(steps);
    kept.removeIf(step -> number - step.number >= 4 * Long.lowestOneBit(step.number));
    kept.add(new Step(number, version, raised));
    return new Cutoffs(List.copyOf(kept));
  }

  /** For a restored cluster, whose versions begin again. */
  public Cutoffs restartedAt(long version) {
    Expiry current = current();
    return current == null ? NONE : NONE.raisedTo(current, version);
  }

  static Cutoffs read(ByteReader in, int format) {
    return new Cutoffs(
        List.copyOf(
            in.readList(from ->
                new Step(from.readVarLong(), from.readVarLong(), Expiry.read(from, format)))));
  }

  void write(ByteWriter out) {
    out.writeList(
        steps,
        (step, to) -> {
          to.writeVarLong(step.number);
          to.writeVarLong(step.version);
          step.expiry.write(to);
        });
  }
}
