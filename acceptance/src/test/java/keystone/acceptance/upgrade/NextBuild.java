package keystone.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import keystone.acceptance.Keystone;

/**
 * Makes the release after this one: today's jars, with the classes that {@code next-level.txt}
 * alters compiled anew. It is laid out as a release archive is.
 */
final class NextBuild {
  private static final Path EDITS = Keystone.HOME.resolve("acceptance/next-level.txt");
  private static final Pattern TOKEN = Pattern.compile("\\w+|\\S");

  private NextBuild() {}

  /** Returns the folder that holds its {@code keystone} command. */
  static Path makeIn(Path folder) throws IOException {
    Path home = folder.resolve("next-build");
    Path jars = Files.createDirectories(home.resolve("lib/cli"));
    Files.copy(
        Keystone.HOME.resolve("keystone"),
        home.resolve("keystone"),
        StandardCopyOption.COPY_ATTRIBUTES);
    Path options = Files.createDirectory(home.resolve("jvm"));
    for (Path file : filesUnder(Keystone.HOME.resolve("jvm"))) {
      Files.copy(file, options.resolve(file.getFileName()));
    }
    List<Path> built = new ArrayList<>(filesUnder(Keystone.HOME.resolve("cli/target/lib")));
    built.add(Keystone.HOME.resolve("cli/target/keystone-cli.jar"));
    for (Path jar : built) {
      Files.copy(jar, jars.resolve(jar.getFileName()));
    }
    for (Map.Entry<String, Map<Path, String>> module : editedSources().entrySet()) {
      Path jar =
          filesUnder(jars).stream()
              .filter(file ->
                  ("" + file.getFileName()).endsWith("keystone-" + module.getKey() + ".jar"))
              .findAny()
              .orElseThrow();
      compileInto(jar, module.getValue(), jars, folder.resolve("next-" + module.getKey()));
    }
    return home;
  }

  /** By module, in the order of the edits. */
  private static Map<String, Map<Path, String>> editedSources() throws IOException {
    Map<String, Map<Path, String>> modules = new LinkedHashMap<>();
    for (String block : Files.readString(EDITS).split("\n\n", -1)) {
      List<String> lines = block.lines().filter(line -> !line.startsWith("#")).toList();
      if (lines.isEmpty()) {
        continue;
      }
      Path file = Path.of(lines.getFirst());
      String source = Files.readString(Keystone.HOME.resolve(file));
      for (int at = 1; at < lines.size(); at += 2) {
        Matcher found = ignoringSpaces(lines.get(at).substring(2)).matcher(source);
        assertThat(found.find())
            .as("%s holds the text %s of %s", file, lines.get(at), EDITS)
            .isTrue();
        source = found.replaceFirst(Matcher.quoteReplacement(lines.get(at + 1).substring(2)));
      }
      modules.computeIfAbsent("" + file.getName(0), _ -> new LinkedHashMap<>()).put(file, source);
    }
    return modules;
  }

  private static Pattern ignoringSpaces(String text) {
    return Pattern.compile(
        TOKEN
            .matcher(text)
            .results()
            .map(MatchResult::group)
            .map(Pattern::quote)
            .collect(Collectors.joining("\\s*")));
  }

  private static void compileInto(Path jar, Map<Path, String> sources, Path jars, Path scratch)
      throws IOException {
    Path classes = Files.createDirectories(scratch.resolve("classes"));
    String classPath =
        filesUnder(jars).stream()
            .map(Path::toString)
            .collect(Collectors.joining(File.pathSeparator));
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-nowarn", "-cp", classPath, "-d", "" + classes));
    for (Map.Entry<Path, String> source : sources.entrySet()) {
      arguments.add(
          ""
              + Files.writeString(
                  scratch.resolve(source.getKey().getFileName()), source.getValue()));
    }
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int status =
        ToolProvider.getSystemJavaCompiler()
            .run(null, errors, errors, arguments.toArray(String[]::new));
    assertThat(status).as(errors.toString(StandardCharsets.UTF_8)).isZero();
    try (FileSystem archive = FileSystems.newFileSystem(jar)) {
      for (Path compiled : filesUnder(classes)) {
        Files.copy(
            compiled,
            archive.getPath("" + classes.relativize(compiled)),
            StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  private static List<Path> filesUnder(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.filter(Files::isRegularFile).toList();
    }
  }
}
