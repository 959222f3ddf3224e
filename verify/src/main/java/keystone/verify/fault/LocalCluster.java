package keystone.verify.fault;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.Closeable;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import keystone.verify.fault.Commands.Result;
import keystone.verify.fault.Status.Member;

/** A cluster on this machine, known only through the keystone command and signals. */
public final class LocalCluster implements Closeable {
  private volatile Path home;
  private final Path folder;
  private final Commands keystone;
  private final Thread onExit = new Thread(this::stop);

  /** Keeps a late {@code up} from reviving a cluster that an interrupt has just stopped. */
  private final ReadWriteLock commands = new ReentrantReadWriteLock(true);

  private boolean stopped;

  public LocalCluster(Path home, Path folder) {
    this.home = home;
    this.folder = folder;
    this.keystone = new Commands(home, folder.resolveSibling(""), List.of("--dir=" + folder));
  }

  /** Returns a way to run commands that start no process of the cluster. */
  public Commands commands() {
    return keystone;
  }

  /** Commands, and the processes that they start, are of this build from now on. */
  void switchTo(Path build) {
    home = build;
    keystone.switchTo(build);
  }

  HttpPorts httpPorts() {
    return new HttpPorts(folder.resolve("tls"));
  }

  /** Returns another cluster of the same programs, not yet started. */
  LocalCluster sibling(Path otherFolder) {
    return new LocalCluster(home, otherFolder);
  }

  /** Starts the cluster, and returns its proxies' addresses. */
  public List<String> start(List<String> options) throws IOException, InterruptedException {
    Runtime.getRuntime().addShutdownHook(onExit);
    List<String> command = new ArrayList<>(List.of("up"));
    command.addAll(options);
    Result result = run(command.toArray(String[]::new));
    if (!result.ok()) {
      throw new IOException("the cluster did not start: " + result.output());
    }
    return status().members("proxy").stream().map(Member::address).toList();
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(onExit);
    stop();
  }

  private void stop() {
    commands.writeLock().lock();
    try {
      stopped = true;
      keystone.run(Commands.LIMIT, true, "down");
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("could not stop the cluster in " + folder, e);
    } finally {
      commands.writeLock().unlock();
    }
  }

  Status status() throws IOException, InterruptedException {
    Result result = run(false, "status", "--json");
    if (!result.ok()) {
      throw new IOException("the status command failed, or was interrupted");
    }
    return new Status(new ObjectMapper().readTree(result.output()));
  }

  Result run(String... arguments) throws IOException, InterruptedException {
    return run(true, arguments);
  }

  private Result run(boolean withErrors, String... arguments)
      throws IOException, InterruptedException {
    commands.readLock().lock();
    try {
      if (stopped) {
        throw new IOException("the run was interrupted");
      }
      return keystone.run(Commands.LIMIT, withErrors, arguments);
    } finally {
      commands.readLock().unlock();
    }
  }

  /** Sends one signal to some of the cluster's processes, as nearly at once as can be. */
  static void signal(String signal, List<Member> members) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(List.of("sh", "-c", "kill -" + signal + " \"$@\"", "sh"));
    members.stream().filter(m -> m.pid() > 0).forEach(m -> command.add(Long.toString(m.pid())));
    new ProcessBuilder(command).redirectError(Redirect.DISCARD).start().waitFor();
  }
}
