package keystone.bench.system;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import keystone.bench.load.BoltCodec;
import keystone.bench.load.Endpoint;
import keystone.bench.load.Login;
import keystone.bench.load.PostgresCodec;
import keystone.bench.workload.Statement;
import keystone.bench.workload.Statements;

/** The systems that can be measured, and how each is spoken to. */
public enum Product {
  KEYSTONE(128),
  NEO4J(8),
  POSTGRES(4);

  private final int connectionsPerCore;

  Product(int connectionsPerCore) {
    this.connectionsPerCore = connectionsPerCore;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /**
   * Keystone batches across waiting requests, so it gets enough connections never to run out. The
   * peers give each busy connection a thread or process, and do better with a small pool.
   */
  public int connections(int serverCores) {
    return connectionsPerCore * Math.min(serverCores, 16);
  }

  public Statements statements() {
    return Statements.of(label());
  }

  public Endpoint endpoint(List<InetSocketAddress> addresses, List<Statement> statements) {
    return endpoint(addresses, statements, List.of(Login.NONE));
  }

  /** The same, where Bolt's connections sign in as each of these in turn. */
  public Endpoint endpoint(
      List<InetSocketAddress> addresses, List<Statement> statements, List<Login> logins) {
    Endpoint endpoint =
        new Endpoint(
            addresses,
            switch (this) {
              case KEYSTONE -> BoltCodec.factory(statements, Map.of(), logins);
              case NEO4J -> BoltCodec.factory(statements, Map.of("db", "neo4j"), logins);
              case POSTGRES -> PostgresCodec.factory(statements);
            });
    return logins.size() > 1 ? endpoint.usedInTurn() : endpoint;
  }
}
