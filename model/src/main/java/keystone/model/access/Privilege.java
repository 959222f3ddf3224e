package keystone.model.access;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * An action on some part of the database.
 *
 * @param name the one label, type or user, or null for all
 * @param property the one property, or null for all
 */
public record Privilege(
    Action action, Target target, @Nullable String name, @Nullable String property) {
  /** What its name is that of. */
  public enum Target {
    EVERYTHING,
    NODE,
    RELATIONSHIP,
    USER
  }

  public static Privilege of(Action action) {
    return new Privilege(action, Target.EVERYTHING, null, null);
  }

  public boolean concerns(Target other) {
    return target == other || target == Target.EVERYTHING;
  }

  public static Privilege read(ByteReader in) {
    return new Privilege(
        in.readEnum(Action.values()),
        in.readEnum(Target.values()),
        in.readOptional(Privilege::readName),
        in.readOptional(Privilege::readName));
  }

  /** Few names stand in very many privileges, and a copy of one takes more than its privilege. */
  private static String readName(ByteReader in) {
    return in.readString().intern();
  }

  public void write(ByteWriter out) {
    out.writeEnum(action);
    out.writeEnum(target);
    out.writeOptional(name, (text, to) -> to.writeString(text));
    out.writeOptional(property, (text, to) -> to.writeString(text));
  }

  /** A name as Cypher takes it, or a star for null. */
  public static String quoted(@Nullable String name) {
    return name == null ? "*" : "`" + name.replace("`", "``").replace("\\", "\\u005C") + "`";
  }

  /** The command that gives it to a role, as a grant or a denial, or takes that away. */
  public String command(boolean denial, boolean present, String grantee) {
    return (present ? "" : "REVOKE ")
        + (denial ? "DENY " : "GRANT ")
        + this
        + (present ? " TO " : " FROM ")
        + grantee;
  }

  /** As it stands between GRANT and TO. */
  @Override
  public String toString() {
    String on = " ON " + action.scope() + (action.scope() == Action.Scope.DBMS ? "" : " *");
    String what = action.words() + (action.takesProperties() ? " {" + quoted(property) + "}" : "");
    if (action == Action.SET_LABEL || action == Action.REMOVE_LABEL) {
      return what + " " + quoted(name) + on;
    }
    return switch (target) {
      case EVERYTHING -> what + on;
      case USER -> what + " (" + quoted(name) + ")" + on;
      case NODE, RELATIONSHIP -> what + on + " " + target + " " + quoted(name);
    };
  }
}
