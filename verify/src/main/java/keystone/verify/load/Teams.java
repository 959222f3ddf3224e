package keystone.verify.load;

import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import keystone.verify.record.Operation;
import keystone.verify.record.Write;
import org.neo4j.driver.AuthToken;
import org.neo4j.driver.AuthTokens;
import org.neo4j.driver.Config;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;

/** Who sends the requests: one administrator in each team, or with no teams, whoever was given. */
final class Teams {
  private final List<String> names;
  private final AuthToken withoutTeams;
  private final String password = UUID.randomUUID().toString();

  Teams(int count, AuthToken withoutTeams) {
    this.withoutTeams = withoutTeams;
    names = IntStream.range(0, count).mapToObj(i -> "team" + i).toList();
  }

  /** Returns the statements that make the users. The first team's driver can send them. */
  List<String> setUp() {
    return names.stream()
        .map(name ->
            "CALL keystone.setUser('%1$s', {team: '%1$s', role: 'admin', password: '%2$s'})"
                .formatted(name, password))
        .toList();
  }

  /** Returns a new driver for each team, or one if there are no teams. */
  List<Driver> drivers(String uri, Config config) {
    if (names.isEmpty()) {
      return List.of(GraphDatabase.driver(uri, withoutTeams, config));
    }
    return names.stream()
        .map(name -> GraphDatabase.driver(uri, AuthTokens.basic(name, password), config))
        .toList();
  }

  /** A write and its repeat go to one team, since each team has its own idempotency keys. */
  static Driver pick(List<Driver> byTeam, long id, Operation operation) {
    long turn =
        switch (operation) {
          case Write write -> write.number();
          case Operation.Repeat repeat -> repeat.write().number();
          default -> id;
        };
    return byTeam.get((int) (turn % byTeam.size()));
  }
}
