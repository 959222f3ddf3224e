package keystone.cypher.function;

import java.util.ArrayDeque;
import java.util.Deque;
import keystone.model.KeystoneException;

/**
 * Rewrites a regular expression so that every step of its backtracking can be counted.
 *
 * <p>Java's matcher calls its text only to read a character, so a search among parts that match
 * nothing runs unseen. A lookahead, under transparent bounds, asks the text for its length. An
 * empty one changes no match, and is put wherever the matcher can resume or repeat: after each bar
 * and each quantifier, and at the end of each group that a count repeats.
 */
final class RegexProbes {
  private static final String PROBE = "(?=)";
  private static final int END = -1;

  private final String regex;
  private final StringBuilder out = new StringBuilder();
  // For each open group, the flags that held outside it.
  private final Deque<Flags> outer = new ArrayDeque<>();
  private Flags flags = new Flags(false, false);
  private int at;
  private long mostBlindRepeats;

  /** The two flags that change how a pattern is read: x and d. */
  private record Flags(boolean comments, boolean unixLines) {}

  /** Takes a pattern that is known to compile. */
  RegexProbes(String regex) {
    this.regex = unquoted(regex);
    while (peek() != END) {
      element();
    }
  }

  String rewritten() {
    return out.toString();
  }

  /** How often a part that may read nothing, such as an anchor, can be repeated between probes. */
  long mostBlindRepeats() {
    return mostBlindRepeats;
  }

  private void element() {
    if (peek() == '{') {
      quantifier(false);
      return;
    }
    int first = copy();
    boolean reads = first != '^' && first != '$';
    switch (first) {
      case '|' -> {
        out.append(PROBE);
        return;
      }
      case '(' -> {
        openGroup();
        return;
      }
      case ')' -> {
        flags = outer.pop();
        if (peek() == '{') {
          out.insert(out.length() - 1, PROBE);
        }
      }
      case '[' -> characterClass();
      case '\\' -> reads = escape();
      default -> {}
    }
    quantifier(reads);
  }

  private void quantifier(boolean bodyIsCounted) {
    int first = peek();
    if (first != '?' && first != '*' && first != '+' && first != '{') {
      return;
    }
    copy();
    if (first == '{') {
      long least = 0;
      while (peek() >= '0' && peek() <= '9') {
        least = 10 * least + (copy() - '0');
      }
      mostBlindRepeats = Math.max(mostBlindRepeats, bodyIsCounted ? 0 : least);
      copyThrough('}');
    }
    if (peek() == '?' || peek() == '+') {
      copy();
    }
    out.append(PROBE);
  }

  private void openGroup() {
    outer.push(flags);
    if (peek() != '?') {
      return;
    }
    copy();
    int kind = copy();
    if (kind == '<' && peek() != '=' && peek() != '!') {
      copyThrough('>');
    } else if (kind == '<') {
      copy();
    } else if (kind != '=' && kind != '!' && kind != '>') {
      for (boolean on = true; kind != ':' && kind != ')' && kind != END; kind = copy()) {
        on &= kind != '-';
        flags = new Flags(kind == 'x' ? on : flags.comments, kind == 'd' ? on : flags.unixLines);
      }
      if (kind == ')') {
        outer.pop();
      }
    }
  }

  private void characterClass() {
    if (regex.startsWith("^", at)) {
      copy();
    }
    // A closing bracket that comes first is a member.
    for (boolean first = true; ; first = false) {
      int next = copy();
      if (next == END || (next == ']' && !first)) {
        return;
      }
      if (next == '[') {
        characterClass();
      } else if (next == '\\') {
        escape();
      }
    }
  }

  /** Copies what follows a backslash, and returns whether it always reads a character. */
  private boolean escape() {
    char kind = regex.charAt(at++);
    out.append(kind);
    if (kind == 'c') {
      copy();
    } else if (kind == 'k') {
      copyThrough('>');
    } else if ("pPxN".indexOf(kind) >= 0 && peek() == '{') {
      copyThrough('}');
    } else if (kind == 'b' && peek() == '{' && regex.startsWith("{g", at)) {
      // Java tests it from wherever the last lookahead or group ended, and may even throw.
      throw KeystoneException.unsupported("A grapheme boundary in a regular expression");
    }
    // The digits of a back reference, which may repeat an empty group.
    boolean reference = kind >= '1' && kind <= '9';
    while (reference && peek() >= '0' && peek() <= '9') {
      copy();
    }
    return !reference && "bBAGZzk".indexOf(kind) < 0;
  }

  private void copyThrough(char last) {
    int copied;
    do {
      copied = copy();
    } while (copied != last && copied != END);
  }

  private int copy() {
    int next = peek();
    if (next != END) {
      out.append(regex.charAt(at++));
    }
    return next;
  }

  /** The next character, past any spaces and comments that the flags make the matcher ignore. */
  private int peek() {
    boolean inComment = false;
    for (; at < regex.length(); at++) {
      char next = regex.charAt(at);
      inComment = flags.comments && (inComment ? !endsComment(next) : next == '#');
      if (!inComment && !(flags.comments && " \t\n\u000B\f\r".indexOf(next) >= 0)) {
        return next;
      }
    }
    return END;
  }

  private boolean endsComment(char next) {
    return next == 0
        || next == '\n'
        || (!flags.unixLines && "\r\u0085\u2028\u2029".indexOf(next) >= 0);
  }

  /** Replaces each quotation by escapes, which is also the first thing that Java does. */
  private static String unquoted(String regex) {
    StringBuilder plain = new StringBuilder();
    boolean quoted = false;
    for (int at = 0; at < regex.length(); at++) {
      char next = regex.charAt(at);
      if (regex.startsWith(quoted ? "\\E" : "\\Q", at)) {
        quoted = !quoted;
        at++;
      } else if (quoted) {
        boolean opens = regex.startsWith("\\Q", at - 2);
        String escape =
            next >= 0x80 || Character.isLetter(next)
                ? ""
                : !Character.isDigit(next) ? "\\" : opens ? "\\x3" : "";
        plain.append(escape).append(next);
      } else {
        plain.append(next);
        if (next == '\\' && at + 1 < regex.length()) {
          plain.append(regex.charAt(++at));
        }
      }
    }
    return plain.toString();
  }
}
