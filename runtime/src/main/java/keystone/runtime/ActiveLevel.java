package keystone.runtime;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import keystone.model.io.Level;
import keystone.model.io.Levels;

/**
 * The format level that one process writes (V2): its build's oldest, until it hears of a later one
 * from its directory. Any thread may call. It can rise at any moment, so a writer asks once for
 * each record or object.
 */
public final class ActiveLevel {
  /** That of the real process, which all of its loops share. */
  public static final ActiveLevel OF_THIS_PROCESS = new ActiveLevel(Levels.OF_THIS_BUILD);

  private final Levels supported;
  private final AtomicInteger number;
  private volatile Consumer<String> stop = _ -> {};

  public ActiveLevel(Levels supported) {
    this.supported = supported;
    number = new AtomicInteger(supported.oldest());
  }

  public Levels supported() {
    return supported;
  }

  public int number() {
    return number.get();
  }

  /** Whether every process of the cluster can take what a level brought. */
  public boolean has(Level gate) {
    return gate.isIn(number());
  }

  /** Sets how the process ends, with a reason, if its build cannot work in its cluster. */
  public void onRefusal(Consumer<String> stop) {
    this.stop = stop;
  }

  /** Takes a level that the directory has logged, now or at some earlier time. */
  public void hear(int logged) {
    if (logged > supported.newest()) {
      refuse(logged);
    } else if (logged > number()) {
      number.accumulateAndGet(logged, Math::max);
    }
  }

  /** Ends the process, since the cluster's present level is outside its range. Returns why. */
  public String refuse(int active) {
    String reason =
        "the cluster is at format level %d, and this build supports %s. %s"
            .formatted(
                active,
                supported,
                active > supported.newest() ? "Run a later release" : Levels.UPGRADE_STEP);
    stop.accept(reason);
    return reason;
  }
}
