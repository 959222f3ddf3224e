package keystone.cli.shell;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keystone.cli.CommandFailure;
import keystone.cli.StandardOutput;
import org.neo4j.driver.Record;
import org.neo4j.driver.Result;
import org.neo4j.driver.Values;
import org.neo4j.driver.summary.GqlNotification;
import org.neo4j.driver.summary.Plan;
import org.neo4j.driver.summary.ResultSummary;
import org.neo4j.driver.summary.SummaryCounters;

/** Carries out statements and the shell's own commands. A failure is a {@link CommandFailure}. */
final class Interpreter implements AutoCloseable {
  private static final Pattern ASSIGNMENT = Pattern.compile("(\\w+)\\s*=>?\\s*(.+)");
  private static final Set<String> WITHOUT_ARGUMENTS =
      Set.of(":begin", ":commit", ":rollback", ":params", ":exit", ":quit");
  private static final String HELP =
      """
      End a statement with a semicolon. Ctrl-C cancels it, and Ctrl-D leaves.
        :param NAME => EXPRESSION   set a parameter
        :params                     list the parameters
        :begin, :commit, :rollback  run statements in one transaction
        :format NAME                print rows as table, csv, raw-csv or json
        :help, :exit
      """;

  private final Connection connection;
  private final PrintWriter out;
  private final PrintWriter err;
  private final boolean timed;
  private final Map<String, Object> parameters = new TreeMap<>();
  private Format format;
  private boolean exited;

  Interpreter(
      Connection connection, Format format, PrintWriter out, PrintWriter err, boolean timed) {
    this.connection = connection;
    this.format = format;
    this.out = out;
    this.err = err;
    this.timed = timed;
  }

  Connection connection() {
    return connection;
  }

  boolean hasExited() {
    return exited;
  }

  /** Runs a script to its end or its first failure. */
  void runScript(String script) {
    for (String entry : Script.of(script).entries()) {
      if (!exited) {
        run(entry);
      }
    }
    if (connection.inTransaction()) {
      throw new CommandFailure("the input ended inside a transaction, which was rolled back");
    }
  }

  /** Runs one statement, or one command that begins with a colon. */
  void run(String entry) {
    if (!entry.startsWith(":")) {
      runStatement(entry, parameters);
      return;
    }
    String[] words = entry.split("\\s+", 2);
    String argument = words.length == 2 ? words[1] : "";
    String command = words[0].toLowerCase(Locale.ROOT);
    if (WITHOUT_ARGUMENTS.contains(command) && !Script.of(argument).entries().isEmpty()) {
      throw new CommandFailure(
          command + " takes nothing more. Put what follows on a line of its own");
    }
    switch (command) {
      case ":begin" -> connection.begin();
      case ":commit" -> connection.end(true);
      case ":rollback" -> connection.end(false);
      case ":param" -> assign(argument);
      case ":params" ->
          parameters.forEach(
              (name, value) -> out.println(name + " => " + ValueText.literal(Values.value(value))));
      case ":format" -> format = Format.named(argument);
      case ":help" -> out.print(HELP);
      case ":exit", ":quit" -> exited = true;
      default -> throw new CommandFailure("unknown command " + words[0] + "; see :help");
    }
    out.flush();
  }

  void setParameter(String name, String expression) {
    try {
      List<String> entries = Script.of(expression).entries();
      if (entries.size() != 1) {
        throw new CommandFailure("it has " + entries.size() + " parts");
      }
      // Without the brackets, a comma would start another column. The line may end in a comment.
      Record row =
          connection.run("RETURN (" + entries.getFirst() + "\n)", parameters, Result::single);
      if (row.size() != 1) {
        throw new CommandFailure("it gives " + row.size() + " values");
      }
      parameters.put(name, row.get(0));
    } catch (CommandFailure e) {
      throw new CommandFailure(
          "the parameter "
              + name
              + " must be a Cypher expression, with text in quotes and a list in brackets: "
              + e.getMessage(),
          e);
    }
  }

  @Override
  public void close() {
    connection.close();
  }

  private void assign(String assignment) {
    Matcher parts = ASSIGNMENT.matcher(assignment);
    if (!parts.matches()) {
      throw new CommandFailure("usage: :param NAME => EXPRESSION");
    }
    setParameter(parts.group(1), parts.group(2));
  }

  void runStatement(String text, Map<String, Object> arguments) {
    long startNanos = System.nanoTime();
    List<String> notes = connection.run(text, arguments, this::print);
    if (timed) {
      notes.add(String.format(Locale.ROOT, "%.1f ms", (System.nanoTime() - startNanos) / 1e6));
    }
    if (!notes.isEmpty()) {
      err.println(String.join(", ", notes));
    }
  }

  /** Prints the rows and any plan, and returns what else is worth saying. */
  private List<String> print(Result result) {
    List<String> notes = new ArrayList<>();
    if (!result.keys().isEmpty()) {
      long rows = printRows(result);
      if (timed) {
        notes.add(rows == 1 ? "1 row" : rows + " rows");
      }
    }
    ResultSummary summary = result.consume();
    if (summary.hasPlan() || summary.hasProfile()) {
      printPlan(summary.hasProfile() ? summary.profile() : summary.plan(), "");
    }
    summary.gqlStatusObjects().stream()
        .filter(GqlNotification.class::isInstance)
        .forEach(warning -> err.println(warning.statusDescription()));
    SummaryCounters counters = summary.counters();
    note(notes, "nodes created", counters.nodesCreated());
    note(notes, "nodes deleted", counters.nodesDeleted());
    note(notes, "relationships created", counters.relationshipsCreated());
    note(notes, "relationships deleted", counters.relationshipsDeleted());
    note(notes, "properties set", counters.propertiesSet());
    note(notes, "labels added", counters.labelsAdded());
    note(notes, "labels removed", counters.labelsRemoved());
    note(notes, "constraints added", counters.constraintsAdded());
    note(notes, "constraints removed", counters.constraintsRemoved());
    note(notes, "indexes added", counters.indexesAdded());
    note(notes, "indexes removed", counters.indexesRemoved());
    return notes;
  }

  private long printRows(Result result) {
    try {
      return format.print(result, out);
    } catch (StandardOutput.Lost lost) {
      // This throws if the statement fails. Otherwise the user must not take it for refused.
      boolean committed =
          result.consume().counters().containsUpdates() && !connection.inTransaction();
      throw committed
          ? new CommandFailure(lost.getMessage() + ": the statement's changes are committed", lost)
          : lost;
    }
  }

  private void printPlan(Plan plan, String indent) {
    StringBuilder line = new StringBuilder(indent + plan.operatorType());
    new TreeMap<>(plan.arguments())
        .forEach((name, value) ->
            line.append("  ")
                .append(name)
                .append(": ")
                .append(
                    name.equals("Time")
                        ? String.format(Locale.ROOT, "%.3f ms", value.asLong() / 1e6)
                        : ValueText.printable(ValueText.plain(value))));
    (format == Format.TABLE ? out : err).println(line);
    plan.children().forEach(child -> printPlan(child, indent + "  "));
  }

  private static void note(List<String> notes, String what, int count) {
    if (count != 0) {
      notes.add(what + ": " + count);
    }
  }
}
