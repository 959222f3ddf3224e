package keystone.sim.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;

/**
 * Labels whose unique name starts as their key, until some write needs it released (U12 to U14).
 * Each vertex repeats its name in a plain property, so every snapshot can be checked by itself.
 */
public record Handles(Client client) {
  private static final int LABELS = 3;
  private static final int NAMES = 12;

  static final List<String> SCHEMA =
      IntStream.range(0, LABELS)
          .mapToObj(
              "CREATE CONSTRAINT handle%1$d IF NOT EXISTS FOR (h:Handle%1$d) REQUIRE h.name IS UNIQUE"
                  ::formatted)
          .toList();

  private static final List<String> WITHIN_THE_KEY =
      List.of(
          "CREATE (:Handle# {name: $a, said: $a})",
          "MERGE (h:Handle# {name: $a}) ON CREATE SET h.said = $a",
          "CREATE (h:Handle# {said: $a}) SET h.name = $a",
          "MATCH (h:Handle# {name: $a}) SET h = {name: $a, said: $a, note: $b}",
          "MATCH (h:Handle# {name: $a}) SET h.note = $b",
          "MATCH (h:Handle# {name: $a}) DELETE h");

  private static final List<String> AGAINST_THE_KEY =
      List.of(
          "MATCH (h:Handle# {name: $a}) SET h.name = $b, h.said = $b",
          "CREATE (:Handle# {note: $a})");

  /** Gives the vertices whose name is wrong, or does not find just them. */
  private static final String WRONG =
      "MATCH (h:Handle#) WHERE coalesce(h.name, '') <> coalesce(h.said, '')"
          + " OR (h.said IS NOT NULL AND COLLECT { MATCH (o:Handle# {name: h.said}) RETURN o } <> [h])"
          + " RETURN [elementId(h), h.name, h.said]";

  /** A release comes seldom enough to find vertices, and other writes under way. */
  public void doAnything() {
    int label = client.random().nextInt(LABELS);
    int draw = client.random().nextInt(16 << label);
    if (draw % 4 == 1) {
      check(label);
    } else {
      List<String> writes = draw == 0 ? AGAINST_THE_KEY : WITHIN_THE_KEY;
      run(writes.get(client.random().nextInt(writes.size())), label);
    }
  }

  public boolean checkAll() {
    return IntStream.range(0, LABELS).allMatch(this::check);
  }

  private boolean check(int label) {
    return run(WRONG, label);
  }

  private boolean run(String template, int label) {
    String statement = template.replace("#", Integer.toString(label));
    List<String> wrong = new ArrayList<>();
    try (Transaction transaction = client.database().begin(TransactionOptions.DEFAULT)) {
      transaction.runAndCommit(
          transaction.prepare(statement),
          Map.of("a", anyName(), "b", anyName()),
          row -> wrong.add(String.valueOf(row[0])));
      if (!wrong.isEmpty()) {
        throw new AssertionError(
            "the handles " + wrong + " are wrong at version " + transaction.version());
      }
      return true;
    } catch (KeystoneException e) {
      if (e.code() != ErrorCode.OUTCOME_UNKNOWN && e.code() != ErrorCode.CONSTRAINT_VIOLATED) {
        Client.requireExcusable(e, statement);
      }
      return false;
    }
  }

  private String anyName() {
    return "n" + client.random().nextInt(NAMES);
  }
}
