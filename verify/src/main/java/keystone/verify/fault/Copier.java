package keystone.verify.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keystone.verify.load.Proxies;
import keystone.verify.record.Event.Reply;
import keystone.verify.record.Operation.Audit;
import keystone.verify.record.Promise;
import keystone.verify.record.Recorder;

/**
 * Loads an export, a backup, the history of the cluster or a copy of that into a new one, whatever
 * befalls the first.
 */
public final class Copier implements Proxies.Copies {
  /** Gives the options of {@code up} for a cluster that can take a backup of the source. */
  public interface Shape {
    List<String> forUp() throws IOException;
  }

  private static final Pattern POINT = Pattern.compile("Found the graph of (\\S+)");

  private final LocalCluster source;
  private final SecondRegion far;
  private final Shape shape;
  private final Path folder;
  private final Recorder recorder;
  private final Runnable write;

  /** The write makes the source's archive move on, which shows that it has all earlier ones. */
  public Copier(
      LocalCluster source,
      SecondRegion far,
      Shape shape,
      Path folder,
      Recorder recorder,
      Runnable write) {
    this.write = write;
    this.source = source;
    this.far = far;
    this.shape = shape;
    this.folder = folder;
    this.recorder = recorder;
  }

  /** Backups share a folder, so all but the first are incremental. A fault may fail the copying. */
  @Override
  public Reply read(long id, Audit.Way way, Function<String, Reply> atAddress)
      throws IOException, InterruptedException {
    Path files = folder.resolve(way == Audit.Way.EXPORTED ? "export" : "backups");
    Path data = folder.resolve("cluster");
    Folders.delete(folder.resolve("export"));
    Folders.delete(data);
    Files.createDirectories(folder);
    Commands.Result made =
        switch (way) {
          case EXPORTED -> source.run("export", "--to=" + files);
          case REPLAYED -> awaitArchive(Instant.now());
          case FOLLOWED -> awaitFollower(Instant.now());
          default -> source.run("backup", "--to=" + files, "--keep=2");
        };
    recorder.note("request " + id + " is " + way + ": " + made.ok());
    if (!made.ok()) {
      return Reply.notApplied(id, "NotCopied: " + made.output());
    }
    try (LocalCluster copy = source.sibling(data)) {
      String address = copy.start(shape.forUp()).getFirst();
      Commands.Result loaded =
          switch (way) {
            case EXPORTED -> copy.run("import", "--from=" + files);
            case REPLAYED -> replayInto(copy);
            case FOLLOWED ->
                copy.run("restore", "--to-time=latest", "--source-endpoint=" + far.endpoint());
            default -> copy.run("restore", "--from=" + files);
          };
      Reply reply =
          loaded.ok()
              ? atAddress.apply(address)
              : Reply.notApplied(id, "NotLoaded: " + loaded.output());
      recorder.observe(Promise.COPY, reply.error().isEmpty(), way + ": " + reply.error());
      return reply;
    }
  }

  Commands.Result awaitArchive(Instant time) throws IOException, InterruptedException {
    return awaitPoint(time, () -> source.run("restore", "--check", "--to-time=latest"));
  }

  private Commands.Result awaitFollower(Instant time) throws IOException, InterruptedException {
    far.killFollower();
    return awaitPoint(
        time,
        () -> {
          far.revive();
          return source.run(
              "restore", "--check", "--to-time=latest", "--source-endpoint=" + far.endpoint());
        });
  }

  private interface Check {
    Commands.Result run() throws IOException, InterruptedException;
  }

  private Commands.Result awaitPoint(Instant time, Check check)
      throws IOException, InterruptedException {
    Commands.Result found;
    do {
      write.run();
      found = check.run();
      Matcher point = POINT.matcher(found.output());
      if (point.find() && Instant.parse(point.group(1)).isAfter(time)) {
        return found;
      }
    } while (Duration.between(time, Instant.now()).toMinutes() == 0);
    return new Commands.Result(false, found.output());
  }

  /**
   * A fault may take the source's bucket away meanwhile. The restore must then work when it is run
   * again.
   */
  private Commands.Result replayInto(LocalCluster copy) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(Commands.LIMIT);
    while (true) {
      Status.Member bucket = source.status().members("blob").getFirst();
      Commands.Result result =
          copy.run("restore", "--to-time=latest", "--source-endpoint=http://" + bucket.address());
      boolean wasUp =
          bucket.pid() != 0 && source.status().named(bucket.name()).pid() == bucket.pid();
      if (result.ok() || wasUp || Instant.now().isAfter(deadline)) {
        return result;
      }
    }
  }
}
