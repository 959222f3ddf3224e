package keystone.cypher.function;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import keystone.model.Strings;
import org.jspecify.annotations.Nullable;

/** Reads JSON as Cypher's values, and says what each part will take before it is kept. */
public final class JsonValues {
  /** As much as a parameter may have over Bolt, below a request and its map of parameters. */
  private static final int MAX_DEPTH = 102;

  static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_DEPTH)
                  .maxStringLength(Integer.MAX_VALUE)
                  .build())
          .build();

  private JsonValues() {}

  /**
   * Reads one value.
   *
   * @throws IllegalArgumentException if the text is anything else, or holds too large an integer or
   *     half of a character
   */
  public static @Nullable Object read(byte[] text, LongConsumer meter) {
    return read(JSON, text, meter);
  }

  static @Nullable Object read(JsonFactory syntax, byte[] text, LongConsumer meter) {
    try (JsonParser in = syntax.createParser(text)) {
      if (in.nextToken() == null) {
        throw new IllegalArgumentException("it is empty");
      }
      Object value = read(in, meter);
      if (in.nextToken() != null) {
        throw new IllegalArgumentException("more follows its first value");
      }
      return value;
    } catch (IOException e) {
      throw new IllegalArgumentException(
          e instanceof JacksonException json ? json.getOriginalMessage() : e.getMessage(), e);
    }
  }

  private static @Nullable Object read(JsonParser in, LongConsumer meter) throws IOException {
    meter.accept(Growth.ELEMENT_BYTES);
    return switch (in.currentToken()) {
      case START_ARRAY -> {
        meter.accept(Growth.ENTRY_BYTES);
        List<@Nullable Object> list = new ArrayList<>();
        while (in.nextToken() != JsonToken.END_ARRAY) {
          list.add(read(in, meter));
        }
        yield list;
      }
      case START_OBJECT -> {
        meter.accept(2 * Growth.ENTRY_BYTES);
        Map<String, @Nullable Object> map = new LinkedHashMap<>();
        for (String key = in.nextFieldName(); key != null; key = in.nextFieldName()) {
          meter.accept(Growth.ENTRY_BYTES + 2L * key.length());
          in.nextToken();
          map.put(wellFormed(key), read(in, meter));
        }
        yield map;
      }
      case VALUE_STRING -> {
        meter.accept(Growth.ELEMENT_BYTES + 2L * in.getTextLength());
        yield wellFormed(in.getText());
      }
      case VALUE_NUMBER_INT -> in.getLongValue();
      case VALUE_NUMBER_FLOAT -> in.getDoubleValue();
      case VALUE_TRUE, VALUE_FALSE -> in.getBooleanValue();
      default -> null;
    };
  }

  private static String wellFormed(String text) {
    if (!Strings.isWellFormed(text)) {
      throw new IllegalArgumentException("a string holds half of a surrogate pair");
    }
    return text;
  }
}
