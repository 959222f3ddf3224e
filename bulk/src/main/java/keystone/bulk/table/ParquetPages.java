package keystone.bulk.table;

import dev.hardwood.InputFile;
import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.internal.encoding.DeltaBinaryPackedDecoder;
import dev.hardwood.internal.encoding.RleBitPackingHybridDecoder;
import dev.hardwood.internal.metadata.DataPageHeader;
import dev.hardwood.internal.metadata.DataPageHeaderV2;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import keystone.model.io.ByteReader;

/**
 * What each page of one column of one row group takes once it is decoded. A footer cannot say: it
 * gives only totals, and counts a dictionary's entry, or a prefix that values share, just once.
 * This goes by the pages' headers, and unpacks only those whose header is not enough.
 */
final class ParquetPages {
  /** A larger page is not unpacked to be measured, and counts as the worst that it could be. */
  private static final int MAX_UNPACKED_BYTES = 128 << 20;

  /** A list's item has two levels beside its value. */
  private static final int ITEM_BYTES = 16;

  private static final int LEVELS_AT_A_TIME = 4096;

  /** A page, with how many rows start in it. */
  record Weight(long rows, double bytes) {}

  private final ColumnMetaData chunk;
  private final ColumnSchema column;
  private final List<Weight> weights = new ArrayList<>();
  private long longestEntryBytes;
  private long itemsOfRow;
  private long longestList;

  ParquetPages(ColumnMetaData chunk, ColumnSchema column, InputFile file) throws IOException {
    this.chunk = chunk;
    this.column = column;
    Long dictionary = chunk.dictionaryPageOffset();
    long offset = dictionary != null && dictionary > 0 ? dictionary : chunk.dataPageOffset();
    ByteBuffer pages = file.readRange(offset, Math.toIntExact(chunk.totalCompressedSize())).slice();
    for (long values = 0; values < chunk.numValues(); ) {
      ThriftCompactReader reader = new ThriftCompactReader(pages.slice());
      PageHeader header = PageHeaderReader.read(reader);
      int start = pages.position() + reader.getBytesRead();
      values += add(header, pages.slice(start, header.compressedPageSize()));
      pages.position(start + header.compressedPageSize());
    }
  }

  List<Weight> weights() {
    return weights;
  }

  /** The most items in one row, or 0 if the column is not one of lists. */
  long longestList() {
    return longestList;
  }

  /** Returns how many values the page has. */
  private int add(PageHeader header, ByteBuffer body) throws IOException {
    DataPageHeader first = header.dataPageHeader();
    DataPageHeaderV2 second = header.dataPageHeaderV2();
    int sizeBytes = header.uncompressedPageSize();
    if (first == null && second == null) {
      if (header.dictionaryPageHeader() != null) {
        longestEntryBytes =
            longestEntry(body, sizeBytes, header.dictionaryPageHeader().numValues());
        weights.add(new Weight(0, sizeBytes));
      }
      return 0;
    }
    int values = first != null ? first.numValues() : second.numValues();
    Encoding encoding = first != null ? first.encoding() : second.encoding();
    boolean isList = column.maxRepetitionLevel() > 0;
    boolean sharesPrefixes = encoding == Encoding.DELTA_BYTE_ARRAY;
    // Nothing short of decoding the rows says which entries they use, so all may use the longest.
    boolean usesDictionary =
        encoding == Encoding.RLE_DICTIONARY || encoding == Encoding.PLAIN_DICTIONARY;
    long valueBytes = (isList ? ITEM_BYTES : Long.BYTES) + (usesDictionary ? longestEntryBytes : 0);
    double bytes = Math.max(sizeBytes, (double) values * (double) valueBytes);
    long rows = values;
    if ((isList || sharesPrefixes) && sizeBytes > MAX_UNPACKED_BYTES) {
      bytes += sharesPrefixes ? (double) values * sizeBytes : 0;
      rows = isList ? 0 : values;
      longestList = Math.max(longestList, isList ? values : 0);
    } else if (values > 0 && (isList || sharesPrefixes)) {
      Parts parts = first != null ? partsOf(body, sizeBytes) : partsOf(second, body, sizeBytes);
      rows = isList ? countRows(parts.repetitions, values) : values;
      bytes += sharesPrefixes ? prefixBytes(parts.values, values) : 0;
    }
    weights.add(new Weight(rows, bytes));
    return values;
  }

  /** The values are in an array, from their buffer's position to its limit. */
  private record Parts(ByteBuffer repetitions, ByteBuffer values) {}

  private Parts partsOf(ByteBuffer body, int sizeBytes) throws IOException {
    ByteBuffer page = unpack(body, sizeBytes);
    ByteBuffer repetitions = levels(page, column.maxRepetitionLevel());
    var _ = levels(page, column.maxDefinitionLevel());
    return new Parts(repetitions, page);
  }

  private Parts partsOf(DataPageHeaderV2 header, ByteBuffer body, int sizeBytes)
      throws IOException {
    int levelBytes = header.repetitionLevelsByteLength() + header.definitionLevelsByteLength();
    ByteBuffer packed = body.slice(levelBytes, body.remaining() - levelBytes);
    ByteBuffer values = ByteBuffer.allocate(0);
    if (header.encoding() == Encoding.DELTA_BYTE_ARRAY && packed.hasRemaining()) {
      values = header.isCompressed() ? unpack(packed, sizeBytes - levelBytes) : copyOf(packed);
    }
    return new Parts(body.slice(0, header.repetitionLevelsByteLength()), values);
  }

  /** Takes levels, which follow their length, from the start of a page. */
  private static ByteBuffer levels(ByteBuffer page, int maxLevel) {
    int length = maxLevel == 0 ? 0 : page.getInt();
    ByteBuffer levels = page.duplicate().limit(page.position() + length);
    page.position(levels.limit());
    return levels;
  }

  private long countRows(ByteBuffer repetitions, int values) {
    int bitWidth = Integer.SIZE - Integer.numberOfLeadingZeros(column.maxRepetitionLevel());
    // The decoder gives nothing once it has read its last byte, even in the middle of a run.
    byte[] padded = new byte[repetitions.remaining() + 1];
    repetitions.get(padded, 0, padded.length - 1);
    RleBitPackingHybridDecoder decoder = new RleBitPackingHybridDecoder(padded, bitWidth);
    int[] levels = new int[LEVELS_AT_A_TIME];
    long rows = 0;
    for (int left = values; left > 0; left -= levels.length) {
      int count = Math.min(left, levels.length);
      decoder.readInts(levels, 0, count);
      for (int i = 0; i < count; i++) {
        rows += levels[i] == 0 ? 1 : 0;
        itemsOfRow = levels[i] == 0 ? 1 : itemsOfRow + 1;
        longestList = Math.max(longestList, itemsOfRow);
      }
    }
    return rows;
  }

  /** The values start with their prefixes' lengths, whose third number is how many they are. */
  private static double prefixBytes(ByteBuffer values, int most) throws IOException {
    if (!values.hasRemaining()) {
      return 0;
    }
    ByteReader head = new ByteReader(arrayOf(values), values.position(), values.remaining());
    head.readVarLong();
    head.readVarLong();
    DeltaBinaryPackedDecoder lengths =
        new DeltaBinaryPackedDecoder(arrayOf(values), values.position());
    double bytes = 0;
    for (long left = Math.min(most, head.readVarLong()); left > 0; left--) {
      bytes += Math.max(0, lengths.readInt());
    }
    return bytes;
  }

  /** Returns 0 unless the entries are text or bytes. Each is then its length and its bytes. */
  private long longestEntry(ByteBuffer body, int sizeBytes, int entries) throws IOException {
    if (entries > 0 && chunk.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY) {
      return sizeBytes / entries;
    }
    if (entries <= 0 || chunk.type() != PhysicalType.BYTE_ARRAY) {
      return 0;
    }
    if (sizeBytes > MAX_UNPACKED_BYTES) {
      return sizeBytes;
    }
    ByteBuffer page = unpack(body, sizeBytes);
    long longest = 0;
    for (int entry = 0; entry < entries; entry++) {
      long length = Integer.toUnsignedLong(page.getInt());
      page.position(Math.toIntExact(page.position() + length));
      longest = Math.max(longest, length);
    }
    return Integer.BYTES + longest;
  }

  private ByteBuffer unpack(ByteBuffer packed, int sizeBytes) throws IOException {
    byte[] plain =
        new DecompressorFactory(null).getDecompressor(chunk.codec()).decompress(packed, sizeBytes);
    return ByteBuffer.wrap(plain, 0, sizeBytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static ByteBuffer copyOf(ByteBuffer bytes) {
    return ByteBuffer.allocate(bytes.remaining()).put(bytes).flip();
  }

  @SuppressWarnings("ByteBufferBackingArray") // These wrap whole arrays.
  private static byte[] arrayOf(ByteBuffer buffer) {
    return buffer.array();
  }
}
