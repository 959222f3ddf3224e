package keystone.monitor.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.monitor.http.Reply;
import keystone.monitor.http.Site;
import keystone.monitor.http.Visitors;
import keystone.proxy.access.Identity;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.bolt.Extras;
import keystone.proxy.bolt.MeteredBuffer;
import keystone.proxy.transaction.Database;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;
import keystone.query.PreparedStatement;
import keystone.query.result.RowSink;
import keystone.query.result.Summary;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * One request's statement, and its reply. The reply is built whole, in the team's memory, so a
 * statement that fails gives an error's status and no rows. Its methods block the calling fiber.
 */
final class Exchange {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Site.Request request;
  private final Loop loop;
  private final Map<String, @Nullable Object> fields;
  private final MemoryBudget.Account memory;
  private final long valueBytes;
  private final String replyType;
  private final MeteredBuffer reply;
  private final JsonGenerator out;
  private boolean answered;

  private interface Content {
    void write() throws IOException;
  }

  Exchange(Site.Request request, Loop loop, MemoryBudget.Account memory) {
    this.request = request;
    this.loop = loop;
    this.memory = memory;
    this.fields = JsonReader.fieldsOf(request.body(), memory);
    this.valueBytes = memory.usedBytes();
    this.replyType = MediaTypes.accepted(request).orElseThrow();
    this.reply = new MeteredBuffer(memory, 0, 0);
    try {
      this.out = JSON.createGenerator((OutputStream) new ByteBufOutputStream(reply));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Reply failure(KeystoneException failure) {
    return errors(Reply.statusOf(failure), failure.code(), failure.getMessage());
  }

  static Reply refusal(HttpResponseStatus status, String message) {
    return errors(status, ErrorCode.INVALID_REQUEST, message);
  }

  static Reply errors(HttpResponseStatus status, ErrorCode code, String message) {
    ObjectNode body = JSON.createObjectNode();
    body.putArray("errors").addObject().put("code", code.status()).put("message", message);
    return new Reply(status, MediaTypes.PLAIN, body.toString().getBytes(UTF_8));
  }

  Site.Request request() {
    return request;
  }

  /** What the request's values take. */
  long valueBytes() {
    return valueBytes;
  }

  Transaction begin(Database database, Identity own) {
    return database.begin(
        options().from(Visitors.clientOf(request)),
        Extras.actor(database, own, fields.get("impersonatedUser"), request.clientHost()));
  }

  /** What the request says of its whole transaction, with the defaults, by the fields' names. */
  Map<String, Object> terms() {
    TransactionOptions options = options();
    return Map.of(
        "accessMode", options.readOnly(),
        "maxExecutionTime", options.timeoutMillis(),
        "txMetadata", options.metadata(),
        "impersonatedUser", Objects.requireNonNullElse(fields.get("impersonatedUser"), ""));
  }

  /** Throws if it gives other terms than its transaction began with. */
  void requireTerms(Map<String, Object> first) {
    terms()
        .forEach((name, value) -> {
          if (fields.get(name) != null
              && !value.equals(Map.of())
              && !value.equals(first.get(name))) {
            throw JsonReader.invalid(
                "Only a transaction's first request can set "
                    + name
                    + ". The transaction was rolled back");
          }
        });
  }

  private TransactionOptions options() {
    String mode =
        Objects.requireNonNullElse(fields.get("accessMode"), "write") instanceof String given
            ? given
            : "";
    if (!mode.equalsIgnoreCase("read") && !mode.equalsIgnoreCase("write")) {
      throw JsonReader.invalid("accessMode must be READ or WRITE");
    }
    long timeoutMillis =
        switch (fields.get("maxExecutionTime")) {
          case null -> TransactionOptions.DEFAULT_TIMEOUT;
          case Long seconds when seconds >= 0 ->
              seconds == 0
                  ? TransactionOptions.DEFAULT_TIMEOUT
                  : TimeUnit.SECONDS.toMillis(seconds);
          default -> throw JsonReader.invalid("maxExecutionTime must be a number of seconds");
        };
    return new TransactionOptions(
        mode.equalsIgnoreCase("read"), timeoutMillis, values("txMetadata"));
  }

  Reply runAndCommit(Transaction transaction) {
    return reply(
        transaction,
        () -> {
          run(transaction, true);
          writeBookmark(transaction);
        });
  }

  /** For a transaction that stays open. */
  Reply run(Transaction transaction, String id, Instant expires) {
    return reply(
        transaction,
        () -> {
          runIfAny(transaction);
          out.writeObjectField(
              "transaction",
              Map.of("id", id, "expires", expires.truncatedTo(ChronoUnit.SECONDS).toString()));
        });
  }

  /** For a transaction that then commits. */
  Reply runLast(Transaction transaction) {
    return reply(
        transaction,
        () -> {
          runIfAny(transaction);
          transaction.commit();
          writeBookmark(transaction);
        });
  }

  Reply nothing() {
    return new Reply(HttpResponseStatus.OK, replyType, "{}".getBytes(UTF_8));
  }

  private Reply reply(Transaction transaction, Content content) {
    request.abandoned().thenRunAsync(() -> stop(transaction), loop);
    try {
      out.writeStartObject();
      content.write();
      out.close();
      return new Reply(HttpResponseStatus.ACCEPTED, replyType, reply, Map.of());
    } catch (KeystoneException e) {
      throw transaction.explain(e);
    } catch (IOException | StackOverflowError _) {
      throw transaction.explain(JsonWriter.tooDeep());
    } finally {
      answered = true;
    }
  }

  /** An open transaction outlives the connection of a request that has been answered. */
  private void stop(Transaction transaction) {
    if (!answered) {
      transaction.terminate(new KeystoneException(ErrorCode.TERMINATED, "The client has gone"));
    }
  }

  private void runIfAny(Transaction transaction) throws IOException {
    if (fields.get("statement") != null) {
      run(transaction, false);
    }
  }

  private void run(Transaction transaction, boolean alone) throws IOException {
    if (!(fields.get("statement") instanceof String text) || text.isBlank()) {
      throw JsonReader.invalid("The request needs a statement, as text");
    }
    long startNanos = loop.nowNanos();
    Map<String, @Nullable Object> parameters = values("parameters");
    transaction.countMemoryWith(memory);
    PreparedStatement statement = transaction.prepare(text);
    out.writeObjectFieldStart("data");
    out.writeObjectField("fields", statement.columns());
    out.writeArrayFieldStart("values");
    JsonWriter values = new JsonWriter(out, MediaTypes.isTyped(replyType));
    RowSink rows =
        row -> {
          transaction.checkRights();
          values.writeRow(row);
        };
    Summary summary =
        alone
            ? transaction.runAndCommit(statement, parameters, rows)
            : transaction.run(statement, parameters, rows);
    // Only a row may be refused for its size. What follows may tell of a commit.
    reply.setFreeBytes(Integer.MAX_VALUE);
    out.writeEndArray();
    out.writeEndObject();
    for (var field :
        Summaries.fieldsOf(summary, Objects.equals(fields.get("includeCounters"), true))
            .entrySet()) {
      out.writeObjectField(field.getKey(), field.getValue());
    }
    out.writeStringField("queryType", statement.reportedKind().code());
    long millis = TimeUnit.NANOSECONDS.toMillis(loop.nowNanos() - startNanos);
    out.writeNumberField("resultAvailableAfter", millis);
    out.writeNumberField("resultConsumedAfter", millis);
  }

  private void writeBookmark(Transaction transaction) throws IOException {
    out.writeObjectField("bookmarks", List.of(Transaction.bookmark(transaction.version())));
  }

  private Map<String, @Nullable Object> values(String field) {
    Object given = Objects.requireNonNullElse(fields.get(field), Map.of());
    if (!(given instanceof Map<?, ?> map)) {
      throw JsonReader.invalid(field + " must be an object");
    }
    return JsonReader.entriesOf(map, MediaTypes.isTyped(request.contentType()));
  }
}
