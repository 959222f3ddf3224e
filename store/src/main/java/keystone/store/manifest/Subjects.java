package keystone.store.manifest;

import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * What a segment has for an index to be about. Every replica keeps its manifests in memory and in
 * its log, so a reference must not grow with the indexes that have nothing to do with it.
 *
 * @param labels those with a row or a row's tombstone, in order
 * @param types those with an outgoing edge, in order
 * @param surveys of those labels and types on which an index has found nothing
 */
public record Subjects(IntList labels, IntList types, List<Survey> surveys) {
  /** In order, at least all the properties that one label's rows or one type's edges have. */
  public record Survey(boolean onEdges, int labelOrType, IntList properties) {
    static Survey read(ByteReader in) {
      return new Survey(in.readBoolean(), in.readVarInt(), readSorted(in));
    }

    void write(ByteWriter out) {
      out.writeBoolean(onEdges);
      out.writeVarInt(labelOrType);
      out.writeIntArray(properties.toIntArray());
    }
  }

  public static Subjects of(IntStream labels, IntStream types) {
    return new Subjects(sorted(labels), sorted(types), List.of());
  }

  public Subjects with(boolean onEdges, int labelOrType, IntCollection properties) {
    Survey survey = new Survey(onEdges, labelOrType, sorted(properties.intStream()));
    Stream<Survey> others =
        surveys.stream().filter(old -> old.onEdges != onEdges || old.labelOrType != labelOrType);
    return new Subjects(labels, types, Stream.concat(others, Stream.of(survey)).toList());
  }

  static Subjects read(ByteReader in) {
    return new Subjects(readSorted(in), readSorted(in), in.readList(Survey::read));
  }

  void write(ByteWriter out) {
    out.writeIntArray(labels.toIntArray());
    out.writeIntArray(types.toIntArray());
    out.writeList(surveys, Survey::write);
  }

  boolean include(boolean onEdges, int labelOrType) {
    return Collections.binarySearch(onEdges ? types : labels, labelOrType) >= 0;
  }

  /** Whether a survey has shown that nothing of the label or type has the property. */
  boolean ruleOut(boolean onEdges, int labelOrType, int property) {
    for (Survey survey : surveys) {
      if (survey.onEdges == onEdges && survey.labelOrType == labelOrType) {
        return property >= 0 && Collections.binarySearch(survey.properties, property) < 0;
      }
    }
    return false;
  }

  private static IntList readSorted(ByteReader in) {
    return sorted(IntStream.of(in.readIntArray()));
  }

  private static IntList sorted(IntStream tokens) {
    return new IntImmutableList(tokens.sorted().toArray());
  }
}
