package keystone.bench.system;

import java.io.IOException;
import java.util.List;
import keystone.bench.load.BoltClient;
import keystone.bench.load.Endpoint;
import keystone.bench.load.Login;
import keystone.bench.workload.Statement;

/** Keystone's proxies, on this machine or on others, for a benchmark that signs in. */
public interface BoltTarget extends Target {
  /** Connections that sign in as each of these in turn. */
  Endpoint endpoint(List<Statement> statements, List<Login> logins) throws IOException;

  BoltClient client(Login login) throws IOException;
}
