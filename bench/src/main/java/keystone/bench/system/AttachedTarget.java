package keystone.bench.system;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import keystone.bench.graph.GraphCsv;
import keystone.bench.load.BoltClient;
import keystone.bench.load.Endpoint;
import keystone.bench.load.Login;
import keystone.bench.workload.Statement;

/** Servers that someone else started and loaded. Only their addresses are known. */
public record AttachedTarget(Product product, List<InetSocketAddress> addresses, Login login)
    implements BoltTarget {
  @Override
  public void prepare() {}

  @Override
  public void load(GraphCsv files) throws IOException {
    throw new IOException("attached servers must be loaded beforehand");
  }

  @Override
  public void resume() {}

  @Override
  public long storedBytes() {
    return 0;
  }

  @Override
  public Endpoint endpoint(List<Statement> statements) {
    return endpoint(statements, List.of(login));
  }

  @Override
  public Endpoint endpoint(List<Statement> statements, List<Login> logins) {
    return product.endpoint(addresses, statements, logins).through(Transport.current());
  }

  @Override
  public BoltClient client(Login as) {
    return new BoltClient(addresses.getFirst(), as, Transport.current());
  }

  @Override
  public List<ServerProcess> processes() {
    return List.of();
  }

  @Override
  public void close() {}
}
