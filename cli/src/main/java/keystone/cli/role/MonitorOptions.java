package keystone.cli.role;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import keystone.cli.Units;
import keystone.cli.log.Logs;
import keystone.monitor.metrics.MonitorPort;
import keystone.runtime.Monitored;
import keystone.runtime.Server;
import keystone.wire.Address;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The flags, common to every role, that say how a process is watched. */
final class MonitorOptions {
  // Gives metrics and health checks. Off because it opens another port, whose address only the
  // operator knows. Turn it on wherever a supervisor or a scraper watches the process. Its cost was
  // not measured. See journal/monitoring.md.
  @Option(
      names = "--monitor",
      paramLabel = "HOST:PORT",
      converter = Units.HostAndPort.class,
      description = "Serve /metrics, /health and /ready over HTTP here. Default: nowhere.")
  private @Nullable Address address;

  // Keeps a scraper from holding a certificate that opens the data ports. Off because it needs a
  // second authority. Turn it on whenever a scraper reads a cluster that has --tls. There is
  // nothing to measure. See journal/monitoring.md.
  @Option(
      names = "--monitor-trust",
      paramLabel = "FILE",
      description =
          "With --tls, the authority whose certificates that port takes. Default: the cluster's.")
  private @Nullable Path scrapers;

  @Option(
      names = "--log-format",
      paramLabel = "FORMAT",
      description = "json (the default), one object a line, or text.")
  private Logs.Format logFormat = Logs.Format.JSON;

  @Option(
      names = "--log-level",
      paramLabel = "LEVEL",
      description = "error, warn, info (the default) or debug.")
  private Level logLevel = Level.INFO;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  /** Starts a server under watch, and returns what stops both. */
  <T extends Monitored & AutoCloseable> AutoCloseable start(Callable<T> starter) throws Exception {
    Logs.serve(command.name(), logFormat, logLevel);
    if (address == null) {
      AutoCloseable server = starter.call();
      return () -> stop(server);
    }
    MonitorPort port = MonitorPort.open(address, scrapers);
    T server = starter.call();
    port.started(server);
    return () -> {
      port.stopping();
      try (port) {
        stop(server);
      }
    };
  }

  private static void stop(AutoCloseable server) throws Exception {
    try (server) {
      if (server instanceof Server role) {
        role.handOver();
      }
    }
  }
}
