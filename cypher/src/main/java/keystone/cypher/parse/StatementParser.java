package keystone.cypher.parse;

import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import keystone.cypher.Mode;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.Positions;
import keystone.cypher.ast.Procedure;
import keystone.cypher.ast.Query;
import keystone.cypher.ast.Statement;
import keystone.cypher.ast.StatementText;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.Strings;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.InputMismatchException;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.TokenStream;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.misc.ParseCancellationException;
import org.neo4j.cypher.internal.parser.v25.Cypher25Lexer;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.StatementContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.StatementsContext;

/** Parses one statement. Any thread may call. */
public final class StatementParser {
  private static final int MAX_EXPECTED_LISTED = 8;
  private static final int MAX_QUOTED_CHARS = 60;

  private StatementParser() {}

  /** The statement's tree, or a {@link KeystoneException} that says where the text goes wrong. */
  public static Parsed parse(
      String text,
      Map<String, Optional<List<String>>> names,
      Procedure.Finder procedures,
      Set<String> withElements) {
    if (text.length() > Limits.TEXT_CHARS) {
      throw Limits.exceeded("characters", Limits.TEXT_CHARS, "; pass large values as parameters");
    }
    if (!Strings.isWellFormed(text)) {
      throw new KeystoneException(
          ErrorCode.SYNTAX, "Invalid input: half of a surrogate pair in the statement");
    }
    StatementText source = new StatementText(text);
    Positions positions = new Positions(source);
    Cypher25Lexer lexer = new Cypher25Lexer(CharStreams.fromString(source.unescaped()));
    lexer.removeErrorListeners();
    MeteredTokens tokens = new MeteredTokens(lexer, positions);
    Set<Optimisation> disabled = EnumSet.noneOf(Optimisation.class);
    Mode mode = readOptions(tokens, disabled, positions);
    StatementsContext tree = parseTree(tokens, positions);

    Conversion conversion = new Conversion(source, positions, names, procedures, withElements);
    if (tree.statement().size() > 1) {
      throw conversion.invalid(
          tree.statement(1),
          "Expected exactly one statement per query but got: " + tree.statement().size());
    }
    Statement statement = convert(tree.statement(0), conversion);
    return new Parsed(
        mode,
        Collections.unmodifiableSet(disabled),
        statement,
        Collections.unmodifiableSet(conversion.parameters),
        List.copyOf(conversion.nameParameters),
        positions,
        conversion.barePatterns);
  }

  private static Statement convert(StatementContext context, Conversion conversion) {
    if (context.command() == null) {
      return conversion.clauses().query(context.queryWithLocalDefinitions());
    }
    new UseClauses(conversion).check(context.command().useClause());
    if (context.command().alterCommand() != null
        && context.command().alterCommand().alterDatabase() != null) {
      return new DatabaseConverter(conversion)
          .alter(context.command().alterCommand().alterDatabase());
    }
    Query access = new AccessConverter(conversion).command(context.command());
    return access != null ? access : new SchemaConverter(conversion).command(context.command());
  }

  /** Consumes EXPLAIN, PROFILE and {@code CYPHER 25 runtime=x}, which the grammar lacks. */
  private static Mode readOptions(
      TokenStream tokens, Set<Optimisation> disabled, Positions positions) {
    Mode mode = Mode.RUN;
    while (true) {
      switch (Strings.upperAscii(tokens.LT(1).getText())) {
        case "EXPLAIN" -> mode = Mode.EXPLAIN;
        case "PROFILE" -> mode = mode == Mode.EXPLAIN ? mode : Mode.PROFILE;
        case "CYPHER" -> {
          if (tokens.LT(2).getText().equals("5") || tokens.LT(2).getText().equals("25")) {
            tokens.consume();
          }
          while (tokens.LA(3) == Cypher25Lexer.EQ && tokens.LA(4) != Token.EOF) {
            if (tokens.LT(2).getText().equalsIgnoreCase("disable")) {
              disabled.addAll(optimisations(tokens.LT(4), positions));
            }
            tokens.consume();
            tokens.consume();
            tokens.consume();
          }
        }
        default -> {
          return mode;
        }
      }
      tokens.consume();
    }
  }

  private static Set<Optimisation> optimisations(Token name, Positions positions) {
    Set<Optimisation> named = Optimisation.named(name.getText());
    if (named.isEmpty()) {
      throw new KeystoneException(
          ErrorCode.SYNTAX,
          "Unknown optimisation: expected ALL or one of "
              + Optimisation.named("all")
              + positions.describe(name.getStartIndex()));
    }
    return named;
  }

  /** Tries the fast way of predicting first. Only the exact way can prove an error. */
  private static StatementsContext parseTree(MeteredTokens tokens, Positions positions) {
    int start = tokens.index();
    try {
      return new BoundedParser(tokens, PredictionMode.SLL, positions).parse();
    } catch (ParseCancellationException _) {
      tokens.seek(start);
    }
    try {
      return new BoundedParser(tokens, PredictionMode.LL, positions).parse();
    } catch (ParseCancellationException e) {
      if (e.getCause() instanceof RecognitionException cause) {
        throw syntaxError(cause, positions);
      }
      throw e;
    }
  }

  private static KeystoneException syntaxError(RecognitionException e, Positions positions) {
    Token token = e.getOffendingToken();
    String text = token.getText();
    String message;
    if (token.getType() == Token.EOF) {
      message = "Unexpected end of input";
    } else if (text.equals("'") || text.equals("\"") || text.equals("`")) {
      message = "Invalid input: the quote " + text + " is never closed";
    } else {
      message = "Invalid input '" + Strings.cut(text, MAX_QUOTED_CHARS) + "'";
    }
    if (e instanceof InputMismatchException
        && e.getExpectedTokens().size() <= MAX_EXPECTED_LISTED) {
      message +=
          ": expected "
              + e.getExpectedTokens()
                  .toString(Cypher25Lexer.VOCABULARY)
                  .replace("<EOF>", "the end");
    }
    return new KeystoneException(
        ErrorCode.SYNTAX, message + positions.describe(token.getStartIndex()));
  }
}
