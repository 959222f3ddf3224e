package keystone.cypher.ast;

import java.util.IdentityHashMap;
import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;
import keystone.model.Strings;

/** Where the nodes of one statement's tree stand in its text. Not changed after checking. */
public final class Positions {
  private static final int EXCERPT_CHARS = 120;

  private final String text;
  private final IdentityHashMap<Object, Integer> offsets = new IdentityHashMap<>();

  public Positions(String text) {
    this.text = text;
  }

  /** Records that the node starts at this code point, unless it has one already, and returns it. */
  public <T> T at(int offset, T node) {
    offsets.putIfAbsent(node, offset);
    return node;
  }

  /** Gives a rewritten node the position of the one that it replaces, and returns it. */
  public <T> T like(Object original, T node) {
    Integer offset = offsets.get(original);
    return offset == null ? node : at(offset, node);
  }

  /** A syntax error at this node. */
  public KeystoneException invalid(Object node, String message) {
    return error(ErrorCode.SYNTAX, node, message);
  }

  /** The refusal of a construct that is valid Cypher, such as "LOAD CSV", at this node. */
  public KeystoneException unsupported(Object node, String construct) {
    return error(ErrorCode.UNSUPPORTED, node, construct + " is not supported yet");
  }

  /** An error whose message ends in the node's position, if it has one. */
  public KeystoneException error(ErrorCode code, Object node, String message) {
    return new KeystoneException(code, placed(node, message));
  }

  /** The same, with a GQL status that is more exact than the code's own. */
  public KeystoneException error(ErrorCode code, GqlStatus status, Object node, String message) {
    return new KeystoneException(code, status, placed(node, message));
  }

  private String placed(Object node, String message) {
    Integer offset = offsets.get(node);
    return offset == null ? message : message + describe(offset);
  }

  /** The line and column of an offset, then that line with a caret under the place. */
  public String describe(int offset) {
    int at = text.offsetByCodePoints(0, Math.clamp(offset, 0, (int) text.codePoints().count()));
    int lineStart = text.lastIndexOf('\n', at - 1) + 1;
    int newline = text.indexOf('\n', at);
    int lineEnd = newline < 0 ? text.length() : newline;
    long line = 1 + text.chars().limit(lineStart).filter(c -> c == '\n').count();
    int from = Strings.boundaryAt(text, Math.max(lineStart, at - EXCERPT_CHARS));
    int to = Strings.boundaryAt(text, Math.min(lineEnd, at + EXCERPT_CHARS));
    String excerpt = text.substring(from, to).stripTrailing();
    return " (line %d, column %d (offset: %d))\n\"%s\"\n%s^"
        .formatted(line, at - lineStart + 1, at, excerpt, " ".repeat(at - from + 1));
  }
}
