package keystone.bulk.table;

import dev.hardwood.InputFile;
import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.PhysicalType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A Parquet footer counts a dictionary's text once, but the library copies it for each row. Nothing
 * short of decoding the rows says which entries they use, so all may use the longest.
 */
final class DictionaryPages {
  private static final int MAX_HEADER_BYTES = 1 << 20;

  /** A larger page is not unpacked to be measured, and counts as one entry. */
  private static final int MAX_MEASURED_BYTES = 64 << 20;

  private DictionaryPages() {}

  /** Returns 0 if the column has no dictionary of text or bytes. */
  static long longestEntryBytes(ColumnMetaData column, InputFile file) throws IOException {
    if (column.type() != PhysicalType.BYTE_ARRAY
        && column.type() != PhysicalType.FIXED_LEN_BYTE_ARRAY) {
      return 0;
    }
    Long dictionary = column.dictionaryPageOffset();
    long offset = dictionary != null && dictionary > 0 ? dictionary : column.dataPageOffset();
    int length = (int) Math.min(MAX_HEADER_BYTES, column.totalCompressedSize());
    ThriftCompactReader header = new ThriftCompactReader(file.readRange(offset, length));
    PageHeader page = PageHeaderReader.read(header);
    int entries = page.dictionaryPageHeader() == null ? 0 : page.dictionaryPageHeader().numValues();
    int pageBytes = page.uncompressedPageSize();
    if (entries <= 0) {
      return 0;
    }
    if (column.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY) {
      return pageBytes / entries;
    }
    if (pageBytes > MAX_MEASURED_BYTES) {
      return pageBytes;
    }
    byte[] plain =
        new DecompressorFactory(null)
            .getDecompressor(column.codec())
            .decompress(
                file.readRange(offset + header.getBytesRead(), page.compressedPageSize()),
                pageBytes);
    return longest(ByteBuffer.wrap(plain, 0, pageBytes).order(ByteOrder.LITTLE_ENDIAN), entries);
  }

  /** Each entry is its length and then its bytes. */
  private static long longest(ByteBuffer page, int entries) {
    long longest = 0;
    for (int entry = 0; entry < entries; entry++) {
      long length = Integer.toUnsignedLong(page.getInt());
      page.position(Math.toIntExact(page.position() + length));
      longest = Math.max(longest, length);
    }
    return Integer.BYTES + longest;
  }
}
