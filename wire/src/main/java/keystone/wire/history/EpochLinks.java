package keystone.wire.history;

import java.util.List;
import java.util.stream.IntStream;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * The ways back from an epoch's header, which make the logged ones a skip list (D4). A reader finds
 * any version from the latest header, in a logarithmic number of reads and with no listing.
 *
 * @param number how many linked epochs precede this one
 * @param earlier at each position k, the latest of those whose number is a multiple of 2^k
 */
public record EpochLinks(long number, List<Link> earlier) {
  public static final EpochLinks NONE = new EpochLinks(0, List.of());

  /** A header, and the last version of its epoch. */
  public record Link(String header, long through) {
    /** A header's name ends in its size, which a read of it needs. */
    public int sizeBytes() {
      return Integer.parseInt(header.substring(header.lastIndexOf('.') + 1));
    }

    /** Its date is the name's fourth field. */
    public long timeMillis() {
      return Long.parseLong(header.substring(header.lastIndexOf('/')).split("-", -1)[3]);
    }
  }

  /** Those of the next epoch, given the link to this one. */
  public EpochLinks next(Link own) {
    int levels = Long.SIZE - Long.numberOfLeadingZeros(number) + 1;
    return new EpochLinks(
        number + 1,
        IntStream.range(0, levels)
            .mapToObj(k ->
                k <= Long.numberOfTrailingZeros(number)
                    ? own
                    : earlier.get(Math.min(k, earlier.size() - 1)))
            .toList());
  }

  /** The longest step back that does not pass the epoch of a version. */
  public Link towards(long version) {
    return earlier.reversed().stream()
        .filter(link -> link.through >= version)
        .findFirst()
        .orElseThrow();
  }

  static EpochLinks read(ByteReader in) {
    return new EpochLinks(
        in.readVarLong(), in.readList(from -> new Link(from.readString(), from.readVarLong())));
  }

  void write(ByteWriter out) {
    out.writeVarLong(number);
    out.writeList(
        earlier,
        (link, to) -> {
          to.writeString(link.header);
          to.writeVarLong(link.through);
        });
  }
}
