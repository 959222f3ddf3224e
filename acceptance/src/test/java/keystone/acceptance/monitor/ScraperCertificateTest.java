package keystone.acceptance.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import javax.net.SocketFactory;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import keystone.wire.netty.Security;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A scraper can have a certificate that opens the monitoring port and no other. */
final class ScraperCertificateTest {
  @TempDir Path scratch;

  @Test
  void itOpensOnlyTheMonitoringPort() throws IOException, InterruptedException {
    Path members = scratch.resolve("members");
    Path scrapers = scratch.resolve("scrapers");
    Keystone.run("certificates", "--out", members).succeeded();
    Keystone.run("certificates", "--out", scrapers).succeeded();
    int data = TestCluster.freePort();
    int monitor = TestCluster.freePort();
    while (monitor == data) {
      monitor = TestCluster.freePort();
    }
    ProcessBuilder command =
        new ProcessBuilder(
                Keystone.HOME.resolve("keystone").toString(),
                "blob",
                "--dir=" + scratch.resolve("objects"),
                "--tls=" + members,
                "--listen=127.0.0.1:" + data,
                "--monitor=127.0.0.1:" + monitor,
                "--monitor-trust=" + scrapers.resolve(Security.AUTHORITY_FILE))
            .redirectErrorStream(true)
            .redirectOutput(scratch.resolve("log").toFile());
    command.environment().put("KEYSTONE_NO_BUILD", "1");
    Process service = command.start();
    try {
      Http scraper = new Http(showing(scrapers, members), monitor);
      Patience.await(() -> scraper.get("/ready").status() == 200);
      assertThat(new Http(showing(members, members), data).get("/_stats").status())
          .isNotEqualTo(Http.Response.NONE);
      assertThat(new Http(showing(scrapers, members), data).get("/_stats").status())
          .isEqualTo(Http.Response.NONE);
      assertThat(new Http(showing(members, members), monitor).get("/metrics").status())
          .isEqualTo(Http.Response.NONE);
      assertThat(scraper.get("/metrics").status()).isEqualTo(200);
      assertThat(new Http(monitor).get("/metrics").status()).isEqualTo(Http.Response.NONE);
    } finally {
      service.destroyForcibly().waitFor();
    }
  }

  private static SocketFactory showing(Path own, Path trusted) throws IOException {
    SslContextBuilder client =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(trusted.resolve(Security.AUTHORITY_FILE).toFile())
            .keyManager(
                own.resolve(Security.CERTIFICATE_FILE).toFile(),
                own.resolve(Security.KEY_FILE).toFile());
    return ((JdkSslContext) client.build()).context().getSocketFactory();
  }
}
