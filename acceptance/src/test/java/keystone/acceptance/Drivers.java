package keystone.acceptance;

import java.nio.file.Path;
import java.util.stream.Stream;

/** Runs programs that use the drivers which {@code acceptance/install-drivers} installs. */
final class Drivers {
  private static final Path INSTALLED = Keystone.HOME.resolve("target/drivers");

  private Drivers() {}

  /** The script's path is from the root of the checkout. Returns what it printed. */
  static String python(String script, Object... arguments) {
    return run(INSTALLED.resolve("python/bin/python"), script, arguments);
  }

  static String javaScript(String script, Object... arguments) {
    return run("node", script, arguments);
  }

  private static String run(Object interpreter, String script, Object[] arguments) {
    install();
    Object[] words =
        Stream.concat(Stream.of(Keystone.HOME.resolve(script)), Stream.of(arguments)).toArray();
    return Keystone.runProgram(interpreter, "", words).succeeded().out();
  }

  private static synchronized void install() {
    Keystone.runProgram(Keystone.HOME.resolve("acceptance/install-drivers"), "").succeeded();
  }
}
