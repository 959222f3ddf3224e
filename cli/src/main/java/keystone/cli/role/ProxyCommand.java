package keystone.cli.role;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import keystone.cli.BadFlags;
import keystone.cli.Units;
import keystone.cypher.Cypher;
import keystone.model.VertexId;
import keystone.monitor.page.StatusPage;
import keystone.proxy.ProxyServer;
import keystone.proxy.ProxySettings;
import keystone.proxy.transaction.TransactionLimits;
import keystone.query.QueryEngine;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.netty.Security;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a proxy in the foreground. */
@Command(name = "proxy", description = "Runs a proxy, which applications reach through Bolt.")
public final class ProxyCommand implements Callable<Integer> {
  @Option(names = "--name", description = "Tells this process from others in a process list.")
  private String name = "proxy";

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      converter = Units.HostAndPort.class,
      description = "Where to take Bolt connections (default: ${DEFAULT-VALUE}).")
  private Address listen = Address.loopback(7687);

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      converter = Units.HostAndPort.class,
      description =
          "The address that drivers are sent to (default: --listen, with this machine's name for 0.0.0.0).")
  private @Nullable Address advertised;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "HOST:PORT",
      split = ",",
      converter = Units.HostAndPort.class,
      description = "The directory's members.")
  private List<Address> directory;

  @Option(
      names = "--threads",
      description = "How many loops run queries (default: three quarters of the cores).")
  private int threads = Math.max(1, Runtime.getRuntime().availableProcessors() * 3 / 4);

  @Option(
      names = "--query-memory",
      paramLabel = "SIZE",
      converter = Units.Bytes.class,
      description = "Memory for all transactions; one may take half (default: half the heap).")
  private long memoryBytes = Runtime.getRuntime().maxMemory() / 2;

  @Option(
      names = "--transaction-timeout",
      paramLabel = "TIME",
      converter = Units.Time.class,
      description = "For a transaction whose client sets none; 0 for no limit (default: 5m).")
  private Duration timeout = Duration.ofMillis(TransactionLimits.DEFAULT.defaultTimeoutMillis());

  @Option(
      names = "--silence-timeout",
      paramLabel = "TIME",
      converter = Units.Time.class,
      description =
          "How long drivers wait for this proxy if it is paused or cut off (default: 20s).")
  private Duration silence = Duration.ofSeconds(ProxySettings.DEFAULT_SILENCE_SECONDS);

  @Option(
      names = "--max-running",
      paramLabel = "COUNT",
      description =
          "The most statements that each thread runs at once (default: ${DEFAULT-VALUE}).")
  private int runningPerLoop = TransactionLimits.DEFAULT.runningPerLoop();

  // Protects clients' passwords and data. Off because it needs a certificate that clients trust.
  // Turn it on when clients are on other machines. With --tls too it costs 6 to 10% more CPU; alone
  // it was not measured. See journal/tls.md.
  @Option(
      names = "--bolt-certificate",
      paramLabel = "FILE",
      description =
          "A PEM certificate chain, which turns on TLS for clients (default: the one in --tls, if any).")
  private @Nullable Path certificate;

  @Option(names = "--bolt-key", paramLabel = "FILE", description = "Its PKCS #8 key, in PEM.")
  private @Nullable Path key;

  // Shows the cluster's state in a browser. Off because it opens another port, though `up` turns it
  // on. Turn it on for a proxy that operators reach. Its cost was not measured. See
  // journal/monitoring.md.
  @Option(
      names = "--page",
      paramLabel = "HOST:PORT",
      converter = Units.HostAndPort.class,
      description =
          "Where to serve the status page and the Query API, under Bolt's sign-in and TLS (default: nowhere).")
  private @Nullable Address page;

  // Lets tools that run in a browser connect. Off because a page of that site can then do all that
  // its visitor can. Turn it on for the site that serves such a tool. There is nothing to measure.
  // See journal/web-access.md.
  @Option(
      names = "--allow-origin",
      paramLabel = "ORIGIN",
      split = ",",
      converter = Units.Origin.class,
      description =
          "A site whose pages may use Bolt over WebSocket and the Query API, such as https://tools.example.com.")
  private List<String> allowedOrigins = List.of();

  // Release 0.3 had it, and an upgrade restarts a proxy with the flags that it has.
  @Option(names = "--relays", hidden = true)
  private @Nullable String relays;

  @Mixin private MonitorOptions monitor;

  @Override
  public Integer call() throws Exception {
    if ((certificate == null) != (key == null)) {
      throw new BadFlags("--bolt-certificate and --bolt-key go together");
    }
    if (threads < 1 || runningPerLoop < 1) {
      throw new BadFlags(name + ": --threads and --max-running must be at least 1");
    }
    if (silence.toSeconds() < 1 || silence.toHours() > 24) {
      throw new BadFlags(name + ": --silence-timeout must be from 1s to 24h");
    }
    if (relays != null) {
      LoggerFactory.getLogger(ProxyCommand.class)
          .warn("--relays no longer has any effect, so remove it");
    }
    ProxySettings settings =
        new ProxySettings(
            listen,
            Advertising.of(listen, advertised, "--advertise"),
            directory,
            threads,
            new TransactionLimits(memoryBytes, timeout.toMillis(), runningPerLoop),
            (int) silence.toSeconds(),
            certificate == null || key == null
                ? Security.boltCertificates().map(ProxyCommand::certificateIn).orElse(null)
                : new ProxySettings.Certificate(certificate, key),
            Set.copyOf(allowedOrigins));
    Preloading.modulesOf(
        VertexId.class,
        Loop.class,
        Address.class,
        Cypher.class,
        QueryEngine.class,
        ProxyServer.class);
    HeapToucher.start();
    return Roles.serve(() -> monitor.start(() -> start(settings)));
  }

  private ProxyServer start(ProxySettings settings) {
    ProxyServer server = ProxyServer.start(settings);
    if (page != null) {
      StatusPage.open(page, server, settings);
    }
    return server;
  }

  private static ProxySettings.Certificate certificateIn(Path folder) {
    return new ProxySettings.Certificate(
        folder.resolve(Security.BOLT_CERTIFICATE_FILE), folder.resolve(Security.BOLT_KEY_FILE));
  }
}
