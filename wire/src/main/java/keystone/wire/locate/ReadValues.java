package keystone.wire.locate;

import java.util.List;
import keystone.model.catalog.Arc;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;
import keystone.wire.storage.StorageTags;
import org.jspecify.annotations.Nullable;

/**
 * Asks a node for the fingerprints that an index has within an arc, in some of its copies (N3).
 *
 * @param imageVersion the node answers only once its image is as new, and for copies in sync there
 */
public record ReadValues(
    long id, long process, long imageVersion, int index, Arc arc, List<Target> targets)
    implements Message {
  /** A partition, and the names of the runs of index entries that the locator has already. */
  public record Target(int partition, List<Long> knownRuns) {

    static Target read(ByteReader in) {
      return new Target(in.readVarInt(), in.readList(ByteReader::readLong));
    }

    void write(ByteWriter out) {
      out.writeVarInt(partition);

      out.writeList(knownRuns, (each, to) -> to.writeLong(each));
    }
  }

  /**
   * Answers for the first few targets, in order. The rest must be asked again.
   *
   * @param led the partitions of which the node is the primary. A locator knows only its own
   *     placements
   * @param backed the others in which it is in sync
   */
  public record Reply(long id, List<Answer> answers, int[] led, int[] backed) implements Message {

    public static Reply read(ByteReader in) {
      return new Reply(
          in.readLong(), in.readList(Answer::read), in.readIntArray(), in.readIntArray());
    }

    @Override
    public int tag() {
      return StorageTags.VALUES_REPLY;
    }

    @Override
    public void write(ByteWriter out) {
      out.writeLong(id);
      out.writeList(answers, Answer::write);
      out.writeIntArray(led);
      out.writeIntArray(backed);
    }
  }

  /**
   * What one copy has. With neither runs nor a rest, it is a refusal.
   *
   * @param runs some of those that were not known
   * @param rest null unless they are all that were not
   */
  public record Answer(List<Run> runs, @Nullable Rest rest) {
    public static final Answer REFUSAL = new Answer(List.of(), null);

    static Answer read(ByteReader in) {
      return new Answer(in.readList(Run::read), in.readOptional(Rest::read));
    }

    void write(ByteWriter out) {
      out.writeList(runs, Run::write);
      out.writeOptional(rest, Rest::write);
    }
  }

  /** The fingerprints of one run of an index file, under a name that no other contents have. */
  public record Run(long name, long[] fingerprints) {

    static Run read(ByteReader in) {
      return new Run(in.readLong(), FingerprintLists.read(in));
    }

    void write(ByteWriter out) {
      out.writeLong(name);
      FingerprintLists.write(fingerprints, out);
    }
  }

  /**
   * What completes a copy's answer.
   *
   * @param flushedThrough the version of its manifest
   * @param allRuns the names of that manifest's runs
   * @param unflushed the fingerprints of all changes above it, pending ones included
   */
  public record Rest(long flushedThrough, List<Long> allRuns, long[] unflushed) {

    static Rest read(ByteReader in) {
      return new Rest(
          in.readVarLong(), in.readList(ByteReader::readLong), FingerprintLists.read(in));
    }

    void write(ByteWriter out) {
      out.writeVarLong(flushedThrough);
      out.writeList(allRuns, (each, to) -> to.writeLong(each));
      FingerprintLists.write(unflushed, out);
    }
  }

  public static ReadValues read(ByteReader in) {
    return new ReadValues(
        in.readLong(),
        in.readLong(),
        in.readVarLong(),
        in.readVarInt(),
        Arc.read(in),
        in.readList(Target::read));
  }

  @Override
  public int tag() {
    return StorageTags.READ_VALUES;
  }

  @Override
  public void write(ByteWriter out) {
    out.writeLong(id);
    out.writeLong(process);
    out.writeVarLong(imageVersion);
    out.writeVarInt(index);
    arc.write(out);
    out.writeList(targets, Target::write);
  }
}
