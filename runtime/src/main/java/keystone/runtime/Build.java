package keystone.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;

/** What this process was built from. */
public final class Build {
  /** The version in {@code pom.xml}. */
  public static final String VERSION = read();

  private Build() {}

  private static String read() {
    try (InputStream in = Objects.requireNonNull(Build.class.getResourceAsStream("version.txt"))) {
      return new String(in.readAllBytes(), UTF_8).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
