package keystone.cli.role;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import keystone.blob.BlobStore;
import keystone.cli.BadFlags;
import keystone.cli.SettingsFlags;
import keystone.cli.Units;
import keystone.model.VertexId;
import keystone.node.StorageServer;
import keystone.node.StorageSettings;
import keystone.node.replica.HistorySettings;
import keystone.runtime.Loop;
import keystone.store.Store;
import keystone.wire.Address;
import keystone.wire.directory.NodeProfile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a storage node. */
@Command(name = "storage", description = "Run a storage node.")
public final class StorageCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "FOLDER",
      description = "Where the write-ahead log and the disk cache are kept.")
  private Path folder;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "Identifies the node in its cluster, across restarts.")
  private String name;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      defaultValue = "",
      description = "Its failure domain. A partition's replicas go to different zones.")
  private String zone;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:7700",
      converter = Units.HostAndPort.class,
      description = "For writes, replication and short reads. Default: ${DEFAULT-VALUE}.")
  private Address listen;

  @Option(
      names = "--read-listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:7701",
      converter = Units.HostAndPort.class,
      description = "For long reads, and all reads of a busy node. Default: ${DEFAULT-VALUE}.")
  private Address readListen;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      converter = Units.HostAndPort.class,
      description =
          "Where others reach --listen. Default: the same, with this machine's name for 0.0.0.0.")
  private @Nullable Address advertised;

  @Option(
      names = "--read-advertise",
      paramLabel = "HOST:PORT",
      converter = Units.HostAndPort.class,
      description = "Where others reach --read-listen. Default: likewise.")
  private @Nullable Address readAdvertised;

  @Option(
      names = "--directory",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      converter = Units.HostAndPort.class,
      description = "The directory's members.")
  private List<Address> directory;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Threads that serve --read-listen. Default: three quarters of the cores.")
  private int threads = Math.max(1, Runtime.getRuntime().availableProcessors() * 3 / 4);

  @Option(
      names = "--memory",
      paramLabel = "BYTES",
      converter = Units.Bytes.class,
      description = "The budget for data, such as 4g. Default: half of the JVM's heap.")
  private long memoryBytes = StorageSettings.defaultMemoryBytes();

  @Option(
      names = "--disk-cache",
      paramLabel = "BYTES",
      defaultValue = "10g",
      converter = Units.Bytes.class,
      description = "Room for local copies of segments; 0 for none. Default: ${DEFAULT-VALUE}.")
  private long diskCacheBytes;

  // Leaves bandwidth to other users of the blob store; the gain was not measured. Off because a
  // node finds its share by itself, and a cap slows cold reads. Set it when the store or the link
  // has a budget that Keystone must keep to. See journal/tiers.md.
  @Option(
      names = "--blob-share",
      paramLabel = "BYTES",
      converter = Units.Bytes.class,
      description = "A cap on this node's blob traffic, in bytes a second. Default: a fair share.")
  private long blobBytesPerSecond;

  @Mixin private SettingsFlags firstSettings;
  @Mixin private BlobOptions blobs;

  @Mixin private MonitorOptions monitor;

  @Override
  public Integer call() throws Exception {
    StorageSettings settings =
        BadFlags.checking(() ->
            new StorageSettings(
                folder,
                new NodeProfile(
                    name,
                    zone,
                    Advertising.of(listen, advertised, "--advertise"),
                    Advertising.of(readListen, readAdvertised, "--read-advertise")),
                listen,
                readListen,
                directory,
                blobs.settings(),
                threads,
                memoryBytes,
                diskCacheBytes,
                blobBytesPerSecond,
                HistorySettings.of(firstSettings.choice())));
    Preloading.modulesOf(
        VertexId.class,
        Loop.class,
        Address.class,
        BlobStore.class,
        Store.class,
        StorageServer.class);
    HeapToucher.start();
    return Roles.serve(() -> monitor.start(() -> StorageServer.start(settings)));
  }
}
