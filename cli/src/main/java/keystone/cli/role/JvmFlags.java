package keystone.cli.role;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;

/**
 * Finds the variables behind HotSpot's flags, which it offers no call to set. It goes by the tables
 * in which the JVM describes itself to debuggers, so it assumes no layout.
 */
@SuppressWarnings("restricted")
final class JvmFlags {
  private static final String FLAG = "JVMFlag";

  private final SymbolLookup jvm;

  /** The addresses around the library. Reading a segment itself would cost a fifth of a second. */
  private final ByteBuffer memory;

  private final long base;

  private JvmFlags(SymbolLookup jvm) {
    this.jvm = jvm;
    base = jvm.findOrThrow("gHotSpotVMStructs").address() - (1 << 29);
    memory =
        MemorySegment.ofAddress(base)
            .reinterpret(1 << 30)
            .asByteBuffer()
            .order(ByteOrder.nativeOrder());
  }

  /** The address of each flag whose name starts so. A JVM without those tables has none. */
  static Map<String, MemorySegment> startingWith(String prefix) {
    Path library =
        Path.of(System.getProperty("java.home"), "lib", "server", System.mapLibraryName("jvm"));
    try {
      return new JvmFlags(SymbolLookup.libraryLookup(library, Arena.global())).find(prefix);
    } catch (IllegalArgumentException | NoSuchElementException | IndexOutOfBoundsException _) {
      return Map.of();
    }
  }

  private Map<String, MemorySegment> find(String prefix) {
    long offset = exported("gHotSpotVMStructEntryOffsetOffset");
    long address = exported("gHotSpotVMStructEntryAddressOffset");
    Map<String, Long> fields = entries("Struct", "FieldName");
    long first = word(word(entry(fields, "flags") + address));
    long count = word(word(entry(fields, "numFlags") + address));
    long nameAt = word(entry(fields, "_name") + offset);
    long valueAt = word(entry(fields, "_addr") + offset);
    long type = entry(entries("Type", "TypeName"), FLAG);
    long flagBytes = word(type + exported("gHotSpotVMTypeEntrySizeOffset"));

    Map<String, MemorySegment> found = new HashMap<>();
    for (long flag = first; flag < first + count * flagBytes; flag += flagBytes) {
      long name = word(flag + nameAt);
      if (name != 0 && startsWith(name, prefix)) {
        found.put(text(name), MemorySegment.ofAddress(word(flag + valueAt)));
      }
    }
    return found;
  }

  /** Those entries of a table that describe the type of a flag, by one of their names. */
  private Map<String, Long> entries(String table, String key) {
    String layout = "gHotSpotVM" + table + "Entry";
    long stride = exported(layout + "ArrayStride");
    long typeAt = exported(layout + "TypeNameOffset");
    long keyAt = exported(layout + key + "Offset");
    Map<String, Long> found = new HashMap<>();
    long entry = exported("gHotSpotVM" + table + "s");
    for (long type; (type = word(entry + typeAt)) != 0; entry += stride) {
      if (startsWith(type, FLAG + "\0")) {
        found.put(text(word(entry + keyAt)), entry);
      }
    }
    return found;
  }

  private static long entry(Map<String, Long> entries, String name) {
    Long entry = entries.get(name);
    if (entry == null) {
      throw new NoSuchElementException(name);
    }
    return entry;
  }

  private boolean startsWith(long text, String prefix) {
    for (int i = 0; i < prefix.length(); i++) {
      if (memory.get(indexOf(text + i)) != prefix.charAt(i)) {
        return false;
      }
    }
    return true;
  }

  private long exported(String symbol) {
    return word(jvm.findOrThrow(symbol).address());
  }

  private long word(long address) {
    return memory.getLong(indexOf(address));
  }

  private String text(long address) {
    StringBuilder text = new StringBuilder();
    for (int at = indexOf(address); memory.get(at) != 0; at++) {
      text.append((char) memory.get(at));
    }
    return text.toString();
  }

  private int indexOf(long address) {
    return (int) Objects.checkIndex(address - base, memory.capacity());
  }
}
