package keystone.bench.system;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import keystone.bench.host.Cores;
import keystone.bench.host.Programs;

/** The {@code keystone} command of the servers under test, which may be of another release. */
public final class Launcher {
  private final Path file;
  private final Cores cores;
  private volatile boolean built;

  public Launcher(Path file, Cores cores) {
    this.file = file.toAbsolutePath();
    this.cores = cores;
  }

  Launcher on(Cores others) {
    Launcher moved = new Launcher(file, others);
    moved.built = built;
    return moved;
  }

  Cores cores() {
    return cores;
  }

  /** Returns what the command printed. */
  public String run(List<String> words) throws IOException {
    List<String> command = new ArrayList<>(List.of(file.toString()));
    command.addAll(words);
    ProcessBuilder program = new ProcessBuilder(cores.confine(command));
    // These options are the load generator's. The cluster's go through `up`.
    program.environment().remove("KEYSTONE_JAVA_OPTIONS");
    if (built) {
      // A rebuild would swap the jars under running servers.
      program.environment().put("KEYSTONE_NO_BUILD", "1");
    }
    built = true;
    return Programs.run(program);
  }
}
