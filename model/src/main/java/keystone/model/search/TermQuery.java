package keystone.model.search;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;

/**
 * Terms that a row must have. There is no negation, so more terms never make a row fail. A
 * <em>field</em> is a position among the properties of a {@link Search}.
 */
public sealed interface TermQuery {
  /** Every row that the index holds. */
  static TermQuery all() {
    return new AllOf(List.of());
  }

  static TermQuery none() {
    return new AnyOf(List.of());
  }

  /** The field has one of these terms. */
  record Has(int field, TermSet terms) implements TermQuery {}

  record AllOf(List<TermQuery> parts) implements TermQuery {}

  record AnyOf(List<TermQuery> parts) implements TermQuery {}

  default Stream<Has> leaves() {
    return switch (this) {
      case Has leaf -> Stream.of(leaf);
      case AllOf(var parts) -> parts.stream().flatMap(TermQuery::leaves);
      case AnyOf(var parts) -> parts.stream().flatMap(TermQuery::leaves);
    };
  }

  default boolean holds(Predicate<Has> leaves) {
    return switch (this) {
      case Has leaf -> leaves.test(leaf);
      case AllOf(var parts) -> parts.stream().allMatch(part -> part.holds(leaves));
      case AnyOf(var parts) -> parts.stream().anyMatch(part -> part.holds(leaves));
    };
  }

  default void write(ByteWriter out) {
    switch (this) {
      case Has(int field, TermSet terms) -> {
        out.writeByte(0);
        out.writeVarInt(field);
        terms.write(out);
      }
      case AllOf(var parts) -> {
        out.writeByte(1);
        out.writeList(parts, TermQuery::write);
      }
      case AnyOf(var parts) -> {
        out.writeByte(2);
        out.writeList(parts, TermQuery::write);
      }
    }
  }

  static TermQuery read(ByteReader in) {
    int kind = in.readByte();
    return switch (kind) {
      case 0 -> new Has(in.readVarInt(), TermSet.read(in));
      case 1 -> new AllOf(in.readList(TermQuery::read));
      case 2 -> new AnyOf(in.readList(TermQuery::read));
      default -> throw new FormatException("unknown kind of term query: " + kind);
    };
  }
}
