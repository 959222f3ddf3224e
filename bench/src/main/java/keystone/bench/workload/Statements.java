package keystone.bench.workload;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeMap;

/**
 * One system's text for each operation, from the resource {@code SYSTEM.properties}. The key {@code
 * rings} holds the form in use, and keys such as {@code rings.forward} hold others that were tried.
 */
public final class Statements {
  private final Map<String, String> texts;

  private Statements(Map<String, String> texts) {
    this.texts = texts;
  }

  public static Statements of(String system) {
    Properties file = new Properties();
    try (InputStream in = Statements.class.getResourceAsStream(system + ".properties")) {
      file.load(Objects.requireNonNull(in, system));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Map<String, String> texts = new TreeMap<>();
    file.stringPropertyNames().forEach(key -> texts.put(key, file.getProperty(key)));
    return new Statements(texts);
  }

  /** The keys of an operation's forms, starting with the one in use. */
  public List<String> forms(Operation operation) {
    return texts.keySet().stream()
        .filter(key -> key.equals(operation.label()) || key.startsWith(operation.label() + "."))
        .toList();
  }

  /** Returns these statements with another form of one operation in use. */
  public Statements using(Operation operation, String form) {
    Map<String, String> changed = new HashMap<>(texts);
    changed.put(operation.label(), text(form));
    return new Statements(changed);
  }

  /** Every operation's statement, at the operation's ordinal. */
  public List<Statement> all() {
    return Operation.ALL.stream()
        .filter(each -> each != Operation.EXPIRE || texts.containsKey(each.label()))
        .map(each -> new Statement(text(each.label()), each.parameters(), each.writes()))
        .toList();
  }

  /** The text under a key. */
  public String text(String key) {
    return Objects.requireNonNull(texts.get(key), key);
  }
}
