package keystone.cli.local;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keystone.runtime.LocalName;

/** Starts a local cluster's processes, and recognises them later. */
record Processes(ClusterFolder folder) {
  private static final String JAVA_OPTIONS = "KEYSTONE_JAVA_OPTIONS";

  /**
   * The member's process, if it runs. An id that another program has since been given is ignored.
   */
  Optional<ProcessHandle> find(Member member) throws IOException {
    Path pidFile = folder.pidFile(member);
    String pid = Files.exists(pidFile) ? Files.readString(pidFile).strip() : "";
    if (!pid.matches("[0-9]{1,18}")) {
      return Optional.empty();
    }
    return ProcessHandle.of(Long.parseLong(pid)).filter(marked(member));
  }

  /** Whether the member runs, even if its command was run again by something other than us. */
  boolean isRunning(Member member) throws IOException {
    return find(member).isPresent() || ProcessHandle.allProcesses().anyMatch(marked(member));
  }

  List<ProcessHandle> findAll(List<Member> members) throws IOException {
    List<ProcessHandle> running = new ArrayList<>();
    for (Member member : members) {
      find(member).ifPresent(running::add);
    }
    return running;
  }

  /** Starts the member through the launcher, which becomes the JVM, so the id stays the same. */
  Process start(Member member, Layout layout) throws IOException {
    Files.createDirectories(folder.dataFolder(member));
    Files.createDirectories(folder.logFile(member).getParent());
    RoleArguments arguments = new RoleArguments(layout, member, folder.dataFolder(member));
    List<String> command = new ArrayList<>();
    // A session of its own keeps the process alive when the terminal closes or gets Ctrl-C.
    Stream.of("/usr/bin/setsid", "/bin/setsid")
        .filter(path -> Files.isExecutable(Path.of(path)))
        .limit(1)
        .forEach(command::add);
    command.add(Path.of(System.getProperty("keystone.home"), "keystone").toString());
    command.addAll(arguments.command());
    folder.certificates().ifPresent(certificates -> command.add("--tls=" + certificates));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(folder.root().toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(folder.logFile(member).toFile()));
    builder.environment().put("KEYSTONE_NO_BUILD", "1");
    builder
        .environment()
        .merge(
            JAVA_OPTIONS,
            marker(member) + " " + arguments.heapOption(),
            (theirs, ours) -> ours + " " + theirs);
    Process process = builder.start();
    Files.writeString(folder.pidFile(member), process.pid() + "\n");
    return process;
  }

  /** The member's {@link LocalName}. A copy of the folder has other names. */
  String nameOf(Member member) throws IOException {
    byte[] place = folder.root().toRealPath().toString().getBytes(StandardCharsets.UTF_8);
    return member.name() + "@" + UUID.nameUUIDFromBytes(place);
  }

  private Predicate<ProcessHandle> marked(Member member) throws IOException {
    String marker = marker(member);
    return process ->
        process.info().arguments().stream().flatMap(Stream::of).anyMatch(marker::equals);
  }

  private String marker(Member member) throws IOException {
    return "-D" + LocalName.PROPERTY + "=" + nameOf(member);
  }
}
