package keystone.cli.local;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keystone.cli.BadFlags;
import keystone.cli.SettingsFlags;
import keystone.cli.Units;
import keystone.node.StorageSettings;
import keystone.wire.settings.ClusterSettings;
import keystone.wire.settings.SettingsChoice;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags of {@code up} that it saves and hands on to the processes that it starts. */
final class Tuning {
  static final String MEMORY = "--memory";
  static final String DISK_CACHE = "--disk-cache";
  static final String ERASE_WITHIN = SettingsFlags.ERASE_WITHIN;
  static final String HISTORY = SettingsFlags.HISTORY;
  static final String BLOB_LATENCY = "--blob-latency";
  static final String BLOB_BANDWIDTH = "--blob-bandwidth";
  static final String BLOB_ERROR_RATE = "--blob-error-rate";
  static final String STORAGE_THREADS = "--storage-threads";
  static final String ALLOW_ORIGIN = "--allow-origin";
  static final String PROXY_THREADS = "--proxy-threads";

  @Option(
      names = MEMORY,
      paramLabel = "SIZE",
      converter = Units.Bytes.class,
      description =
          "Each storage node's budget for data in memory. Default: a share of the machine's, up to 4g.")
  private @Nullable Long memoryBytes;

  @Option(
      names = DISK_CACHE,
      paramLabel = "SIZE",
      converter = Units.Bytes.class,
      description = "Each storage node's disk cache; 0 turns it off.")
  private @Nullable Long diskCacheBytes;

  @Mixin private SettingsFlags firstSettings;

  // This option and the next two make the local service as slow and as unreliable as a real object
  // store. They only do harm, so they are off, and there is no gain to measure. Turn them on in
  // tests and benchmarks, such as those of journal/tiers.md.
  @Option(
      names = BLOB_LATENCY,
      paramLabel = "MEDIAN,P99",
      split = ",",
      hideParamSyntax = true,
      converter = Units.Time.class,
      description = "Latency that the blob service injects, such as 25ms,120ms.")
  private @Nullable List<Duration> blobLatency;

  @Option(
      names = BLOB_BANDWIDTH,
      paramLabel = "SIZE",
      converter = Units.Bytes.class,
      description = "Bytes a second that the blob service moves, in all.")
  private @Nullable Long blobBytesPerSecond;

  @Option(
      names = BLOB_ERROR_RATE,
      paramLabel = "SHARE",
      description = "The share of blob requests, from 0 to 1, that fail with a 503.")
  private @Nullable Double blobErrorRate;

  @Option(
      names = STORAGE_THREADS,
      paramLabel = "N",
      description = "Event loops in each storage node.")
  private @Nullable Integer storageThreads;

  @Option(names = PROXY_THREADS, paramLabel = "N", description = "Event loops in each proxy.")
  private @Nullable Integer proxyThreads;

  // As the proxy's flag of this name.
  @Option(
      names = ALLOW_ORIGIN,
      paramLabel = "ORIGIN",
      split = ",",
      arity = "0..*",
      converter = Units.Origin.class,
      description = "Sites whose pages may connect to the proxies. Without a value, none.")
  private @Nullable List<String> allowedOrigins;

  /** The flags that were given, with their values as the roles read them. */
  Map<String, String> given() {
    Map<String, String> values = new TreeMap<>();
    put(values, MEMORY, memoryBytes, StorageSettings.MIN_MEMORY_BYTES, Long.MAX_VALUE);
    put(values, DISK_CACHE, diskCacheBytes, 0, Long.MAX_VALUE);
    put(values, BLOB_BANDWIDTH, blobBytesPerSecond, 0, Long.MAX_VALUE);
    put(values, BLOB_ERROR_RATE, blobErrorRate, 0, 1);
    put(values, STORAGE_THREADS, storageThreads, 1, 256);
    put(values, PROXY_THREADS, proxyThreads, 1, 256);
    if (allowedOrigins != null) {
      values.put(ALLOW_ORIGIN, String.join(",", allowedOrigins));
    }
    SettingsChoice first = firstSettings.choice();
    if (first.eraseWithin() != null) {
      values.put(ERASE_WITHIN, first.eraseWithin().toSeconds() + "s");
    }
    if (first.history() != null) {
      values.put(HISTORY, first.history().toSeconds() + "s");
    }
    if (blobLatency != null) {
      if (blobLatency.size() != 2 || blobLatency.getFirst().compareTo(blobLatency.getLast()) > 0) {
        throw new BadFlags(
            BLOB_LATENCY + " takes a median and a p99 no lower than it, such as 25ms,120ms");
      }
      values.put(
          BLOB_LATENCY,
          blobLatency.getFirst().toNanos() / 1000
              + "us,"
              + blobLatency.getLast().toNanos() / 1000
              + "us");
    }
    return values;
  }

  /** Checks what the flags must fit together, whether they were given now or saved before. */
  static void checkTogether(Map<String, String> values) {
    BadFlags.checking(() -> ClusterSettings.of(settingsIn(values)));
  }

  static SettingsChoice settingsIn(Map<String, String> values) {
    return new SettingsChoice(timeOf(values.get(ERASE_WITHIN)), timeOf(values.get(HISTORY)));
  }

  private static @Nullable Duration timeOf(@Nullable String text) {
    return text == null ? null : new Units.Time().convert(text);
  }

  static void checkRange(String flag, Number value, long min, long max) {
    if (!(value.doubleValue() >= min && value.doubleValue() <= max)) {
      String range = max == Long.MAX_VALUE ? "at least " + min : "between " + min + " and " + max;
      throw new BadFlags(flag + " must be " + range + ", not " + value);
    }
  }

  private static void put(
      Map<String, String> values, String flag, @Nullable Number value, long min, long max) {
    if (value != null) {
      checkRange(flag, value, min, max);
      values.put(flag, value.toString());
    }
  }
}
