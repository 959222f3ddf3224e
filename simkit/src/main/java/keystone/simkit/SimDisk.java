package keystone.simkit;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import keystone.runtime.Disk;
import keystone.runtime.SwapSpace;

/** A disk in memory that can lose power, fail, fill up, rot and be put back to an older state. */
public final class SimDisk implements Disk {
  private final RandomGenerator random;
  private final TreeMap<String, SimFile> files = new TreeMap<>();
  private boolean failingSyncs;
  private boolean full;

  SimDisk(RandomGenerator random) {
    this.random = random;
  }

  /** Keeps a random part of each file's unsynced writes, sector by sector. Kill the process too. */
  public void losePower() {
    files.values().forEach(file -> file.losePower(random));
  }

  /** A separate disk with the present contents, as a backup or a machine image would have them. */
  public SimDisk copy() {
    SimDisk copy = new SimDisk(random);
    files.forEach((name, file) -> copy.files.put(name, file.copyTo(copy)));
    return copy;
  }

  /** Makes each sync fail, and drop the writes that it should have saved. */
  public void setFailingSyncs(boolean failing) {
    failingSyncs = failing;
  }

  /** Makes each write that would grow a file fail. */
  public void setFull(boolean full) {
    this.full = full;
  }

  /** Flips one bit among the bytes that have been written to some file. */
  public void corrupt() {
    if (!files.isEmpty()) {
      new ArrayList<>(files.values()).get(random.nextInt(files.size())).corrupt(random);
    }
  }

  @Override
  public List<String> list() {
    return List.copyOf(files.keySet());
  }

  @Override
  public File open(String name) {
    return files.computeIfAbsent(name, _ -> new SimFile(this));
  }

  @Override
  public void rename(String from, String to) throws IOException {
    SimFile file = files.remove(from);
    if (file == null) {
      throw new IOException("no such file: " + from);
    }
    files.put(to, file);
  }

  @Override
  public void delete(String name) {
    files.remove(name);
  }

  /** Closing it zeroes its memory, which fails the checksums of whoever still reads it. */
  @Override
  @SuppressWarnings("MustBeClosedChecker") // The space closes its arena.
  public SwapSpace newSwapSpace() {
    Arena lifetime = Arena.ofConfined();
    return new SwapSpace() {
      // The collector frees the memory, since a process that is killed closes nothing.
      @Override
      @SuppressWarnings({"restricted", "ReachabilityFenceUsage"})
      public MemorySegment allocate(int sizeBytes) throws IOException {
        if (full) {
          throw new IOException("No space left on device");
        }
        MemorySegment memory = Arena.ofAuto().allocate(sizeBytes, Long.BYTES);
        return memory.reinterpret(lifetime, _ -> Reference.reachabilityFence(memory));
      }

      @Override
      public void close() {
        lifetime.close();
      }
    };
  }

  /** A sparse file: a sector that holds only zeros takes no memory. */
  private static final class SimFile implements File {
    private static final int SECTOR_BYTES = 512;
    private static final byte[] ZEROS = new byte[SECTOR_BYTES];

    private final SimDisk disk;
    // Sectors are never changed in place, so copies can share them.
    private final TreeMap<Long, byte[]> sectors = new TreeMap<>();
    private final TreeMap<Long, byte[]> lastSynced = new TreeMap<>();
    private long sizeBytes;
    private long syncedSizeBytes;

    SimFile(SimDisk disk) {
      this.disk = disk;
    }

    @Override
    public long size() {
      return sizeBytes;
    }

    @Override
    public int read(long position, ByteBuffer target) {
      int total = Math.clamp(sizeBytes - position, 0, target.remaining());
      for (long at = position; at < position + total; ) {
        int offset = (int) (at % SECTOR_BYTES);
        int count = (int) Math.min(SECTOR_BYTES - offset, position + total - at);
        target.put(sectors.getOrDefault(at / SECTOR_BYTES, ZEROS), offset, count);
        at += count;
      }
      return total;
    }

    @Override
    public void write(long position, ByteBuffer source) throws IOException {
      if (disk.full && position + source.remaining() > sizeBytes) {
        throw new IOException("No space left on device");
      }
      long at = position;
      while (source.hasRemaining()) {
        int offset = (int) (at % SECTOR_BYTES);
        int count = Math.min(SECTOR_BYTES - offset, source.remaining());
        byte[] sector = sectors.getOrDefault(at / SECTOR_BYTES, ZEROS).clone();
        source.get(sector, offset, count);
        change(at / SECTOR_BYTES, sector);
        at += count;
      }
      sizeBytes = Math.max(sizeBytes, at);
    }

    @Override
    public void truncate(long newSizeBytes) {
      for (long index : List.copyOf(sectors.tailMap(newSizeBytes / SECTOR_BYTES).keySet())) {
        byte[] sector = sectors.getOrDefault(index, ZEROS).clone();
        Arrays.fill(
            sector, (int) Math.max(0, newSizeBytes - index * SECTOR_BYTES), SECTOR_BYTES, (byte) 0);
        change(index, sector);
      }
      sizeBytes = Math.min(sizeBytes, newSizeBytes);
    }

    @Override
    public void force() throws IOException {
      if (disk.failingSyncs) {
        losePower(disk.random);
        throw new IOException("Input/output error");
      }
      markSynced();
    }

    @Override
    public void close() {}

    void losePower(RandomGenerator random) {
      double keptShare = random.nextBoolean() ? 0 : random.nextDouble();
      lastSynced.forEach((index, old) -> {
        if (random.nextDouble() >= keptShare) {
          store(index, old);
        }
      });
      if (random.nextBoolean()) {
        sizeBytes = Math.max(sizeBytes, syncedSizeBytes);
        truncate(syncedSizeBytes);
      }
      markSynced();
    }

    void corrupt(RandomGenerator random) {
      if (!sectors.isEmpty()) {
        long index = List.copyOf(sectors.keySet()).get(random.nextInt(sectors.size()));
        byte[] sector = sectors.getOrDefault(index, ZEROS).clone();
        sector[random.nextInt(SECTOR_BYTES)] ^= (byte) (1 << random.nextInt(8));
        store(index, sector);
      }
    }

    SimFile copyTo(SimDisk other) {
      SimFile copy = new SimFile(other);
      copy.sectors.putAll(sectors);
      copy.sizeBytes = sizeBytes;
      copy.syncedSizeBytes = sizeBytes;
      return copy;
    }

    private void markSynced() {
      lastSynced.clear();
      syncedSizeBytes = sizeBytes;
    }

    private void change(long index, byte[] sector) {
      byte[] old = sectors.getOrDefault(index, ZEROS);
      if (!Arrays.equals(old, sector)) {
        lastSynced.putIfAbsent(index, old);
        store(index, sector);
      }
    }

    private void store(long index, byte[] sector) {
      if (Arrays.equals(sector, ZEROS)) {
        sectors.remove(index);
      } else {
        sectors.put(index, sector);
      }
    }
  }
}
