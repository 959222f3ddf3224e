package keystone.bench.machines;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A machine's counters at one moment.
 *
 * @param roles all that the machine has, since its packets cannot be told apart
 * @param counters by {@code NAME} for the machine's own, and by {@code ROLE NAME HOST} for a
 *     server's, which are missing while it is down
 */
record Sample(long epochMillis, String roles, Map<String, Double> counters) {
  static final String CPU_SECONDS = "cpu_seconds";
  static final String BUSY_TICKS = "busy_ticks";
  static final String STOLEN_TICKS = "stolen_ticks";
  static final String ALL_TICKS = "all_ticks";
  static final String PACKETS = "sent_packets";
  static final String RESENT_PACKETS = "RetransSegs";

  /**
   * How much each counter grew in a span, with a role's servers added up under {@code ROLE NAME}. A
   * counter that fell belongs to a server that was restarted, and so began again at zero.
   */
  static Map<String, Double> growth(List<Sample> samples, long fromMillis, long toMillis) {
    Map<String, Double> growth = new HashMap<>();
    for (int i = 1; i < samples.size(); i++) {
      Sample before = samples.get(i - 1);
      Sample after = samples.get(i);
      double overlap =
          Math.min(after.epochMillis, toMillis) - Math.max(before.epochMillis, fromMillis);
      if (overlap > 0) {
        double share = overlap / (after.epochMillis - before.epochMillis);
        after.counters.forEach((key, value) -> {
          double earlier = before.counters.getOrDefault(key, value);
          String name = key.contains(" ") ? key.substring(0, key.lastIndexOf(' ')) : key;
          growth.merge(name, share * (value < earlier ? value : value - earlier), Double::sum);
        });
      }
    }
    return growth;
  }
}
