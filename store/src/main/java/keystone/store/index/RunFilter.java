package keystone.store.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import keystone.model.BloomFilter;
import keystone.model.catalog.Fingerprints;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/** Rules out the values that an {@link IndexRun} lacks, by their hashes. */
sealed interface RunFilter {
  boolean mayContain(long hash);

  /** Loads what a test of the hash looks at first, without branching on it. */
  long touch(long hash);

  long memoryBytes();

  static RunFilter read(ByteReader in, int format) {
    return format < 3 ? new Bloom(BloomFilter.read(in)) : new Sorted(SortedLongs.read(in));
  }

  /** Writes the filter of these hashes, and spoils them. */
  static void write(LongArrayList hashes, ByteWriter out) {
    long[] values = hashes.elements();
    for (int i = 0; i < hashes.size(); i++) {
      values[i] = Fingerprints.ofHash(values[i]);
    }
    SortedLongs.of(values, hashes.size(), Fingerprints.MAX).write(out);
  }

  /** One from which each locator can take its arc. */
  record Sorted(SortedLongs fingerprints) implements RunFilter {
    @Override
    public boolean mayContain(long hash) {
      return fingerprints.contains(Fingerprints.ofHash(hash));
    }

    @Override
    public long touch(long hash) {
      return fingerprints.touch(Fingerprints.ofHash(hash));
    }

    @Override
    public long memoryBytes() {
      return fingerprints.memoryBytes();
    }
  }

  /** One that an earlier release wrote. */
  record Bloom(BloomFilter hashes) implements RunFilter {
    @Override
    public boolean mayContain(long hash) {
      return hashes.mayContain(hash);
    }

    @Override
    public long touch(long hash) {
      return hashes.touch(hash);
    }

    @Override
    public long memoryBytes() {
      return hashes.sizeBytes();
    }
  }
}
