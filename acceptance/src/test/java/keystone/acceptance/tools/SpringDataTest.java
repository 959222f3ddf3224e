package keystone.acceptance.tools;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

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
import org.springframework.data.neo4j.repository.Neo4jRepository;
import org.springframework.data.neo4j.repository.config.EnableNeo4jRepositories;

/** Spring Data Neo4j's repositories save, load, change and delete keyed entities. */
class SpringDataTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(4);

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

  @Configuration
  @EnableNeo4jRepositories(considerNestedRepositories = true)
  static class Settings extends AbstractNeo4jConfig {
    @Override
    public Driver driver() {
      return CLUSTER.driver();
    }
  }

  @Test
  void savesAndLoadsKeyedEntities() {
    CLUSTER.query("CREATE CONSTRAINT FOR (c:Client) REQUIRE c.id IS UNIQUE");
    CLUSTER.query("CREATE CONSTRAINT FOR (d:Device) REQUIRE d.serial IS UNIQUE");
    try (var context = new AnnotationConfigApplicationContext()) {
      context.registerBean(Driver.class, CLUSTER::driver, bean -> bean.setDestroyMethodName(""));
      context.register(Settings.class);
      context.refresh();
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

  private static Client client(long id, String name, String... serials) {
    Client client = new Client();
    client.id = id;
    client.name = name;
    Stream.of(serials).map(Device::new).forEach(client.devices::add);
    return client;
  }
}
