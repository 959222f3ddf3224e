package keystone.bench.teams;

import java.io.IOException;
import java.util.List;
import keystone.bench.load.Login;
import keystone.bench.system.BoltTarget;

/** A user whose privileges cover the workload's labels and types, but for one property. */
public final class LimitedUser {
  private static final Tenants ONE = new Tenants(1);
  public static final Login ADMIN = ONE.admin();

  private LimitedUser() {}

  public static Login enrol(BoltTarget cluster) throws IOException {
    ONE.enrol(cluster);
    Login user = ONE.logins(1, false).getFirst();
    for (String command :
        List.of(
            "CREATE OR REPLACE ROLE limited",
            "GRANT MERGE {*} ON GRAPH * NODES Account, Device TO limited",
            "GRANT MERGE {*} ON GRAPH * RELATIONSHIPS TRANSFER, USED TO limited",
            "GRANT DELETE ON GRAPH * RELATIONSHIPS TRANSFER TO limited",
            "DENY READ {risk} ON GRAPH * NODES Account TO limited",
            // The load's own connections expire old edges. This gives no right on the graph.
            "GRANT ALL ON DBMS TO limited",
            "GRANT ROLE limited TO `" + user.user() + "`",
            "REVOKE ROLE write FROM `" + user.user() + "`")) {
      cluster.client(ADMIN).run(command);
    }
    return user;
  }
}
