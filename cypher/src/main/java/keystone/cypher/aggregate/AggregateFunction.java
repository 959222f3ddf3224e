package keystone.cypher.aggregate;

import java.util.Comparator;
import keystone.cypher.function.Signature;
import keystone.model.VertexId;
import org.jspecify.annotations.Nullable;

/** The functions that turn a group of rows into one value. */
public enum AggregateFunction {
  COUNT("count(ANY): INTEGER"),
  SUM("sum(NUMBER|DURATION): NUMBER|DURATION"),
  AVG("avg(NUMBER|DURATION): NUMBER|DURATION"),
  MIN("min(ANY): ANY"),
  MAX("max(ANY): ANY"),
  COLLECT("collect(ANY): LIST"),
  STDEV("stDev(NUMBER): FLOAT"),
  STDEV_P("stDevP(NUMBER): FLOAT"),
  PERCENTILE_CONT("percentileCont(NUMBER, NUMBER): NUMBER"),
  PERCENTILE_DISC("percentileDisc(NUMBER, NUMBER): NUMBER");

  @SuppressWarnings("ImmutableEnumChecker") // A record of unmodifiable lists.
  private final Signature signature;

  AggregateFunction(String signature) {
    this.signature = Signature.parse(signature);
  }

  /** The function of that name, in any letter case, or null. */
  public static @Nullable AggregateFunction named(String name) {
    for (AggregateFunction function : values()) {
      if (function.signature.name().equalsIgnoreCase(name)) {
        return function;
      }
    }
    return null;
  }

  public Signature signature() {
    return signature;
  }

  /** The state for one group, with nothing in it yet. */
  public Aggregator newAggregator() {
    return newAggregator(Comparator.naturalOrder());
  }

  /** The same, with another order of vertices. */
  public Aggregator newAggregator(Comparator<VertexId> vertices) {
    return switch (this) {
      case COUNT -> new Count();
      case SUM -> new Sum();
      case AVG -> new Average();
      case MIN -> new Extreme(-1, vertices);
      case MAX -> new Extreme(1, vertices);
      case COLLECT -> new Collect();
      case STDEV -> new Deviation(1);
      case STDEV_P -> new Deviation(0);
      case PERCENTILE_CONT -> new Percentile(true);
      case PERCENTILE_DISC -> new Percentile(false);
    };
  }
}
