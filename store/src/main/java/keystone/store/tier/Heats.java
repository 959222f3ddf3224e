package keystone.store.tier;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/** The {@link Heat} of each partition that a node has met. Thread-safe. */
public final class Heats {
  private static final int FORMAT_VERSION = 1;

  private final Int2ObjectMap<Heat> byPartition = new Int2ObjectOpenHashMap<>();

  /** Those that have had data here. A node is told its part in every partition of the cluster. */
  private final Int2ObjectMap<Heat> used = new Int2ObjectLinkedOpenHashMap<>();

  // After a restart with too little memory, placements have to say which partitions to load.
  private boolean restored;

  private Runnable onTakingOver = () -> {};

  /** For a partition that has data here. */
  public synchronized Heat of(int partition) {
    Heat heat = used.computeIfAbsent(partition, this::toMark);
    heat.onTakingOver = onTakingOver;
    return heat;
  }

  /** Takes each {@link Heat#onTakingOver} of a partition that gets data here from now on. */
  synchronized void setOnTakingOver(Runnable listener) {
    onTakingOver = listener;
  }

  /** For saying what this node's part in a partition is. That alone costs the rounds nothing. */
  public synchronized Heat toMark(int partition) {
    return byPartition.computeIfAbsent(
        partition,
        _ -> {
          Heat heat = new Heat();
          heat.setStandby(restored);
          return heat;
        });
  }

  /** Encodes the levels: a format version, a count, then each partition and its level. */
  public synchronized byte[] save() {
    ByteWriter out = new ByteWriter();
    out.writeByte(FORMAT_VERSION);
    out.writeVarInt(used.size());
    used.forEach((partition, heat) -> {
      out.writeVarInt(partition);
      out.writeVarLong(Math.round(heat.level()));
    });
    return out.toArray();
  }

  synchronized void restore(byte[] saved) {
    ByteReader in = new ByteReader(saved);
    in.readFormat("the saved heat", FORMAT_VERSION);
    restored = true;
    for (int left = in.readCount(); left > 0; left--) {
      of(in.readVarInt()).restore((double) in.readVarLong());
    }
  }

  synchronized void endRound() {
    used.values().forEach(Heat::endRound);
  }
}
