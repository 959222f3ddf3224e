package keystone.bench.system;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.URI;
import javax.net.ssl.HttpsURLConnection;
import keystone.wire.netty.Security;

/** Calls the HTTP ports of a cluster's processes, as a member if it has certificates. */
public final class HttpPorts {
  /** Longer than a server takes to say that it has hung. */
  private static final int PATIENCE_MILLIS = 30_000;

  private HttpPorts() {}

  public static byte[] call(String method, InetSocketAddress address, String path)
      throws IOException {
    String scheme = Security.isOn() ? "https://" : "http://";
    URI uri = URI.create(scheme + address.getHostString() + ":" + address.getPort() + path);
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection();
    if (connection instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(
          Security.membership().orElseThrow().jdkContext().getSocketFactory());
    }
    connection.setRequestMethod(method);
    connection.setConnectTimeout(PATIENCE_MILLIS);
    connection.setReadTimeout(PATIENCE_MILLIS);
    try (InputStream answer = connection.getInputStream()) {
      return answer.readAllBytes();
    }
  }
}
