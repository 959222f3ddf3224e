package keystone.cypher.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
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

  private static final char BYTE_ORDER_MARK = '\ufeff';

  private JsonValues() {}

  /**
   * Reads one value from UTF-8.
   *
   * @throws IllegalArgumentException if the text is anything else, or holds too large an integer or
   *     half of a character
   */
  public static @Nullable Object read(byte[] text, LongConsumer meter) {
    String start = new String(text, 0, Math.min(3, text.length), UTF_8);
    int skipped = start.indexOf(BYTE_ORDER_MARK) == 0 ? 3 : 0;
    return read(
        JSON,
        new InputStreamReader(
            new ByteArrayInputStream(text, skipped, text.length), UTF_8.newDecoder()),
        meter);
  }

  static @Nullable Object read(JsonFactory syntax, Reader text, LongConsumer meter) {
    try (JsonParser in = syntax.createParser(text)) {
      if (in.nextToken() == null) {
        throw new IllegalArgumentException("it is empty");
      }
      Object value = read(in, meter);
      if (in.nextToken() != null) {
        throw new IllegalArgumentException("more follows its first value");
      }
      return value;
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException("it has bytes of another encoding", e);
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
