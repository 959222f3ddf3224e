package keystone.store.manifest;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.model.catalog.IndexType;
import keystone.model.catalog.TimeProperty;
import keystone.model.change.Change;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Names a segment, and says enough to open it with one ranged read.
 *
 * @param footerBytes the size of the footer, with which the object ends
 * @param version nothing in the segment is newer; for an import, its commit version
 * @param earlierLayout a digest of all the time properties that it was written under. It counts
 *     only while the segment has no {@link TimeNotes}
 * @param contents absent from version 1 of the encoding
 * @param indexFiles the files that index this segment, one for each index that has reached it and
 *     that it may have something for
 * @param subjects the labels and edge types that it has, or null until an index has asked. Absent
 *     from versions 1 and 2, which have an empty file for each of the other indexes
 * @param span absent before version 5
 */
public record SegmentRef(
    String name,
    long sizeBytes,
    int footerBytes,
    long version,
    Age age,
    int earlierLayout,
    Contents contents,
    List<IndexFile> indexFiles,
    @Nullable Subjects subjects,
    Span span) {
  /** About what a replica holds for each index file, beside its contents. */
  public static final int INDEX_FILE_BYTES = 800;

  /** About what a replica holds for a reference, or an index file's, that has no handle. */
  private static final int UNOPENED_BYTES = 300;

  private static final int FORMAT_VERSION = 6;
  private static final Age[] AGES = Age.values();

  /** An inline file is in the manifest and in the log, and its footer is decoded. */
  private static final int INLINE_COPIES = 3;

  /** Which edges a segment holds, as a hint for what is worth keeping in memory. */
  public enum Age {
    /** Edges of any age: an import, or a merge where no type has a recent window. */
    ANY,
    /** Changes from flushes. */
    FRESH,
    /** The edges in their type's recent window, and their vertices. */
    RECENT,
    /** What is left when the recent part has been taken out. */
    OLD
  }

  /**
   * What jobs need to know of a segment without opening it.
   *
   * @param rows vertices' rows and halves of edges
   * @param tombstones each hides a row of an older segment
   * @param largestRowBytes of any vertex
   * @param times null if an earlier release wrote it, until it has been surveyed
   * @param writtenMillis when a flush or merge wrote its oldest rows. It is 0 for an import, and
   *     {@link #EARLIER_RELEASE} before version 3 of the encoding. It decides no answer
   */
  public record Contents(
      long rows,
      long tombstones,
      int largestPageBytes,
      int largestRowBytes,
      @Nullable TimeNotes times,
      Hiding hiding,
      long writtenMillis) {

    public static final long EARLIER_RELEASE = -1;

    /** Those of a segment that release 0.1.0 wrote. */
    public static final Contents UNKNOWN =
        new Contents(0, 0, 0, 0, null, Hiding.EVER, EARLIER_RELEASE);

    public boolean isKnown() {
      return largestPageBytes > 0;
    }

    Contents with(TimeNotes notes) {
      return new Contents(
          rows, tombstones, largestPageBytes, largestRowBytes, notes, hiding, writtenMillis);
    }

    Contents with(Hiding other, long millis) {
      return new Contents(
          rows, tombstones, largestPageBytes, largestRowBytes, times, other, millis);
    }

    private static @Nullable TimeNotes readTimes(ByteReader in, int format) {
      if (format >= 4) {
        return in.readOptional(TimeNotes::read);
      }
      for (int left = in.readCount(); left > 0; left--) {
        TimeSpread.skipEarlier(in);
      }
      return null;
    }

    static Contents read(ByteReader in, int format) {
      return new Contents(
          in.readVarLong(),
          in.readVarLong(),
          in.readVarInt(),
          in.readVarInt(),
          readTimes(in, format),
          Hiding.read(in),
          format < 3 ? EARLIER_RELEASE : in.readSignedVarLong());
    }

    void write(ByteWriter out) {
      out.writeVarLong(rows);
      out.writeVarLong(tombstones);
      out.writeVarInt(largestPageBytes);
      out.writeVarInt(largestRowBytes);
      out.writeOptional(times, TimeNotes::write);
      hiding.write(out);
      out.writeSignedVarLong(writtenMillis);
    }
  }

  /**
   * The file of one index over one segment. It repeats the index's definition, so that a read needs
   * no catalog to use it.
   *
   * @param type absent before version 6, as is the mark
   * @param mark for a file of terms, the mark of the only rows that it holds, or {@link
   *     Catalog#UNKNOWN}
   * @param properties for a file of terms, as a {@link keystone.model.search.Search} names them
   * @param name empty if no object was made: the file is inline, or the segment has nothing of the
   *     label or type
   * @param inline all of a file that is too small to be worth an object, or else nothing
   */
  public record IndexFile(
      int indexId,
      boolean onEdges,
      int labelOrType,
      IndexType type,
      int mark,
      List<Integer> properties,
      String name,
      long sizeBytes,
      int footerBytes,
      ByteBuffer inline) {
    private static final ByteBuffer NOT_INLINE = ByteBuffer.allocate(0);

    public static IndexFile of(Index index, String name, long sizeBytes, int footerBytes) {
      return of(index, Catalog.UNKNOWN, index.properties(), name, sizeBytes, footerBytes);
    }

    public static IndexFile of(
        Index index,
        int mark,
        List<Integer> properties,
        String name,
        long sizeBytes,
        int footerBytes) {
      return new IndexFile(
          index.id(),
          index.onEdges(),
          index.labelOrType(),
          index.type(),
          mark,
          properties,
          name,
          sizeBytes,
          footerBytes,
          NOT_INLINE);
    }

    public boolean isEmpty() {
      return sizeBytes == 0;
    }

    public boolean isObject() {
      return !name.isEmpty();
    }

    public boolean isInline() {
      return inline.hasRemaining();
    }

    /** The caller must not change them. */
    @SuppressWarnings("ByteBufferBackingArray") // It wraps a whole array, to compare by content.
    public byte[] inlineBytes() {
      return inline.array();
    }

    /** The same file, with these bytes of its own in place of an object. */
    public IndexFile inlined(byte[] bytes) {
      return new IndexFile(
          indexId,
          onEdges,
          labelOrType,
          type,
          mark,
          properties,
          "",
          sizeBytes,
          footerBytes,
          ByteBuffer.wrap(bytes));
    }

    IndexFile named(String other) {
      return new IndexFile(
          indexId,
          onEdges,
          labelOrType,
          type,
          mark,
          properties,
          other,
          sizeBytes,
          footerBytes,
          inline);
    }

    static IndexFile read(ByteReader in, int format) {
      IndexFile file =
          new IndexFile(
              in.readVarInt(),
              in.readBoolean(),
              in.readVarInt(),
              format < 6 ? IndexType.RANGE : IndexType.read(in),
              format < 6 ? Catalog.UNKNOWN : in.readVarInt() - 1,
              in.readList(ByteReader::readVarInt),
              in.readString(),
              in.readVarLong(),
              in.readVarInt(),
              NOT_INLINE);
      return file.isEmpty() || file.isObject() ? file : file.inlined(in.readBytes());
    }

    void write(ByteWriter out) {
      out.writeVarInt(indexId);
      out.writeBoolean(onEdges);
      out.writeVarInt(labelOrType);
      type.write(out);
      out.writeVarInt(mark + 1);
      out.writeList(properties, (token, to) -> to.writeVarInt(token));
      out.writeString(name);
      out.writeVarLong(sizeBytes);
      out.writeVarInt(footerBytes);
      if (isInline()) {
        out.writeBytes(inlineBytes());
      }
    }
  }

  /** One that no index has asked about. */
  public SegmentRef(
      String name,
      long sizeBytes,
      int footerBytes,
      long version,
      Age age,
      int earlierLayout,
      Contents contents,
      List<IndexFile> indexFiles) {
    this(
        name,
        sizeBytes,
        footerBytes,
        version,
        age,
        earlierLayout,
        contents,
        indexFiles,
        null,
        Span.WHOLE);
  }

  public static SegmentRef read(ByteReader in) {
    int format = in.readFormat("a segment reference", FORMAT_VERSION);
    return new SegmentRef(
        in.readString(),
        in.readVarLong(),
        in.readVarInt(),
        in.readVarLong(),
        in.readEnum(AGES),
        in.readInt(),
        format == 1 ? Contents.UNKNOWN : Contents.read(in, format),
        in.readList(from -> IndexFile.read(from, format)),
        format < 3 ? null : in.readOptional(Subjects::read),
        format < 5 ? Span.WHOLE : Span.read(in));
  }

  public static SegmentRef of(Change.AttachSegment attach) {
    return read(new ByteReader(attach.segment()));
  }

  public void write(ByteWriter out) {
    out.writeByte(FORMAT_VERSION);
    out.writeString(name);
    out.writeVarLong(sizeBytes);
    out.writeVarInt(footerBytes);
    out.writeVarLong(version);
    out.writeEnum(age);
    out.writeInt(earlierLayout);
    contents.write(out);
    out.writeList(indexFiles, IndexFile::write);
    out.writeOptional(subjects, Subjects::write);
    span.write(out);
  }

  /** The change that adds this segment to the partition of one of its vertices. */
  public Change.AttachSegment attachment(VertexId anyVertex) {
    ByteWriter out = new ByteWriter();
    write(out);
    return new Change.AttachSegment(anyVertex, out.toArray());
  }

  /** Whether it is as an import or a restore made it, so that all of it has one version. */
  public boolean isImported() {
    return BucketLayout.isImported(name);
  }

  /** No vertex's row in it is larger. */
  public long largestRowBytes() {
    return contents.isKnown() ? contents.largestRowBytes : sizeBytes;
  }

  public SegmentRef at(long newVersion) {
    return at(newVersion, contents.hiding);
  }

  public SegmentRef at(long newVersion, Hiding hiding) {
    return with(newVersion, contents.with(hiding.atTheLatest(newVersion), contents.writtenMillis));
  }

  SegmentRef writtenAt(long epochMillis) {
    return with(version, contents.with(contents.hiding, epochMillis));
  }

  /** Whether its notes have the times of a time property. */
  public boolean notes(TimeProperty time) {
    return contents.times != null && contents.times.cover(time);
  }

  public SegmentRef with(TimeNotes notes) {
    return with(version, contents.with(notes));
  }

  private SegmentRef with(long newVersion, Contents other) {
    return new SegmentRef(
        name,
        sizeBytes,
        footerBytes,
        newVersion,
        age,
        earlierLayout,
        other,
        indexFiles,
        subjects,
        span);
  }

  public SegmentRef with(@Nullable Subjects found) {
    return new SegmentRef(
        name,
        sizeBytes,
        footerBytes,
        version,
        age,
        earlierLayout,
        contents,
        indexFiles,
        found,
        span);
  }

  public SegmentRef with(Span other) {
    return new SegmentRef(
        name,
        sizeBytes,
        footerBytes,
        version,
        age,
        earlierLayout,
        contents,
        indexFiles,
        subjects,
        other);
  }

  public SegmentRef with(Hiding hiding) {
    return with(version, contents.with(hiding, contents.writtenMillis));
  }

  /** The hashes that are read from it, or null if there is none. Its other rows do not count. */
  public @Nullable HashRange live() {
    return span.live();
  }

  public SegmentRef withIndexFiles(List<IndexFile> files) {
    return new SegmentRef(
        name,
        sizeBytes,
        footerBytes,
        version,
        age,
        earlierLayout,
        contents,
        List.copyOf(files),
        subjects,
        span);
  }

  /** Whether it is known to have nothing of a label, or no outgoing edge of a type. */
  public boolean lacks(boolean onEdges, int labelOrType) {
    return subjects != null && !subjects.include(onEdges, labelOrType);
  }

  /** Whether it is known that nothing of a label or a type has the property here. */
  public boolean lacks(boolean onEdges, int labelOrType, int property) {
    return lacks(onEdges, labelOrType)
        || (subjects != null && subjects.ruleOut(onEdges, labelOrType, property));
  }

  /** Whether an index would have no entry for it, and so has no file. */
  public boolean hasNothingFor(Index index) {
    // Terms may come from any of its properties, or from keys, which no survey lists.
    return index.type().hasTerms()
        ? lacks(index.onEdges(), index.labelOrType())
        : lacks(index.onEdges(), index.labelOrType(), index.properties().getFirst());
  }

  /** About what its index files take in a replica's manifest and log, and in their handles. */
  public long indexMemoryBytes() {
    long bytes = 0;
    for (IndexFile file : indexFiles) {
      bytes += INDEX_FILE_BYTES + INLINE_COPIES * (long) file.inline.remaining();
    }
    return bytes;
  }

  /** About what it takes in a replica's manifest and log, until it is opened. */
  public long unopenedBytes() {
    return UNOPENED_BYTES
        + indexFiles.stream()
            .mapToLong(file -> UNOPENED_BYTES + 2L * file.inline.remaining())
            .sum();
  }

  /** Whether an index needs nothing more of it. */
  public boolean isIndexedBy(Index index) {
    return hasNothingFor(index) || indexFile(index.id()) != null;
  }

  /** The same segment and index files, as copied to other names. */
  public SegmentRef renamed(UnaryOperator<String> newName) {
    List<IndexFile> files =
        indexFiles.stream()
            .map(file -> file.isObject() ? file.named(newName.apply(file.name)) : file)
            .toList();
    return new SegmentRef(
        newName.apply(name),
        sizeBytes,
        footerBytes,
        version,
        age,
        earlierLayout,
        contents,
        files,
        subjects,
        span);
  }

  /** Whether one of its files can be trusted. One that cannot is never read, and is built again. */
  public boolean isWhole(IndexFile file) {
    return !KeyTermFiles.mayLackKeys(this, file);
  }

  /** An index's file, if it has a whole one. */
  public @Nullable IndexFile indexFile(long indexId) {
    for (IndexFile file : indexFiles) {
      if (file.indexId == indexId && isWhole(file)) {
        return file;
      }
    }
    return null;
  }

  /** The segment and its index files. */
  public List<String> objectNames() {
    List<String> names = new ArrayList<>(List.of(name));
    indexFiles.stream().filter(IndexFile::isObject).forEach(file -> names.add(file.name));
    return names;
  }
}
