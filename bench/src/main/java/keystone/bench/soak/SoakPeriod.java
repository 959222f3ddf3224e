package keystone.bench.soak;

/**
 * One of a soak's periods.
 *
 * @param failures traversals and writes that were refused, failed or never sent
 */
public record SoakPeriod(
    int fromSeconds,
    double traversalP99Millis,
    double writeP99Millis,
    long failures,
    double liveHeapBytes,
    Usage usage) {}
