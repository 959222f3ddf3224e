import java.util.Map;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** Whatever Spark writes to a cluster, it must read back: from the cluster, and from its export. */
public final class SparkCheck {
  private static final String CONNECTOR = "org.neo4j.spark.DataSource";
  private static final Map<String, String> PAID =
      Map.of(
          "relationship", "PAID",
          "relationship.source.labels", "Account",
          "relationship.target.labels", "Account");

  public static void main(String[] arguments) throws Exception {
    long edges = Long.parseLong(arguments[1]);
    long vertices = edges / 10;
    String scratch = arguments[3];
    SparkSession spark =
        SparkSession.builder()
            .master("local[4]")
            .config("spark.log.level", "ERROR")
            .config("spark.ui.enabled", false)
            .config("spark.driver.host", "127.0.0.1")
            .config("spark.local.dir", scratch)
            .config("neo4j.url", arguments[0])
            .config("neo4j.authentication.type", "none")
            .getOrCreate();
    Dataset<Row> accounts =
        spark.range(vertices).selectExpr("id", "concat('Zoë ', id) name", "array(id, 7L) tags");
    Dataset<Row> payments =
        spark
            .range(edges)
            .selectExpr(
                "id % " + vertices + " payer",
                "id * id % " + vertices + " payee",
                "id / 4 amount",
                "timestamp_seconds(id * 100) at");

    accounts
        .write()
        .format(CONNECTOR)
        .mode("Overwrite")
        .option("labels", ":Account")
        .option("node.keys", "id")
        .option("schema.optimization.node.keys", "UNIQUE")
        .save();
    payments
        .write()
        .format(CONNECTOR)
        .mode("Append")
        .options(PAID)
        .option("relationship.save.strategy", "keys")
        .option("relationship.properties", "amount,at")
        .option("relationship.source.node.keys", "payer:id")
        .option("relationship.target.node.keys", "payee:id")
        .save();

    same("vertices", accounts, read(spark, Map.of("labels", "Account")), accounts.columns());
    same("edges", payments, read(spark, PAID), "`source.id`", "`target.id`", "`rel.amount`", "`rel.at`");
    String query =
        "MATCH (a:Account)-[p:PAID]->(b) RETURN a.id AS payer, b.id AS payee, p.amount AS amount, p.at AS at";
    same("a query", payments, read(spark, Map.of("query", query)), payments.columns());

    String export = scratch + "/export";
    new ProcessBuilder(arguments[2], "export", "--dir", scratch + "/cluster", "--format", "parquet", "--to", export)
        .inheritIO()
        .start()
        .waitFor();
    same("exported vertices", accounts, spark.read().parquet(export + "/nodes/Account"), accounts.columns());
    same("exported edges", payments, spark.read().parquet(export + "/edges/PAID"), "_start_key", "_end_key", "amount", "at");
    spark.stop();
    System.exit(0);
  }

  private static Dataset<Row> read(SparkSession spark, Map<String, String> what) {
    return spark.read().format(CONNECTOR).options(what).option("partitions", 8).load();
  }

  private static void same(String what, Dataset<Row> written, Dataset<Row> read, String... columns) {
    long startNanos = System.nanoTime();
    Row found = digest(read.selectExpr(columns));
    System.out.printf("Read %s in %.1f s: %s%n", what, (System.nanoTime() - startNanos) / 1e9, found);
    if (!found.equals(digest(written))) {
      System.err.println("WRONG: expected " + digest(written));
      System.exit(1);
    }
  }

  private static Row digest(Dataset<Row> rows) {
    return rows.selectExpr("count(*)", "sum(hash(*))").first();
  }
}
