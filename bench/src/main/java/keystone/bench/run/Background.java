package keystone.bench.run;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** What the servers do beside the requests. A run holds only if that keeps advancing. */
public interface Background extends Closeable {
  Background NONE = () -> List::of;

  /** Follows the work through one run. */
  interface Watch {
    /** Called as the run ends. Returns a sentence for each kind of work that stalled in it. */
    List<String> stalls() throws IOException;
  }

  /** Called as a run begins. */
  Watch watch() throws IOException;

  @Override
  default void close() throws IOException {}
}
