package keystone.acceptance.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import keystone.acceptance.TestCluster;
import keystone.model.ErrorCode;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Neo4j's Query API. The expected forms are those that Neo4j 2026.08 gives. */
final class QueryApiTest {
  private static final String PATH = "/db/neo4j/query/v2";
  private static final String PASSWORD = "correct horse";
  private static final String JSON = "Content-Type: application/json";
  private static final String ROOT = Http.basic("root", PASSWORD);
  private static final String READER = Http.basic("ana", PASSWORD);

  @AutoClose
  private static final TestCluster cluster =
      TestCluster.start(8, "--allow-origin", "https://Tools.test:443/");

  private static final int PORT = URI.create(cluster.status().at("/pages/0").asText()).getPort();
  private static final Http api = new Http(PORT);

  @BeforeAll
  static void createUsers() {
    cluster.query("CALL keystone.setUser('root', {password: '" + PASSWORD + "', role: 'admin'})");
    post("", "{`statement`: `CALL keystone.setUser('ana', {password: '" + PASSWORD + "'})`}", ROOT);
  }

  @Test
  void aWriteGivesItsRowsAndCounters() throws IOException {
    Http.Response reply =
        post(
            "",
            "{`statement`: `CREATE p = (:A $a)-[:T]->() RETURN p, 0.0 / 0.0 AS x`, `parameters`: {`a`: {`n`: 1, `f`: 1.0, `s`: `Zoë`}}, `includeCounters`: true}",
            ROOT);
    assertThat(reply.status()).isEqualTo(202);
    assertThat(reply.json().at("/data/values/0/0/0/properties"))
        .isEqualTo(json("{`n`: 1, `f`: 1.0, `s`: `Zoë`}"));
    assertThat(reply.json().at("/data/values/0/0/1/type").asText()).isEqualTo("T");
    assertThat(reply.json().at("/data/values/0/1").asText()).isEqualTo("NaN");
    assertThat(reply.json().at("/counters/nodesCreated").asInt()).isEqualTo(2);
  }

  @Test
  void typedValuesComeBackAsTheyWereSent() throws IOException {
    String value =
        """
        {`$type`: `List`, `_value`: [{`$type`: `Integer`, `_value`: `9007199254740993`}, {`$type`: `Null`, `_value`: null},
          {`$type`: `ZonedDateTime`, `_value`: `2020-01-02T10:00:00+01:00[Europe/Oslo]`},
          {`$type`: `Duration`, `_value`: `P1Y2DT3.5S`}, {`$type`: `Base64`, `_value`: `AQI=`}]}
        """;
    String body = json("{`statement`: `RETURN $v`, `parameters`: {`v`: " + value + "}}").toString();
    String typed = ": application/vnd.neo4j.query";
    assertThat(
            api.send("POST", PATH, body, ROOT, "Content-Type" + typed, "Accept" + typed)
                .json()
                .at("/data/values/0/0"))
        .isEqualTo(json(value));
  }

  @Test
  void aTransactionSpansRequestsOfItsOwnUser() throws IOException {
    String count = "{`statement`: `MATCH (n:InTx) RETURN count(n)`}";
    String committed = begin();
    String undone = begin();
    String failed = begin();
    assertThat(first(post(committed, count, ROOT))).isOne();
    assertThat(first(post("", count, ROOT))).isZero();
    assertThat(post(committed + "/commit", "", READER).status()).isEqualTo(404);
    assertThat(post(committed + "/commit", "", ROOT).json().has("bookmarks")).isTrue();
    assertThat(api.send("DELETE", PATH + undone, "", ROOT).status()).isEqualTo(200);
    assertThat(post(failed, "{`statement`: `RETURN 1 / 0`}", ROOT).status()).isEqualTo(400);
    assertThat(
            Stream.of(committed, undone, failed)
                .map(ended -> post(ended + "/commit", "", ROOT).status()))
        .containsOnly(404);
    assertThat(first(post("", count, ROOT))).isOne();
    assertThat(post("", "{`statement`: `SHOW TRANSACTIONS`}", ROOT).json().at("/data/values"))
        .hasSize(1);
  }

  @Test
  void jsonGivesOnlyWholeCharacters() throws IOException {
    String parse =
        "{`statement`: `RETURN apoc.convert.fromJsonList($s)[0]`, `parameters`: {`s`: `['%s']`}}";

    assertThat(post("", parse.formatted("a\\\\ud800"), ROOT).body())
        .contains("half of a surrogate pair");
    assertThat(
            post("", parse.formatted("\\ud83d\\ude00"), ROOT)
                .json()
                .at("/data/values/0/0")
                .asText())
        .isEqualTo("😀");
  }

  @Test
  void aByteOrderMarkIsSkipped() throws IOException {
    assertThat(first(post("", "\ufeff{`statement`: `RETURN 1`}", ROOT))).isOne();
  }

  @Test
  void whatAloneExceedsItsTeamsMemoryIsNotRetryable() throws IOException {
    run("CALL keystone.setUser('cy', {password: '" + PASSWORD + "', role: 'write'})", ROOT);
    run("CALL keystone.setTeam('cy', {memoryBytes: 8388608})", ROOT);
    String user = Http.basic("cy", PASSWORD);
    IntFunction<String> write =
        rows ->
            "{`statement`: `UNWIND $rows AS r CREATE (:Large {r: r})`, `parameters`: {`rows`: "
                + Collections.nCopies(rows, "`" + "x".repeat(1000) + "`")
                + "}}";
    assertThat(post("", write.apply(3000), user).body())
        .contains(ErrorCode.LIMIT_EXCEEDED.status());

    String open = "/tx/" + post("/tx", "", user).json().at("/transaction/id").asText();
    assertThat(
            Stream.generate(() -> post(open, write.apply(100), user))
                .limit(100)
                .filter(reply -> reply.status() != 202)
                .findFirst()
                .orElseThrow()
                .body())
        .contains(ErrorCode.LIMIT_EXCEEDED.status());
  }

  @Test
  void aRefusedRequestEndsItsTransaction() throws IOException {
    String tooLarge =
        "POST " + PATH + "%s HTTP/1.1\r\nHost: localhost\r\n%s\r\nContent-Length: 40000000\r\n\r\n";
    for (Function<String, Http.Response> request :
        List.<Function<String, Http.Response>>of(
            open -> post(open, "{`parameters`: {`a`: 99999999999999999999}}", ROOT),
            open -> post(open, "{`txMetadata`: {`idempotencyKey`: `late`}}", ROOT),
            open -> post(open, "{`accessMode`: `READ`}", ROOT),
            open -> post(open, "{`maxExecutionTime`: 5}", ROOT),
            open -> post(open, "{`impersonatedUser`: `ana`}", ROOT),
            open -> api.send("POST", PATH + open, "{}", ROOT, "Content-Type: text/plain"),
            open -> api.send("POST", "/db/other/query/v2" + open, "{}", ROOT, JSON),
            open -> post(open, "{}", ROOT, "Cookie: " + "x".repeat(9000)),
            open -> post(open, "{}", "Cookie: " + "x".repeat(9000), ROOT),
            open -> api.named("other.test").send("POST", PATH + open, "{}", ROOT, JSON),
            open -> api.exchange(tooLarge.formatted(open, ROOT)))) {
      String open = begin("{`statement`: `CREATE (:Half)`}");
      assertThat(request.apply(open).status()).isBetween(400, 421);

      assertThat(post(open + "/commit", "", ROOT).body()).contains("ClientError", "rolled back");
    }
    assertThat(first(run("MATCH (n:Half) RETURN count(n)", ROOT))).isZero();
  }

  @Test
  void aRepeatedCommitIsNotToldThatNothingWasApplied() throws IOException {
    String terms = "{`accessMode`: `WRITE`, `txMetadata`: {`app`: 1}}";
    String open = begin(terms);
    assertThat(post(open, "{", READER).status()).isEqualTo(400);
    assertThat(post(open + "/commit", terms, ROOT).status()).isEqualTo(202);

    assertThat(post(open + "/commit", "", ROOT).json().at("/errors/0/code").asText())
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN.status());
  }

  @Test
  void rightsAndOriginsAreChecked() throws IOException {
    String write = "{`statement`: `CREATE (:Forged)`}";
    assertThat(
            Stream.of(
                    post("", write),
                    post("", write, Http.basic("root", "wrong")),
                    post("", write, READER),
                    post("", write, ROOT, "Origin: http://other.test"),
                    post("", "{`statement`: `CREATE (:Forged)`, `accessMode`: `READ`}", ROOT),
                    api.send(
                        "POST", PATH, json(write).toString(), ROOT, "Content-Type: text/plain"),
                    api.named("other.test").send("POST", PATH, json(write).toString(), ROOT, JSON))
                .map(Http.Response::status))
        .containsExactly(401, 401, 403, 403, 400, 415, 421);
    assertThat(
            first(
                post(
                    "",
                    "{`statement`: `MATCH (n:Forged) RETURN count(n)`}",
                    ROOT,
                    "Origin: https://tools.test")))
        .isZero();
  }

  @Test
  void namesFromRowsAndSurveysKeepToAUsersLabels() throws IOException {
    run("CREATE (:Open), (:Secret {code: 1})", ROOT);
    run(
        "CALL keystone.setUser('bo', {password: '"
            + PASSWORD
            + "', role: 'write', labels: ['Open']})",
        ROOT);
    String limited = Http.basic("bo", PASSWORD);
    assertThat(first(run("UNWIND ['Open'] AS l MATCH (n:$(l)) RETURN count(n)", limited))).isOne();
    for (String hidden :
        List.of(
            "MATCH (n:$(l)) RETURN count(n)",
            "CALL apoc.meta.data() YIELD label WHERE label = l RETURN count(*)",
            "CALL apoc.meta.stats() YIELD labels RETURN coalesce(labels[l], 0)")) {
      assertThat(first(run("UNWIND ['Secret'] AS l " + hidden, limited))).as(hidden).isZero();
    }
    for (String refused : List.of("CREATE (:$(l))", "MERGE (:$(l))", "MATCH (n:Open) SET n:$(l)")) {
      assertThat(run("UNWIND ['Secret'] AS l " + refused, limited).status())
          .as(refused)
          .isEqualTo(403);
    }
    assertThat(
            run("CALL apoc.merge.node(['Open'], {id: 1}) YIELD node RETURN node", READER).status())
        .isEqualTo(403);
  }

  @Test
  void onlyANamedSiteIsGivenLeave() throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      for (String origin : List.of("https://tools.test", "https://other.test")) {
        HttpRequest ask =
            HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + PORT + PATH))
                .method("OPTIONS", HttpRequest.BodyPublishers.noBody())
                .header("Origin", origin)
                .build();
        assertThat(
                client
                    .send(ask, HttpResponse.BodyHandlers.discarding())
                    .headers()
                    .firstValue("access-control-allow-origin"))
            .isEqualTo(Optional.of(origin).filter("https://tools.test"::equals));
      }
    }
  }

  @Test
  void onlyAUserMaySendALargeRequest() throws IOException {
    String large =
        "{`statement`: `RETURN size($s)`, `parameters`: {`s`: `" + "x".repeat(3_000_000) + "`}}";
    assertThat(first(post("", large, ROOT))).isEqualTo(3_000_000);
    String head =
        "POST " + PATH + " HTTP/1.1\r\nHost: localhost\r\n%s\r\nContent-Length: %d\r\n\r\n";
    assertThat(api.exchange(head.formatted(JSON, 3_000_000)).status()).isEqualTo(401);
    assertThat(api.exchange(head.formatted(ROOT, 40_000_000)).status()).isEqualTo(413);
  }

  @Test
  void badInputGetsAClearError() throws IOException {
    for (String body :
        List.of(
            "",
            "{",
            "[]",
            "{`statement`: 1}",
            "[".repeat(5000),
            "{`statement`: `RETURN 1`} 2",
            new String(
                "{`statement`: `RETURN 1`}".getBytes(StandardCharsets.UTF_16LE),
                StandardCharsets.UTF_8),
            "{`statement`: `RETURN $a`, `parameters`: {`a`: `rent\\ud83d`}}",
            "{`statement`: `RETURN $a`, `parameters`: {`a`: {`\\ude00`: 1}}}",
            "{`statement`: `RETURN $a`, `parameters`: {`a`: 99999999999999999999}}",
            "{`statement`: `RETURN 1`, `parameters`: []}")) {
      Http.Response reply = post("", body, ROOT);
      assertThat(reply.status()).isEqualTo(400);
      assertThat(reply.json().at("/errors/0/code").asText())
          .isEqualTo("Neo.ClientError.Request.Invalid");
    }
    assertThat(api.send("POST", "/db/other/query/v2", "{}", ROOT, JSON).status()).isEqualTo(404);
  }

  private static String begin() throws IOException {
    return begin("{`statement`: `CREATE (:InTx)`}");
  }

  private static String begin(String body) throws IOException {
    return "/tx/" + post("/tx", body, ROOT).json().at("/transaction/id").asText();
  }

  private static Http.Response run(String statement, String user) {
    return post("", "{`statement`: `" + statement + "`}", user);
  }

  private static int first(Http.Response reply) throws IOException {
    return reply.json().at("/data/values/0/0").asInt(-1);
  }

  /** Backticks stand for double quotes. */
  private static Http.Response post(String below, String body, String... headers) {
    return api.send(
        "POST",
        PATH + below,
        body.replace('`', '"'),
        Stream.concat(Stream.of(JSON), Stream.of(headers)).toArray(String[]::new));
  }

  private static JsonNode json(String text) throws IOException {
    return new ObjectMapper().readTree(text.replace('`', '"'));
  }
}
