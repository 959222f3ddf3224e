package keystone.acceptance.tools;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import keystone.acceptance.TestCluster;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.neo4j.driver.Driver;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.dao.OptimisticLockingFailureException;
import org.springframework.data.annotation.Version;
import org.springframework.data.domain.PageRequest;
import org.springframework.data.domain.Sort;
import org.springframework.data.neo4j.config.AbstractNeo4jConfig;
import org.springframework.data.neo4j.core.schema.DynamicLabels;
import org.springframework.data.neo4j.core.schema.Id;
import org.springframework.data.neo4j.core.schema.Node;
import org.springframework.data.neo4j.core.schema.Relationship;
import org.springframework.data.neo4j.core.schema.RelationshipId;
import org.springframework.data.neo4j.core.schema.RelationshipProperties;
import org.springframework.data.neo4j.core.schema.TargetNode;
import org.springframework.data.neo4j.repository.Neo4jRepository;
import org.springframework.data.neo4j.repository.config.EnableNeo4jRepositories;

/** Spring Data Neo4j's repositories save, load, change and delete keyed entities. */
class SpringDataTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(4);
  private static final ExplainingDriver WATCHED = new ExplainingDriver(CLUSTER.driver());

  @Node({"Client", "Person"})
  static class Client {
    @Id long id;
    @Version @Nullable Long version;
    String name = "";
    @DynamicLabels Set<String> suspicions = new HashSet<>();

    @Relationship("USED")
    List<Device> devices = new ArrayList<>();
  }

  @Node("Device")
  record Device(@Id String serial) {}

  interface Clients extends Neo4jRepository<Client, Long> {
    List<Client> findByDevicesSerial(String serial);
  }

  /** The library loads an entity that can reach its own kind by its edges' ids. */
  @Node("Member")
  static class Member {
    @Id long id;
    @Version @Nullable Long version;
    String name = "";

    @Relationship("INVITED")
    List<Member> invited = new ArrayList<>();

    @Relationship("PAID")
    List<Payment> payments = new ArrayList<>();
  }

  @RelationshipProperties
  static class Payment {
    @RelationshipId @Nullable String id;
    long cents;
    @TargetNode @Nullable Member to;
  }

  interface Members extends Neo4jRepository<Member, Long> {}

  @Configuration
  @EnableNeo4jRepositories(considerNestedRepositories = true)
  static class Settings extends AbstractNeo4jConfig {
    @Override
    @Bean(destroyMethod = "")
    public Driver driver() {
      return WATCHED.driver;
    }
  }

  @Test
  void savesAndLoadsKeyedEntities() {
    CLUSTER.query("CREATE CONSTRAINT FOR (c:Client) REQUIRE c.id IS UNIQUE");
    CLUSTER.query("CREATE CONSTRAINT FOR (d:Device) REQUIRE d.serial IS UNIQUE");
    try (var context = start()) {
      Clients clients = context.getBean(Clients.class);

      clients.saveAll(List.of(client(1, "Ann", "a", "b"), client(2, "Bo", "b")));
      Client ann = clients.findById(1L).orElseThrow();
      Client stale = clients.findById(1L).orElseThrow();
      assertThat(ann.devices).containsExactlyInAnyOrder(new Device("a"), new Device("b"));
      assertThat(clients.findByDevicesSerial("b")).hasSize(2);

      ann.name = "Anna";
      ann.suspicions.add("Mule");
      ann.devices.remove(new Device("b"));
      clients.save(ann);
      assertThat(CLUSTER.query("MATCH (c:Mule:Person)-[:USED]->(d) RETURN c.name + d.serial"))
          .extracting(row -> row.get(0).asString())
          .containsExactly("Annaa");
      assertThat(clients.findById(1L).orElseThrow().suspicions).containsExactly("Mule");
      assertThatExceptionOfType(OptimisticLockingFailureException.class)
          .isThrownBy(() -> clients.save(stale));
      assertThat(clients.findAll(PageRequest.of(1, 1, Sort.by("name"))))
          .extracting(client -> client.name)
          .containsExactly("Bo");

      clients.deleteById(2L);
      assertThat(clients.count()).isOne();
    }
  }

  @Test
  void noOperationOnOneEntityScans() {
    CLUSTER.query("CREATE CONSTRAINT FOR (m:Member) REQUIRE m.id IS UNIQUE");
    try (var context = start()) {
      Members members = context.getBean(Members.class);
      WATCHED.operators.clear();
      Member first = member(1);
      first.invited.addAll(List.of(member(2), member(3)));
      first.invited.getFirst().invited.add(first);
      first.invited.forEach(each -> first.payments.add(payment(each, 100 * each.id)));

      members.save(first);
      Member loaded = members.findById(1L).orElseThrow();
      assertThat(loaded.invited).extracting(each -> each.id).containsExactlyInAnyOrder(2L, 3L);
      loaded.name = "Ann";
      loaded.payments.removeIf(each -> each.cents == 300);
      Payment kept = loaded.payments.getFirst();
      kept.cents = 250;
      members.save(loaded);
      assertThat(members.findById(1L).orElseThrow().payments)
          .extracting(each -> each.id, each -> each.cents)
          .containsExactly(tuple(kept.id, 250L));
      assertThat(members.findAllById(List.of(2L, 3L))).hasSize(2);
      members.deleteById(3L);
      assertThat(members.existsById(3L)).isFalse();

      assertThat(kept.id).as("an id that tells its edge's place").matches("e:\\d+:\\d+:.+");
      assertThat(WATCHED.operators)
          .anyMatch(each -> each.startsWith("RelationshipByElementIdSeek"))
          .noneMatch(each -> each.matches("(?s)\\w*Scan.*"));
    }
  }

  private static AnnotationConfigApplicationContext start() {
    var context = new AnnotationConfigApplicationContext();
    context.registerBean(Driver.class, () -> WATCHED.driver, bean -> bean.setDestroyMethodName(""));
    context.register(Settings.class);
    context.refresh();
    return context;
  }

  private static Member member(long id) {
    Member member = new Member();
    member.id = id;
    return member;
  }

  private static Payment payment(Member to, long cents) {
    Payment payment = new Payment();
    payment.to = to;
    payment.cents = cents;
    return payment;
  }

  private static Client client(long id, String name, String... serials) {
    Client client = new Client();
    client.id = id;
    client.name = name;
    Stream.of(serials).map(Device::new).forEach(client.devices::add);
    return client;
  }
}
