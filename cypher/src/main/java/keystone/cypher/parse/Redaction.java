package keystone.cypher.parse;

import keystone.cypher.ast.StatementText;
import keystone.model.Strings;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;
import org.neo4j.cypher.internal.parser.v25.Cypher25Lexer;

/** A statement's text without the data in it, for logs. */
public final class Redaction {
  private Redaction() {}

  /**
   * The start of a statement, with {@code ?} for each string, number and boolean, and without
   * comments.
   *
   * @param text a statement that has been parsed. In any other, a stray quote can turn a string's
   *     words into names
   */
  public static String withoutLiterals(String text, int maxChars) {
    Cypher25Lexer lexer =
        new Cypher25Lexer(CharStreams.fromString(new StatementText(text).unescaped()));
    lexer.removeErrorListeners();
    StringBuilder shown = new StringBuilder();
    for (Token token = lexer.nextToken();
        token.getType() != Token.EOF && shown.length() < maxChars;
        token = lexer.nextToken()) {
      shown.append(
          switch (token.getType()) {
            case Cypher25Lexer.STRING_LITERAL1,
                Cypher25Lexer.STRING_LITERAL2,
                Cypher25Lexer.TRUE,
                Cypher25Lexer.FALSE,
                Cypher25Lexer.DECIMAL_DOUBLE,
                Cypher25Lexer.UNSIGNED_DECIMAL_INTEGER,
                Cypher25Lexer.UNSIGNED_HEX_INTEGER,
                Cypher25Lexer.UNSIGNED_OCTAL_INTEGER ->
                "?";
            case Cypher25Lexer.SPACE,
                Cypher25Lexer.SINGLE_LINE_COMMENT,
                Cypher25Lexer.MULTI_LINE_COMMENT ->
                shown.isEmpty() || shown.charAt(shown.length() - 1) == ' ' ? "" : " ";
            default -> token.getText();
          });
    }
    return Strings.cut(shown, maxChars);
  }
}
