package keystone.verify.load;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.neo4j.driver.AuthToken;
import org.neo4j.driver.AuthTokens;
import org.neo4j.driver.Config;
import picocli.CommandLine.Option;

/** The flags that let the clients into a cluster that is already running. */
public final class Access {
  @Option(
      names = "--user",
      paramLabel = "NAME",
      description = "With --attach, an administrator, whose password is in KEYSTONE_PASSWORD.")
  private @Nullable String user;

  @Option(
      names = "--trust",
      paramLabel = "FILE",
      description = "With --attach, use TLS, trusting only the certificates in this PEM file.")
  private @Nullable Path trusted;

  public boolean isGiven() {
    return user != null || trusted != null;
  }

  AuthToken token() {
    if (user == null) {
      return AuthTokens.none();
    }
    String password = System.getenv("KEYSTONE_PASSWORD");
    if (password == null) {
      throw new IllegalArgumentException("--user needs its password in KEYSTONE_PASSWORD");
    }
    return AuthTokens.basic(user, password);
  }

  Config.ConfigBuilder config() {
    return trusted == null
        ? Config.builder()
        : Config.builder()
            .withEncryption()
            .withTrustStrategy(
                Config.TrustStrategy.trustCustomCertificateSignedBy(trusted.toFile()));
  }
}
