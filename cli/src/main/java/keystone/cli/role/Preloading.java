package keystone.cli.role;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import jdk.internal.access.SharedSecrets;
import jdk.internal.reflect.ConstantPool;

/**
 * Initialises every class of some modules, and resolves the classes that those name, before a
 * server takes any load.
 *
 * <p>The JVM compiles a branch that names an unresolved or uninitialised class as a trap, and a
 * call with one known receiver as a direct one. The first statement of a new kind would undo both,
 * and send the hottest methods back to the interpreter under everybody's load. A lambda that has
 * never been made is a trap too, but only the start-up cache can link one without running it.
 */
final class Preloading {
  private static final String SUFFIX = ".class";

  /** They would bring in hundreds of Lucene's classes, which few databases need. */
  private static final List<String> ON_DEMAND =
      List.of("keystone.model.search.", "keystone.query.fulltext.");

  private Preloading() {}

  /** Each module is named by any one of its classes. */
  static synchronized void modulesOf(Class<?>... members)
      throws IOException, URISyntaxException, ClassNotFoundException {
    for (Class<?> member : members) {
      for (String name : classesIn(moduleOf(member))) {
        resolveClassesNamedBy(Class.forName(name, true, member.getClassLoader()));
      }
    }
  }

  /** Not its code source, which is where the jar lay when the start-up cache was made. */
  private static Path moduleOf(Class<?> member) throws IOException, URISyntaxException {
    URL file = requireNonNull(member.getResource(member.getSimpleName() + SUFFIX));
    return Path.of(
        file.openConnection() instanceof JarURLConnection jar
            ? jar.getJarFileURL().toURI()
            : file.toURI().resolve("../".repeat(member.getPackageName().split("\\.", -1).length)));
  }

  private static void resolveClassesNamedBy(Class<?> type) {
    ConstantPool pool = SharedSecrets.getJavaLangAccess().getConstantPool(type);
    for (int entry = 1; entry < pool.getSize(); entry++) {
      if (namesClass(pool, entry)) {
        pool.getClassAt(entry);
      }
    }
  }

  private static boolean namesClass(ConstantPool pool, int entry) {
    try {
      return pool.getTagAt(entry) == ConstantPool.Tag.CLASS;
    } catch (IllegalArgumentException _) {
      // The JDK has no name for the tag of a dynamic constant.
      return false;
    }
  }

  private static List<String> classesIn(Path module) throws IOException {
    if (Files.isDirectory(module)) {
      try (Stream<Path> files = Files.walk(module)) {
        return classesAmong(files.map(file -> module.relativize(file).toString()));
      }
    }
    try (ZipFile jar = new ZipFile(module.toFile())) {
      return classesAmong(jar.stream().map(ZipEntry::getName));
    }
  }

  private static List<String> classesAmong(Stream<String> files) {
    return files
        .filter(file -> file.endsWith(SUFFIX))
        .map(file -> file.substring(0, file.length() - SUFFIX.length()).replace('/', '.'))
        .filter(name -> ON_DEMAND.stream().noneMatch(name::startsWith))
        .toList();
  }
}
