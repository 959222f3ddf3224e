package keystone.bench.teams;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import keystone.bench.load.BoltClient;
import keystone.bench.load.Login;
import keystone.bench.system.BoltTarget;

/** The benchmark's teams, each with one user of the same name. */
public record Tenants(int count, String password, Login admin) {
  /** Only for the benchmark's own clusters, on loopback. */
  private static final String LOCAL_PASSWORD = "only a benchmark";

  public Tenants(int count) {
    this(count, LOCAL_PASSWORD);
  }

  /** For a cluster that has no user yet, or that an earlier run enrolled them in. */
  public Tenants(int count, String password) {
    this(count, password, new Login("admin", password));
  }

  public Login flood() {
    return new Login("flood", password);
  }

  /** Creates the users, unless an earlier run did, and signs each in once. */
  public void enrol(BoltTarget cluster) throws IOException {
    BoltClient client = cluster.client(admin);
    long existing = client.run("CALL keystone.users() YIELD user RETURN count(*)").getLong(0);
    boolean create = existing < count + 2;
    if (existing == 0) {
      client.run(admin.creation("admin"));
    }
    if (create) {
      client.run(flood().creation("write"));
    }
    try {
      IntStream.range(0, count)
          .parallel()
          .forEach(team -> {
            try {
              if (create) {
                client.run(login(team).creation("write"));
              }
              client.as(login(team)).run("RETURN 1");
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /**
   * A user for each connection. Connections are used in turn, so a team's part of them is its part
   * of the load.
   *
   * @param skewed each team has one connection, and the rest go by Zipf's law; otherwise evenly
   */
  public List<Login> logins(int connections, boolean skewed) {
    List<Login> logins = new ArrayList<>();
    Random random = new Random(count);
    for (int i = 0; i < Math.max(count, connections); i++) {
      boolean drawn = skewed && i >= count;
      logins.add(login(drawn ? (int) Math.pow(count + 1, random.nextDouble()) - 1 : i % count));
    }
    Collections.shuffle(logins, random);
    return logins;
  }

  private Login login(int team) {
    return new Login("team-" + team, password);
  }
}
