package keystone.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One flat folder of files. Calls block, so cores make the slow ones on an executor. Any thread may
 * call. After a power loss, only what a method here calls durable is sure to remain.
 */
public interface Disk {
  /** The names of all files, sorted. */
  List<String> list() throws IOException;

  /** Opens a file. If there is none, creates an empty one, whose name is durable on return. */
  File open(String name) throws IOException;

  /** Renames atomically and durably, replacing any file of the new name. */
  void rename(String from, String to) throws IOException;

  /** Deletes durably, if the file exists. */
  void delete(String name) throws IOException;

  /** Empty swap space on this disk. This call does not block. */
  SwapSpace newSwapSpace();

  /** An open file. */
  interface File extends AutoCloseable {
    long size() throws IOException;

    /** Fills the buffer, or as much of it as the file has, and returns the number of bytes read. */
    int read(long position, ByteBuffer target) throws IOException;

    /** Writes all of the buffer. Until {@link #force}, a power loss may keep any part of it. */
    void write(long position, ByteBuffer source) throws IOException;

    void truncate(long sizeBytes) throws IOException;

    /** Makes earlier writes and the size durable. After a failure, they may never become so. */
    void force() throws IOException;

    @Override
    void close() throws IOException;
  }
}
