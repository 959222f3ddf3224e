package keystone.query.gds;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * What an algorithm has found for some vertices.
 *
 * @param summary the values of its own columns in the mode {@code write}
 */
public record VertexValues(
    int[] vertices, IntFunction<Object> valueOf, Supplier<List<Object>> summary) {
  /** The least, the greatest, the mean and some percentiles. */
  public static Map<String, Object> distributionOf(double[] values) {
    Map<String, Object> distribution = new TreeMap<>();
    if (values.length > 0) {
      Arrays.sort(values);
      distribution.put("mean", Arrays.stream(values).average().orElseThrow());
      Map.of(
              "min", 0.0, "p50", 0.5, "p75", 0.75, "p90", 0.9, "p95", 0.95, "p99", 0.99, "p999",
              0.999, "max", 1.0)
          .forEach((name, share) ->
              distribution.put(
                  name, values[Math.max(0, (int) Math.ceil(share * values.length) - 1)]));
    }
    return distribution;
  }
}
