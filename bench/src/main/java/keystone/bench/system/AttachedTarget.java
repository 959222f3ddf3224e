package keystone.bench.system;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import keystone.bench.graph.GraphCsv;
import keystone.bench.load.BoltClient;
import keystone.bench.load.BoltCodec;
import keystone.bench.load.Endpoint;
import keystone.bench.load.Login;
import keystone.bench.workload.Statement;

/** Servers that someone else started and loaded. Only their addresses are known. */
public record AttachedTarget(Product product, List<InetSocketAddress> addresses)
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
    return product.endpoint(addresses, statements);
  }

  @Override
  public Endpoint endpoint(List<Statement> statements, List<Login> logins) {
    Endpoint endpoint = new Endpoint(addresses, BoltCodec.factory(statements, Map.of(), logins));
    return logins.size() > 1 ? endpoint.usedInTurn() : endpoint;
  }

  @Override
  public BoltClient client(Login login) {
    return new BoltClient(addresses.getFirst()).as(login);
  }

  @Override
  public List<ServerProcess> processes() {
    return List.of();
  }

  @Override
  public void close() {}
}
