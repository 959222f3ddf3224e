package keystone.verify.fault;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.HttpsURLConnection;

/** Reaches the HTTP ports of a local cluster's processes, as a member if it has certificates. */
record HttpPorts(Path certificates) {
  HttpURLConnection open(String address, String path) throws IOException {
    String scheme = Files.isDirectory(certificates) ? "https://" : "http://";
    HttpURLConnection connection =
        (HttpURLConnection) URI.create(scheme + address + path).toURL().openConnection();
    if (connection instanceof HttpsURLConnection secure) {
      SslContext member =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .keyManager(
                  certificates.resolve("certificate.pem").toFile(),
                  certificates.resolve("key.pem").toFile())
              .trustManager(certificates.resolve("authority.pem").toFile())
              .build();
      secure.setSSLSocketFactory(((JdkSslContext) member).context().getSocketFactory());
      // Members' certificates name no host. The authority's signature is the whole proof.
      secure.setHostnameVerifier((_, _) -> true);
    }
    // The process may be killed before the next request.
    connection.setRequestProperty("Connection", "close");
    return connection;
  }
}
