package keystone.bench.soak;

import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * What all the servers used over a span of a run.
 *
 * @param cores kept busy
 * @param residentBytes of their processes, as the operating system counts it
 * @param diskBytes in their folders: logs and disk caches, without the blob store
 * @param storedBytes in the blob store, with the replaced objects that wait to be deleted
 */
public record Usage(
    double cores,
    double residentBytes,
    double diskBytes,
    double storedBytes,
    double uploadBytesPerSecond,
    double putsPerSecond,
    double getsPerSecond) {

  static Usage mean(List<Usage> spans) {
    return new Usage(
        mean(spans, Usage::cores),
        mean(spans, Usage::residentBytes),
        mean(spans, Usage::diskBytes),
        mean(spans, Usage::storedBytes),
        mean(spans, Usage::uploadBytesPerSecond),
        mean(spans, Usage::putsPerSecond),
        mean(spans, Usage::getsPerSecond));
  }

  private static double mean(List<Usage> spans, ToDoubleFunction<Usage> figure) {
    return spans.stream().mapToDouble(figure).average().orElseThrow();
  }
}
