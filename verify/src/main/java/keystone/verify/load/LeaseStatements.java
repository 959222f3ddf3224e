package keystone.verify.load;

import java.util.List;

/** The Cypher for edges that expire. A {@code #} stands for the run's suffix. */
final class LeaseStatements {
  private static final int POSTS = 16;

  static final List<String> SET_UP =
      List.of(
          "CREATE CONSTRAINT IF NOT EXISTS FOR (n:Post#) REQUIRE n.id IS UNIQUE",
          "UNWIND range(0, %d) AS id MERGE (:Post# {id: id})".formatted(POSTS - 1));

  static final String LEASE =
      """
      MATCH (a:Post# {id: $serial %% %d}), (b:Post# {id: $serial / 3 %% %d})
      CREATE (a)-[:LEASE# {serial: $serial}]->(b)\
      """
          .formatted(POSTS, POSTS);

  static final String TOUCH = "MATCH (p:Post# {id: 0}) SET p.id = 0";

  static final String EXPIRE = "CALL keystone.expireBefore('LEASE#', 'serial', $before)";

  static final String LIST =
      """
      UNWIND range(0, %1$d) AS id MATCH (:Post# {id: id})-[e:LEASE#]->() RETURN [0, e.serial] AS row
      UNION ALL
      UNWIND range(0, %1$d) AS id MATCH (:Post# {id: id})<-[e]-() RETURN [1, e.serial] AS row
      UNION ALL
      MATCH ()-[e:LEASE#]->() RETURN [2, e.serial] AS row
      UNION ALL
      UNWIND range(0, %1$d) AS id MATCH (p:Post# {id: id})
      RETURN [3, sum(COUNT { (p)-[:LEASE#]->() })] AS row\
      """
          .formatted(POSTS - 1);

  private LeaseStatements() {}
}
