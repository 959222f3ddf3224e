package keystone.cli.security;

import java.nio.file.Path;
import keystone.wire.netty.Security;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The flags that set the process's {@link Security}. Every subcommand inherits them. */
public final class SecurityOptions {
  // Encrypts inner traffic, and admits only the cluster's processes. Off because it needs
  // certificates, and with clients' TLS costs 6 to 10% more CPU. Turn it on for any cluster on
  // several machines. See journal/tls.md.
  @Option(
      names = "--tls",
      paramLabel = "FOLDER",
      scope = ScopeType.INHERIT,
      description = "Certificates for mutual TLS between Keystone's processes.")
  private @Nullable Path certificates;

  // Spares a cluster on several machines its certificates, and the 6 to 10% of CPU that TLS costs.
  // Off because whoever reaches an inner port can then read and change all data. Use it only on a
  // network where every host is trusted. See journal/tls.md for the cost.
  @Option(
      names = "--insecure",
      scope = ScopeType.INHERIT,
      description = "Listen beyond loopback even on ports that check nobody's identity.")
  private boolean insecure;

  /** Call it before the command opens any socket. */
  public void apply() {
    if (certificates != null) {
      Security.useCertificates(certificates);
    }
    if (insecure) {
      Security.allowInsecure();
    }
  }
}
