package keystone.monitor.metrics;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import keystone.runtime.Build;
import keystone.runtime.Durations;
import keystone.runtime.Readings;
import keystone.runtime.Stalls;

/**
 * Writes readings in Prometheus's text format, with the JVM's own. The first scrape loads this
 * class, so a process that nobody watches pays nothing for it.
 */
final class Exposition {
  static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private static final String PREFIX = "keystone_";
  private static final PrometheusRegistry JVM = new PrometheusRegistry();
  private static final double[] BOUNDS_SECONDS =
      DoubleStream.concat(
              Arrays.stream(Durations.boundsSeconds()), DoubleStream.of(Double.POSITIVE_INFINITY))
          .toArray();

  // The library's metrics of threads are left out: collecting them stops every thread.
  static {
    ProcessMetrics.builder().register(JVM);
    JvmMemoryMetrics.builder().register(JVM);
    JvmBufferPoolMetrics.builder().register(JVM);
    JvmGarbageCollectorMetrics.builder().register(JVM);
  }

  private Exposition() {}

  static byte[] of(Readings readings) {
    readings
        .gauges("build", "Always 1. Its label is the version of this process.", "version")
        .add(Build.VERSION, 1);
    Stalls.addTo(readings);
    MetricSnapshots all =
        new MetricSnapshots(
            Stream.concat(
                    JVM.scrape().stream(), readings.metrics().stream().map(Exposition::snapshot))
                .toList());
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(out, all);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  private static MetricSnapshot snapshot(Readings.Metric metric) {
    MetricSnapshot.Builder<?> builder =
        switch (metric.kind()) {
          case COUNTER -> counter(metric);
          case GAUGE -> gauge(metric);
          case HISTOGRAM -> histogram(metric);
        };
    builder.name(PREFIX + metric.name());
    builder.help(metric.help());
    return builder.build();
  }

  private static CounterSnapshot.Builder counter(Readings.Metric metric) {
    CounterSnapshot.Builder builder = CounterSnapshot.builder();
    metric
        .values()
        .forEach((label, value) ->
            builder.dataPoint(
                CounterDataPointSnapshot.builder()
                    .labels(labels(metric, label))
                    .value(value)
                    .build()));
    return builder;
  }

  private static GaugeSnapshot.Builder gauge(Readings.Metric metric) {
    GaugeSnapshot.Builder builder = GaugeSnapshot.builder();
    metric
        .values()
        .forEach((label, value) ->
            builder.dataPoint(
                GaugeDataPointSnapshot.builder()
                    .labels(labels(metric, label))
                    .value(value)
                    .build()));
    return builder;
  }

  private static HistogramSnapshot.Builder histogram(Readings.Metric metric) {
    HistogramSnapshot.Builder builder = HistogramSnapshot.builder();
    metric
        .histograms()
        .forEach((label, durations) ->
            builder.dataPoint(
                HistogramDataPointSnapshot.builder()
                    .labels(labels(metric, label))
                    .classicHistogramBuckets(
                        ClassicHistogramBuckets.of(BOUNDS_SECONDS, durations.counts()))
                    .sum(durations.totalSeconds())
                    .build()));
    return builder;
  }

  private static Labels labels(Readings.Metric metric, String value) {
    return metric.label().isEmpty() ? Labels.EMPTY : Labels.of(metric.label(), value);
  }
}
