package keystone.store.manifest;

import java.util.List;
import java.util.stream.Stream;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.history.ChangeFileRef;

/**
 * What a manifest keeps for the archive.
 *
 * @param since every commit after this version, and up to the manifest's, is in the spills (A7)
 * @param spills oldest first. They are the archive's objects, and are deleted with it
 * @param imports those that a restore may yet replay, so that no merge may delete their objects
 *     (A8)
 */
public record KeptHistory(long since, List<ChangeFileRef> spills, List<Import> imports) {
  public static final KeptHistory NONE = new KeptHistory(0, List.of(), List.of());

  /** The objects of a segment that was attached at a version. */
  public record Import(long version, List<String> objects) {}

  /** This with what a later flush adds. */
  KeptHistory followedBy(KeptHistory next) {
    return new KeptHistory(
        Math.max(since, next.since),
        Stream.concat(
                spills.stream().filter(spill -> spill.through() > next.since), next.spills.stream())
            .toList(),
        Stream.concat(imports.stream(), next.imports.stream()).toList());
  }

  /** The version of the oldest import, or the largest number if there is none. */
  public long firstImportVersion() {
    long first = Long.MAX_VALUE;
    for (Import each : imports) {
      first = Math.min(first, each.version);
    }
    return first;
  }

  public boolean hasImportThrough(long version) {
    return !imports.isEmpty() && imports.stream().anyMatch(each -> each.version <= version);
  }

  public KeptHistory withoutImportsThrough(long version) {
    return new KeptHistory(
        since, spills, imports.stream().filter(each -> each.version > version).toList());
  }

  static KeptHistory read(ByteReader in) {
    return new KeptHistory(
        in.readVarLong(),
        in.readList(ChangeFileRef::read),
        in.readList(from -> new Import(from.readVarLong(), from.readList(ByteReader::readString))));
  }

  void write(ByteWriter out) {
    out.writeVarLong(since);
    out.writeList(spills, ChangeFileRef::write);
    out.writeList(
        imports,
        (each, to) -> {
          to.writeVarLong(each.version);
          to.writeList(each.objects, (name, into) -> into.writeString(name));
        });
  }
}
