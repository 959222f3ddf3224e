package keystone.proxy.attempt;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.change.Change;
import keystone.model.change.ChangeCodec;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.waiting.Lifeline;
import keystone.query.graph.Footprint;
import keystone.query.graph.Graph;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * All that an attempt has asked of storage, with a digest of each answer. If a later snapshot gives
 * the same answers, the attempt would have made the same changes there (I5).
 */
final class ReadLog {
  private static final long MOST_BYTES = 8 << 20;
  private static final int ENTRY_BYTES = 256;

  // No question waits for another's answer, so they are asked together, within these bounds.
  private static final int MOST_OPEN_READS = 64;
  private static final long MOST_OPEN_ROWS = 4_096;

  /** Reads at one snapshot. */
  interface Storage {
    Read open(ReadSpec planned, ReadInput input, List<Change> own);
  }

  private static final class Entry {
    /** Encoded, since the executor uses its columns again. */
    final byte[] question;

    final boolean isOfCounts;
    final long salt;

    /** If it has these, its whole rows are not in the digest. */
    final @Nullable List<VertexId> fetched;

    final Map<VertexId, PropertyMap> rows = new HashMap<>();
    RowDigest answer = RowDigest.EMPTY;

    /** False if the executor did not wait for the end. */
    boolean isWhole;

    Entry(byte[] question, boolean isOfCounts, long salt, @Nullable List<VertexId> fetched) {
      this.question = question;
      this.isOfCounts = isOfCounts;
      this.salt = salt;
      this.fetched = fetched;
    }

    RowDigest add(RowDigest sum, Rows chunk) {
      return sum.plus(chunk, isOfCounts, fetched == null, salt);
    }

    Map<VertexId, PropertyMap> fetchedIn(Rows chunk) {
      Map<VertexId, PropertyMap> found = new HashMap<>();
      for (int group = 0; fetched != null && group < chunk.groupCount(); group++) {
        found.put(fetched.get(chunk.input(group)), chunk.wholeRows().get(group));
      }
      return found;
    }
  }

  private final MemoryBudget.Account memory;
  private final Lifeline lifeline;
  private final List<Entry> entries = new ArrayList<>();

  /** A whole row is often fetched for one property, and a rival may then change the others. */
  private final Map<VertexId, IntSet> usedProperties = new HashMap<>();

  private long chargedBytes;
  private boolean isLost;

  ReadLog(MemoryBudget.Account memory, Lifeline lifeline) {
    this.memory = memory;
    this.lifeline = lifeline;
  }

  boolean isWhole() {
    return !isLost;
  }

  /** The attempt has learnt something that cannot be asked again. */
  void lose() {
    isLost = true;
    entries.clear();
    usedProperties.clear();
    memory.release(chargedBytes);
    chargedBytes = 0;
  }

  /** Opens a read, and notes what the executor takes of it. */
  Read open(Storage storage, ReadSpec planned, ReadInput input, List<Change> own) {
    if (isLost) {
      return storage.open(planned, input, own);
    }
    ByteWriter out = new ByteWriter();
    out.writeLevel(Level.NEWEST);
    planned.write(out);
    input.write(out);
    ChangeCodec.writeAll(out, own);
    charge(ENTRY_BYTES + out.size());
    entries.add(
        new Entry(
            out.toArray(),
            planned.projection().countOnly(),
            lifeline.loop().random().nextLong(),
            verticesToWatch(planned, input)));
    return new Noted(entries.getLast(), storage.open(planned, input, own));
  }

  /** As {@link Graph#noteUse}. */
  void noteUse(VertexId vertex, int property) {
    IntSet used = usedProperties.get(vertex);
    if (used != null) {
      used.add(property);
    }
  }

  /** Asks everything again, as far as the first answer that differs. */
  boolean holdsIn(Storage storage, Catalog catalog) {
    ArrayDeque<Read> open = new ArrayDeque<>();
    try {
      int asked = 0;
      long openRows = 0;
      for (Entry entry : entries) {
        while (asked < entries.size()
            && open.size() < MOST_OPEN_READS
            && openRows < MOST_OPEN_ROWS) {
          Entry next = entries.get(asked++);
          ByteReader in = new ByteReader(next.question);
          in.readLevel("a logged read");
          open.add(storage.open(ReadSpec.read(in), ReadInput.read(in), ChangeCodec.readAll(in)));
          openRows += next.answer.rows();
        }
        try (Read read = open.remove()) {
          if (!givesTheSame(read, entry, catalog)) {
            return false;
          }
        }
        openRows -= entry.answer.rows();
      }
      return !isLost;
    } finally {
      open.forEach(Read::close);
    }
  }

  /** The executor notes its uses only of users' vertices that it has fetched. */
  private @Nullable List<VertexId> verticesToWatch(ReadSpec spec, ReadInput input) {
    if (!(spec instanceof ReadSpec.Fetch)
        || !spec.projection().wholeRows()
        || chargedBytes > MOST_BYTES / 4) {
      return null;
    }
    List<VertexId> vertices =
        IntStream.range(0, input.size()).mapToObj(input.vertices()::get).toList();
    if (vertices.stream().anyMatch(vertex -> vertex.label() >= Catalog.FIRST_INTERNAL_LABEL)) {
      return null;
    }
    charge((long) ENTRY_BYTES * vertices.size());
    vertices.forEach(vertex -> usedProperties.putIfAbsent(vertex, new IntArraySet()));
    return vertices;
  }

  private void charge(long bytes) {
    if (isLost || chargedBytes + bytes > MOST_BYTES) {
      lose();
    } else {
      memory.charge(bytes);
      chargedBytes += bytes;
    }
  }

  /** Encoded, since values that Cypher counts as equal may yet give other results. */
  private ByteBuffer usedPartOf(VertexId vertex, PropertyMap row, Catalog catalog) {
    IntSet used = requireNonNull(usedProperties.get(vertex));
    ByteWriter out = new ByteWriter();
    row.only(property ->
            used.contains(Graph.EVERY_PROPERTY)
                || used.contains(property)
                || LabelMarks.isMark(catalog.properties().name(property)))
        .write(out);
    return out.buffer();
  }

  private boolean givesTheSame(Read read, Entry entry, Catalog catalog) {
    RowDigest answer = RowDigest.EMPTY;
    long enoughRows = entry.answer.rows() + (entry.isWhole ? 1 : 0);
    while (answer.rows() < enoughRows) {
      Rows chunk = read.next();
      if (chunk == null) {
        break;
      }
      for (Map.Entry<VertexId, PropertyMap> row : entry.fetchedIn(chunk).entrySet()) {
        VertexId vertex = row.getKey();
        PropertyMap before = entry.rows.get(vertex);
        if (before == null
            || !usedPartOf(vertex, before, catalog)
                .equals(usedPartOf(vertex, row.getValue(), catalog))) {
          return false;
        }
      }
      answer = entry.add(answer, chunk);
      lifeline.checkpoint();
    }
    return answer.equals(entry.answer);
  }

  private final class Noted implements Read {
    private final Entry entry;
    private final Read read;

    Noted(Entry entry, Read read) {
      this.entry = entry;
      this.read = read;
    }

    @Override
    public @Nullable Rows next() {
      return note(read.next());
    }

    @Override
    public @Nullable Rows nextOrEmpty() {
      return note(read.nextOrEmpty());
    }

    @Override
    public int nodesAsked() {
      return read.nodesAsked();
    }

    @Override
    public int coldReads() {
      return read.coldReads();
    }

    @Override
    public void close() {
      read.close();
    }

    private @Nullable Rows note(@Nullable Rows chunk) {
      if (chunk == null) {
        entry.isWhole = true;
      } else if (!isLost) {
        entry.answer = entry.add(entry.answer, chunk);
        entry.rows.putAll(entry.fetchedIn(chunk));
        charge(entry.fetched == null ? 0 : Footprint.ofChunk(chunk));
      }
      return chunk;
    }
  }
}
