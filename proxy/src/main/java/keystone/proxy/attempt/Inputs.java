package keystone.proxy.attempt;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import java.util.random.RandomGeneratorFactory;
import keystone.proxy.waiting.Lifeline;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction takes from outside the graph: its start time, random numbers and new ids. A
 * replay gets the same again, so that only a change in the data can change its rows. Ids can be
 * given again because the attempt that had them is certain never to commit.
 */
public final class Inputs {
  private static final RandomGeneratorFactory<RandomGenerator> GENERATORS =
      RandomGeneratorFactory.of("L64X128MixRandom");

  private final GraphServices services;
  private final long startMillis;
  private final LongArrayList ids = new LongArrayList();
  private int usedIds;
  private Draws draws = new Draws();
  private @Nullable RandomGenerator random;

  /** One statement's random numbers, which do not depend on what else a replay runs. */
  public static final class Draws {
    private byte @Nullable [] seed;
  }

  public Inputs(GraphServices services) {
    this.services = services;
    this.startMillis = services.loop().epochMillis();
  }

  void rewind() {
    usedIds = 0;
    random = null;
  }

  /** Those of the statement that is running. */
  public Draws draws() {
    return draws;
  }

  /** Returns the draws of the statement that has ended. The next has its own. */
  public Draws endStatement() {
    Draws ended = draws;
    drawFrom(new Draws());
    return ended;
  }

  /** A statement begins again. */
  public void drawFrom(Draws statement) {
    draws = statement;
    random = null;
  }

  public long startMillis() {
    return startMillis;
  }

  long nextId(Lifeline lifeline) {
    if (usedIds == ids.size()) {
      ids.add(services.ids().next(lifeline));
    }
    return ids.getLong(usedIds++);
  }

  RandomGenerator random() {
    if (draws.seed == null) {
      // Wide, and tied to the session and the time, so that random UUIDs don't repeat.
      RandomGenerator source = services.loop().random();
      draws.seed =
          ByteBuffer.allocate(4 * Long.BYTES)
              .putLong(source.nextLong() + (services.directory().sessionId() << 1))
              .putLong(source.nextLong() + startMillis)
              .putLong(source.nextLong())
              .putLong(source.nextLong())
              .array();
    }
    if (random == null) {
      random = GENERATORS.create(draws.seed);
    }
    return random;
  }
}
