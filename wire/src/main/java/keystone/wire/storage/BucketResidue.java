package keystone.wire.storage;

import java.util.List;
import java.util.stream.Stream;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * How a store may still hold objects that it has been told to delete (X5). Each entry is a sentence
 * for operators.
 *
 * @param kept what the store says that it keeps
 * @param unknown what it may keep, for all that it tells
 */
public record BucketResidue(List<String> kept, List<String> unknown) {
  public static final BucketResidue NONE = new BucketResidue(List.of(), List.of());

  public BucketResidue and(BucketResidue other) {
    return new BucketResidue(
        Stream.concat(kept.stream(), other.kept.stream()).toList(),
        Stream.concat(unknown.stream(), other.unknown.stream()).toList());
  }

  public static BucketResidue read(ByteReader in) {
    return new BucketResidue(
        in.readList(ByteReader::readString), in.readList(ByteReader::readString));
  }

  public void write(ByteWriter out) {
    out.writeList(kept, (sentence, to) -> to.writeString(sentence));
    out.writeList(unknown, (sentence, to) -> to.writeString(sentence));
  }
}
