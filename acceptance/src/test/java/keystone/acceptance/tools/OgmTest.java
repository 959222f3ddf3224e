package keystone.acceptance.tools;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.neo4j.ogm.annotation.Id;
import org.neo4j.ogm.annotation.Labels;
import org.neo4j.ogm.annotation.NodeEntity;
import org.neo4j.ogm.annotation.Relationship;
import org.neo4j.ogm.drivers.bolt.driver.BoltDriver;
import org.neo4j.ogm.session.Session;
import org.neo4j.ogm.session.SessionFactory;

/** neo4j-ogm saves keyed entities, and then updates them by their ids. */
class OgmTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(4);

  @NodeEntity("Account")
  public static class Account {
    @Id String iban = "";
    long balance;
    @Labels List<String> suspicions = new ArrayList<>();

    @Relationship("PAYS")
    Set<Account> payees = new HashSet<>();
  }

  @Test
  void updatesKeyedEntities() {
    CLUSTER.query("CREATE CONSTRAINT FOR (a:Account) REQUIRE a.iban IS UNIQUE");
    SessionFactory factory =
        new SessionFactory(new BoltDriver(CLUSTER.driver()), OgmTest.class.getPackageName());
    Account payer = account("SE1");
    payer.payees.addAll(List.of(account("SE2"), account("SE3")));
    factory.openSession().save(payer);

    Session session = factory.openSession();
    Account loaded = session.load(Account.class, "SE1");
    assertThat(loaded.payees).hasSize(2);
    loaded.balance = 70;
    loaded.suspicions.add("Mule");
    loaded.payees.removeIf(payee -> payee.iban.equals("SE2"));
    session.save(loaded);
    assertThat(CLUSTER.query("MATCH (a:Mule)-[:PAYS]->(b) RETURN a.balance + b.iban"))
        .extracting(row -> row.get(0).asString())
        .containsExactly("70SE3");

    loaded.suspicions.clear();
    session.save(loaded);
    assertThat(CLUSTER.query("MATCH (a:Mule) RETURN a")).isEmpty();
    session.delete(loaded);
    assertThat(factory.openSession().loadAll(Account.class))
        .extracting(account -> account.iban)
        .containsExactlyInAnyOrder("SE2", "SE3");
  }

  private static Account account(String iban) {
    Account account = new Account();
    account.iban = iban;
    return account;
  }
}
