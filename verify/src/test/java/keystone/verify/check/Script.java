package keystone.verify.check;

import java.io.OutputStream;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keystone.verify.check.Model.Receipt;
import keystone.verify.record.Event;
import keystone.verify.record.Event.Outcome;
import keystone.verify.record.Event.Step;
import keystone.verify.record.Layout;
import keystone.verify.record.Layout.Part;
import keystone.verify.record.Operation;
import keystone.verify.record.Promise;
import keystone.verify.record.Write;
import keystone.verify.record.Write.Kind;

/** Feeds the checker a made-up record of group 0, which starts out founded. */
final class Script {
  private final Verdict verdict = silent();
  final Checker checker = new Checker(verdict);
  private final List<Receipt> receipts = new ArrayList<>();
  private long requests;

  Script() {
    done(Kind.FOUND, 0, 0, 0, 0);
  }

  /** Adds an acknowledged write, and returns its number. */
  int done(Kind kind, int a, int b, int target, long... saw) {
    return write(Outcome.DONE, kind, a, b, target, saw);
  }

  int write(Outcome outcome, Kind kind, int a, int b, int target, long... saw) {
    Write write = next(kind, a, b, target, saw);
    exchange(write, outcome, "", Map.of(Step.SAW, List.of(row(saw))));
    return write.number();
  }

  /** Numbers a write without sending it. */
  Write next(Kind kind, int a, int b, int target, long... saw) {
    Write write = new Write(0, receipts.size(), kind, Write.Mode.AUTO_COMMIT, a, b, target);
    receipts.add(new Receipt(write, row(saw)));
    return write;
  }

  /** Returns what a read gives if it holds these writes, and the last stamp among them. */
  List<List<Long>> view(int... numbers) {
    List<Receipt> held = Arrays.stream(numbers).mapToObj(receipts::get).toList();
    List<List<Long>> rows = new ArrayList<>();
    long mark = 0;
    for (Receipt receipt : held) {
      Write write = receipt.write();
      rows.add(Rows.row(receipt.saw(), 0, write.a() % Layout.PERMANENT, write.number()));
      mark = write.kind() == Kind.STAMP ? write.number() : mark;
    }
    View graph = new Model(0, held, silent()).view(mark);
    for (Part part : Part.values()) {
      graph.rows(part).forEach(row -> rows.add(Rows.row(row, part.ordinal())));
    }
    return rows;
  }

  void read(List<List<Long>> rows) {
    exchange(
        new Operation.Read(List.of(0), Operation.Read.Form.AUTO_COMMIT),
        Outcome.DONE,
        "",
        Map.of(Step.VIEW, rows));
  }

  void exchange(
      Operation operation, Outcome outcome, String error, Map<Step, List<List<Long>>> results) {
    checker.accept(new Event.Reply(send(operation), outcome, error, results));
  }

  long send(Operation operation) {
    checker.accept(new Event.Request(++requests, 0, operation));
    return requests;
  }

  Set<Promise> broken() {
    return verdict.broken();
  }

  static List<Long> row(long... fields) {
    return Rows.row(List.of(), fields);
  }

  static List<Long> row(Part part, long... fields) {
    return Rows.row(row(fields), part.ordinal());
  }

  private static Verdict silent() {
    return new Verdict(new PrintStream(OutputStream.nullOutputStream()));
  }
}
