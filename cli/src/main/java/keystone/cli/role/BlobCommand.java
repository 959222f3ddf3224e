package keystone.cli.role;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import keystone.blob.s3.Keys;
import keystone.blob.service.BlobServer;
import keystone.blob.service.BlobSettings;
import keystone.blob.service.Faults;
import keystone.cli.BadFlags;
import keystone.cli.Units;
import keystone.wire.Address;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the local blob service. */
@Command(name = "blob", description = "Run an S3-compatible service over a folder.")
public final class BlobCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "FOLDER",
      description = "Where objects are kept.")
  private Path folder;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:9000",
      converter = Units.HostAndPort.class,
      description = "Beyond loopback it needs --tls. Default: ${DEFAULT-VALUE}.")
  private Address listen;

  // This option and the next two make the local service as slow and as unreliable as a real object
  // store. They only do harm, so they are off, and there is no gain to measure. Turn them on in
  // tests and benchmarks, such as those of journal/tiers.md.
  @Option(
      names = "--latency",
      paramLabel = "MEDIAN,P99",
      hideParamSyntax = true,
      split = ",",
      defaultValue = "0",
      converter = Units.Time.class,
      description = "A delay before each reply, such as 25ms,120ms.")
  private List<Duration> latency;

  @Option(
      names = "--bandwidth",
      paramLabel = "BYTES",
      converter = Units.Bytes.class,
      description = "A cap on bytes a second, in all, such as 20m.")
  private long bytesPerSecond;

  @Option(
      names = "--error-rate",
      paramLabel = "SHARE",
      description = "The share of requests to answer with 503, from 0 to 1.")
  private double errorRate;

  // Makes the service check signatures as S3 does. Off because every client then needs the file
  // too. Turn it on to try out credentials before using a real bucket. Its cost was not measured.
  // See journal/blob-client.md.
  @Option(
      names = "--credentials",
      paramLabel = "FILE",
      description = {
        "Refuse requests that are not signed with these.",
        CredentialsFile.DESCRIPTION
      })
  private @Nullable Path credentialsFile;

  @Mixin private MonitorOptions monitor;

  @Override
  public Integer call() throws Exception {
    if (latency.size() > 2) {
      throw new BadFlags("--latency takes a median and a p99, such as 25ms,120ms");
    }
    Faults faults =
        BadFlags.checking(() ->
            new Faults(
                latency.getFirst().toNanos() / 1e6,
                latency.getLast().toNanos() / 1e6,
                bytesPerSecond,
                errorRate));
    Keys keys = credentialsFile == null ? null : new CredentialsFile(credentialsFile, null).read();
    BlobSettings settings =
        new BlobSettings(
            folder,
            listen,
            faults,
            keys == null ? null : new BlobSettings.Credentials(keys.accessKey(), keys.secretKey()));
    return Roles.serve(() -> monitor.start(() -> BlobServer.start(settings)));
  }
}
