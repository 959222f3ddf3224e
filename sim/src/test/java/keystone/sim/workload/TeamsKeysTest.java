package keystone.sim.workload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import keystone.proxy.access.TokenIdentities;
import keystone.proxy.transaction.TransactionOptions;
import org.junit.jupiter.api.Test;

/** One subject of single sign-on may act for several teams at once (W9). */
final class TeamsKeysTest {
  private final SecuredCluster db = new SecuredCluster();

  @Test
  void eachOfASubjectsTeamsHasItsOwnKeys() {
    db.root(
        "CALL keystone.setIdentityProvider('corp', {issuer: 'https://corp.test', audience: 'graph',"
            + " teamClaim: 'tenant', roles: {apps: 'write'}, teams: {north: 'north', south: 'south'}})");

    assertThat(pay("north")).isEqualTo("ok");
    assertThat(pay("south")).isEqualTo("ok");
    assertThat(pay("north")).startsWith("ALREADY_APPLIED");
    assertThat(db.root("MATCH (p:Payment) RETURN count(p)")).isEqualTo("[2]");
  }

  private String pay(String tenant) {
    OpenTransaction open =
        new OpenTransaction(
            db.cluster,
            0,
            TokenIdentities.of(
                requireNonNull(db.cluster.catalog().access().provider("corp")),
                Set.of("apps"),
                Set.of(tenant),
                db.cluster.administer(own -> own.loop().epochMillis()) + 60_000),
            new TransactionOptions(false, 0, Map.of("idempotencyKey", "payment-1")));
    String written = open.run("CREATE (:Payment)");
    return written.isEmpty() ? open.commit() : written;
  }
}
