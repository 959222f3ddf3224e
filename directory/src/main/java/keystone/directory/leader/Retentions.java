package keystone.directory.leader;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Retention;
import keystone.model.catalog.TimeKind;
import keystone.model.catalog.TimeProperty;
import keystone.runtime.Loop;
import keystone.wire.directory.RetentionAge;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves the cutoffs of the types that have a retention, as time passes (E2). */
final class Retentions {
  private static final Logger LOG = LoggerFactory.getLogger(Retentions.class);

  /** How far a retention's clock is behind the agreed time. */
  private record Lag(long seconds, boolean stopped) {}

  private final Loop loop;
  private final DirectoryState state;
  private final Rounds rounds;
  private final ClusterClock clock;
  private final Map<Integer, RetentionClock> clocks = new HashMap<>();
  private final Map<Integer, Lag> lags = new TreeMap<>();

  Retentions(Loop loop, DirectoryState state, Rounds rounds, ClusterClock clock) {
    this.loop = loop;
    this.state = state;
    this.rounds = rounds;
    this.clock = clock;
  }

  void hear(List<RetentionAge> ages) {
    for (RetentionAge age : ages) {
      TimeProperty time = state.image().catalog().time(age.type());
      if (time != null && time.retention() != null) {
        clockOf(age.type(), time.retention()).hear(age, loop.nowNanos());
        clock.heard(age);
      }
    }
  }

  void check() {
    Catalog catalog = state.image().catalog();
    long agreedSeconds = clock.time().agreedSeconds();
    if (agreedSeconds == 0) {
      return;
    }
    if (catalog.timeProperties().stream().anyMatch(time -> time.isHeldUp(agreedSeconds))) {
      rounds.propose(new Command.RestartRetentions(agreedSeconds));
    }
    for (TimeProperty time : catalog.timeProperties()) {
      Retention retention = time.retention();
      if (retention != null && !retention.isStopped()) {
        move(time.type(), retention, agreedSeconds);
      } else {
        clocks.remove(time.type());
        lags.remove(time.type());
      }
    }
  }

  /** A sentence for each retention that waits for an operator. */
  List<String> stalled() {
    return Stream.concat(
            lags.entrySet().stream().map(lag -> describe(lag.getKey(), lag.getValue())),
            state.image().catalog().timeProperties().stream().flatMap(this::describeKept))
        .toList();
  }

  /** The directory sees no edges, so it names the kinds of time, whether or not any has one. */
  private Stream<String> describeKept(TimeProperty time) {
    Retention retention = time.retention();
    if (retention == null || time.keptKinds().isEmpty()) {
      return Stream.empty();
    }
    String type = state.image().catalog().types().name(time.type());
    return Stream.of(
        retention.isStopped()
            ? "The retention of '%s' is stopped, and keeps every edge. Call keystone.setRetention to start it"
                .formatted(type)
            : "The retention of '%s' is from an earlier release. It keeps edges whose times are %s, or numbers in a finer unit than %s, and it drops late edges. Call keystone.setRetention again"
                .formatted(
                    type,
                    time.keptKinds().stream()
                        .map(TimeKind::plural)
                        .collect(Collectors.joining(", ")),
                    retention.unit().label()));
  }

  private void move(int type, Retention retention, long agreedSeconds) {
    long nowSeconds = clockOf(type, retention).read(agreedSeconds, loop.nowNanos());
    note(type, new Lag(agreedSeconds - nowSeconds, retention.disbelieves(agreedSeconds)));
    if (retention.isDue(nowSeconds)) {
      rounds.propose(new Command.MoveCutoff(type, nowSeconds));
    }
  }

  private RetentionClock clockOf(int type, Retention retention) {
    RetentionClock own =
        clocks.computeIfAbsent(type, _ -> new RetentionClock(retention, loop.nowNanos()));
    own.follow(retention, loop.nowNanos());
    return own;
  }

  private void note(int type, Lag lag) {
    if (lag.seconds == 0) {
      lags.remove(type);
      return;
    }
    Lag known = lags.put(type, lag);
    if (known == null || known.stopped != lag.stopped) {
      LOG.warn(describe(type, lag));
    }
  }

  private String describe(int type, Lag lag) {
    return "Edges of '%s' %s, since their retention is %d s behind the clocks, after an outage, a restore or a leap. If the clocks are right, call keystone.setRetention again"
        .formatted(
            state.image().catalog().types().name(type),
            lag.stopped ? "have stopped expiring" : "expire late",
            lag.seconds);
  }
}
