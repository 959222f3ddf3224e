package keystone.proxy.attempt;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import java.util.random.RandomGeneratorFactory;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.proxy.waiting.Lifeline;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction takes from outside the graph: its start time, random numbers, new ids and the
 * order in which rows arrive. A replay gets the same again, so that only a change in the data can
 * change its rows. Ids can be given again because the attempt that had them is certain never to
 * commit.
 */
public final class Inputs {
  private static final RandomGeneratorFactory<RandomGenerator> GENERATORS =
      RandomGeneratorFactory.of("L64X128MixRandom");

  private static final long MOST_KEPT_BYTES = 256 << 10;

  private final GraphServices services;
  private final long startMillis;
  private final LongArrayList ids = new LongArrayList();
  private int usedIds;
  private int usedTimings;
  private Draws draws = new Draws(MOST_KEPT_BYTES);
  private boolean keepsOrder;
  private @Nullable RandomGenerator random;

  /**
   * One statement's random numbers, orders of rows and timings, which do not depend on what else a
   * replay runs.
   */
  public static final class Draws {
    private byte @Nullable [] seed;
    private final long roomBytes;
    private @Nullable KeptAnswers answers;
    private @Nullable LongArrayList timings;
    private boolean hasEnded;
    private boolean hasMadeNames;
    private int namesFound;

    private Draws(long roomBytes) {
      this.roomBytes = roomBytes;
    }
  }

  public Inputs(GraphServices services) {
    this.services = services;
    this.startMillis = services.loop().epochMillis();
  }

  void rewind() {
    usedIds = 0;
    usedTimings = 0;
    random = null;
    draws.answers = null;
  }

  /** Says that a replay will be compared with what the client has seen. */
  public void keepOrder() {
    keepsOrder = true;
  }

  /** Those of the statement that is running. */
  public Draws draws() {
    return draws;
  }

  /** Returns the draws of the statement that has ended. The next has its own. */
  public Draws endStatement() {
    Draws ended = draws;
    ended.hasEnded = true;
    drawFrom(new Draws(ended.answers == null ? ended.roomBytes : ended.answers.roomBytes()));
    return ended;
  }

  /** A statement begins again. */
  public void drawFrom(Draws statement) {
    draws = statement;
    usedTimings = 0;
    random = null;
    if (draws.answers != null) {
      draws.answers.rewind();
    }
  }

  /**
   * How many names of properties the running statement found, given how many there are as it
   * begins. The names that a statement or its successors make outlive an attempt, and must not
   * change what it sees in the next.
   */
  int namesFound(int names) {
    if (!draws.hasEnded && !draws.hasMadeNames) {
      draws.namesFound = names;
    }
    return draws.namesFound;
  }

  long reportedMillis(long takenMillis) {
    if (draws.timings == null || (usedTimings == 0 && !draws.hasEnded)) {
      draws.timings = new LongArrayList();
    }
    if (usedTimings == draws.timings.size()) {
      draws.timings.add(takenMillis);
    }
    return draws.timings.getLong(usedTimings++);
  }

  void noteNewNames() {
    draws.hasMadeNames = true;
  }

  public long startMillis() {
    return startMillis;
  }

  Read inRepeatableOrder(ReadSpec spec, ReadInput input, Read read) {
    if (!keepsOrder) {
      return read;
    }
    if (draws.answers == null) {
      draws.answers = new KeptAnswers(draws.roomBytes);
    }
    return draws.hasEnded
        ? draws.answers.repeat(spec, input, read, services.loop().random()::nextLong)
        : draws.answers.keep(spec, input, read);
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
