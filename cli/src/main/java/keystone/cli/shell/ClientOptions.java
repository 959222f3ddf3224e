package keystone.cli.shell;

import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keystone.cli.BadFlags;
import keystone.cli.CommandFailure;
import keystone.cli.Units;
import keystone.cli.local.ClusterTarget;
import keystone.cli.local.ProxyTarget;
import keystone.wire.Address;
import org.jspecify.annotations.Nullable;
import org.neo4j.driver.AuthToken;
import org.neo4j.driver.AuthTokens;
import org.neo4j.driver.Config;
import org.neo4j.driver.TransactionConfig;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** The flags that {@code query} and {@code shell} share. */
final class ClientOptions {
  private static final Address DEFAULT_PROXY = Address.loopback(7687);

  @Option(names = "--dir", paramLabel = "FOLDER", description = "The folder of a local cluster.")
  private @Nullable Path folder;

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      converter = Units.HostAndPort.class,
      description = "A proxy, in place of --dir (default: 127.0.0.1:7687).")
  private @Nullable Address address;

  @Option(
      names = "--format",
      converter = Format.Named.class,
      description =
          "table, csv for spreadsheets, raw-csv for programs, or json with one object a line (default: table).")
  private Format format = Format.TABLE;

  @Option(
      names = {"-P", "--param"},
      paramLabel = "NAME=VALUE",
      description = "A parameter. Its value is a Cypher expression, such as 42 or \"'text'\".")
  private Map<String, String> parameters = new LinkedHashMap<>();

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      converter = Units.Time.class,
      description = "How long each transaction may last; 0 for no limit (default: the proxy's).")
  private @Nullable Duration timeout;

  @Option(
      names = "--user",
      description = "Sign in, with a password from KEYSTONE_PASSWORD or the terminal.")
  private @Nullable String user;

  @Option(names = "--encrypted", description = "Use TLS, trusting the system's authorities.")
  private boolean encrypted;

  @Option(
      names = "--trust",
      paramLabel = "FILE",
      description = "Use TLS, trusting only the certificates in this PEM file.")
  private @Nullable Path trusted;

  /** Connects. Rows go to {@code out}, and everything else to {@code err}. */
  Interpreter connect(PrintWriter out, PrintWriter err, boolean timed) {
    TransactionConfig config =
        timeout == null
            ? TransactionConfig.empty()
            : TransactionConfig.builder().withTimeout(timeout).build();
    Interpreter interpreter =
        new Interpreter(
            Connection.open(proxies(), credentials(), this::driverConfig, config),
            format,
            out,
            err,
            timed);
    try {
      parameters.forEach(interpreter::setParameter);
      return interpreter;
    } catch (RuntimeException e) {
      interpreter.close();
      throw e;
    }
  }

  /** Runs one statement for a command, and prints its result. */
  void run(CommandSpec command, String text, Map<String, Object> parameters) {
    try (Interpreter interpreter =
        connect(command.commandLine().getOut(), command.commandLine().getErr(), false)) {
      interpreter.runStatement(text, parameters);
    }
  }

  private AuthToken credentials() {
    return user == null
        ? AuthTokens.none()
        : AuthTokens.basic(user, Secrets.password("KEYSTONE_PASSWORD", "Password of " + user));
  }

  private Config driverConfig(ProxyTarget proxy) {
    Config.ConfigBuilder config =
        Config.builder().withEventLoopThreads(1).withTelemetryDisabled(true);
    proxy.userAgent().ifPresent(config::withUserAgent);
    Path authority =
        trusted == null && folder != null
            ? ClusterTarget.authorityOf(folder).orElse(null)
            : trusted;
    if (authority != null) {
      if (!Files.isReadable(authority)) {
        throw new CommandFailure("cannot read " + authority);
      }
      config.withTrustStrategy(
          Config.TrustStrategy.trustCustomCertificateSignedBy(authority.toFile()));
    }
    return (encrypted || authority != null ? config.withEncryption() : config).build();
  }

  private List<ProxyTarget> proxies() {
    if (folder != null && address != null) {
      throw new BadFlags("name the cluster with either --dir or --address, not both");
    }
    return folder != null
        ? ProxyTarget.runningIn(folder)
        : List.of(ProxyTarget.at(address == null ? DEFAULT_PROXY : address));
  }
}
