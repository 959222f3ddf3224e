package keystone.faults;

import static java.util.stream.Collectors.joining;

import com.sun.tools.attach.AgentInitializationException;
import com.sun.tools.attach.AgentLoadException;
import com.sun.tools.attach.AttachNotSupportedException;
import com.sun.tools.attach.VirtualMachine;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/** Loads {@code keystone.faults.agent} into running JVMs, and gives it orders. */
public final class Agents {
  private static @Nullable Path jar;

  private Agents() {}

  /** Loads the agent ahead of a fault, because that makes the JVM compile some code again. */
  public static void prepare(ProcessHandle process) throws IOException {
    order(process, "prepare");
  }

  /**
   * Lets nothing pass on the connections that one process makes to another, until the result is
   * closed. The other's ports are read from its command line, as {@code keystone up} writes it.
   */
  public static Closeable cut(ProcessHandle from, ProcessHandle to) throws IOException {
    String ports =
        to.info().arguments().stream()
            .flatMap(Arrays::stream)
            .filter(word -> word.startsWith("--listen=") || word.startsWith("--read-listen="))
            .map(word -> word.substring(word.lastIndexOf(':') + 1))
            .collect(joining(" "));
    if (ports.isEmpty()) {
      throw new IOException("process " + to.pid() + " was not started with --listen=HOST:PORT");
    }
    return inflict(from, "CUT " + ports);
  }

  static Closeable inflict(ProcessHandle process, String fault) throws IOException {
    order(process, "start " + fault);
    return () -> {
      if (process.isAlive()) {
        order(process, "end " + fault);
      }
    };
  }

  private static void order(ProcessHandle process, String order) throws IOException {
    try {
      VirtualMachine machine = VirtualMachine.attach(Long.toString(process.pid()));
      try {
        machine.loadAgent(jar().toString(), order);
      } finally {
        machine.detach();
      }
    } catch (AttachNotSupportedException | AgentLoadException | AgentInitializationException e) {
      throw new IOException("process " + process.pid() + " did not take `" + order + "`: " + e, e);
    }
  }

  /** Only a manifest, which points at this code, be that a jar or a folder. */
  private static synchronized Path jar() throws IOException {
    if (jar == null) {
      Manifest manifest = new Manifest();
      Attributes attributes = manifest.getMainAttributes();
      attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
      attributes.put(
          Attributes.Name.CLASS_PATH,
          Agents.class.getProtectionDomain().getCodeSource().getLocation().toString());
      attributes.putValue("Agent-Class", "keystone.faults.agent.Agent");
      attributes.putValue("Can-Retransform-Classes", "true");
      Path file = Files.createTempFile("keystone-faults", ".jar");
      file.toFile().deleteOnExit();
      new JarOutputStream(Files.newOutputStream(file), manifest).close();
      jar = file;
    }
    return jar;
  }
}
