package keystone.cli.log;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.IThrowableProxy;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.LayoutBase;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;
import java.util.Objects;
import keystone.proxy.access.Audit;
import org.slf4j.event.KeyValuePair;

/** Writes an event as a line of JSON, with any key-value pairs as fields, or as text. */
final class LogLines extends LayoutBase<ILoggingEvent> {
  private static final JsonFactory JSON = new JsonFactory();
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter();

  private final Logs.Format format;
  private final String role;

  LogLines(Logs.Format format, String role) {
    this.format = format;
    this.role = role;
  }

  @Override
  public String doLayout(ILoggingEvent event) {
    return switch (format) {
      case JSON -> json(event);
      case TEXT -> text(event);
    };
  }

  private String json(ILoggingEvent event) {
    StringWriter line = new StringWriter();
    try (JsonGenerator out = JSON.createGenerator(line)) {
      out.writeStartObject();
      out.writeStringField("time", TIME.format(event.getInstant()));
      out.writeStringField("level", event.getLevel().toString());
      out.writeStringField("role", role);
      out.writeStringField("logger", source(event));
      out.writeStringField("thread", event.getThreadName());
      out.writeStringField("message", event.getFormattedMessage());
      for (KeyValuePair pair :
          Objects.requireNonNullElse(event.getKeyValuePairs(), List.<KeyValuePair>of())) {
        out.writeObjectField(
            pair.key, pair.value instanceof Number ? pair.value : String.valueOf(pair.value));
      }
      if (event.getThrowableProxy() != null) {
        out.writeStringField("error", ThrowableProxyUtil.asString(event.getThrowableProxy()));
      }
      out.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return line + "\n";
  }

  private static String text(ILoggingEvent event) {
    IThrowableProxy error = event.getThrowableProxy();
    return "%s [%s] %s %s - %s\n%s"
        .formatted(
            TIME.format(event.getInstant()),
            event.getThreadName(),
            event.getLevel(),
            source(event),
            event.getFormattedMessage()
                + (event.getKeyValuePairs() == null
                    ? ""
                    : " " + Audit.oneLine(event.getKeyValuePairs().toString())),
            error == null ? "" : ThrowableProxyUtil.asString(error));
  }

  private static String source(ILoggingEvent event) {
    return event.getLoggerName().substring(event.getLoggerName().lastIndexOf('.') + 1);
  }
}
