package keystone.cypher.ast;

import java.util.IdentityHashMap;
import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;

/** Where the nodes of one statement's tree stand in its text. Not changed after checking. */
public final class Positions {

  private final StatementText text;
  private final IdentityHashMap<Object, Integer> offsets = new IdentityHashMap<>();

  public Positions(StatementText text) {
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
    return text.describe(offset);
  }
}
