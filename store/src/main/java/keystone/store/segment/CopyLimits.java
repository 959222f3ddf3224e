package keystone.store.segment;

/**
 * How much of a segment gets {@link ColumnCopies}.
 *
 * @param uncopiedBytes a segment earns none with its first so many, which a few requests fetch
 * @param stretchBytes a stretch ends once its rows take this much memory
 * @param share of a stretch's records' bytes, which its copies may take
 */
public record CopyLimits(long uncopiedBytes, long stretchBytes, double share) {}
