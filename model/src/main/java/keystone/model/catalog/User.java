package keystone.model.catalog;

import java.util.List;
import keystone.model.access.AccessPolicy;
import keystone.model.access.Role;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Someone who may sign in with a password.
 *
 * @param passwordHash the algorithm, its cost, the salt and the hash, in one text
 * @param labels the only identifying labels that the roles read and write give it, or null for all
 * @param types likewise the only edge types
 * @param isolation that of its transactions that make no choice, or null for its team's
 */
public record User(
    String name,
    String team,
    String passwordHash,
    List<String> roles,
    @Nullable List<String> labels,
    @Nullable List<String> types,
    boolean suspended,
    boolean mustChangePassword,
    @Nullable Isolation isolation) {
  // The bits of the last byte. Before level 3 it has only the first.
  private static final int MUST_CHANGE_PASSWORD = 1;
  private static final int SNAPSHOT = 2;
  private static final int SERIALIZABLE = 4;

  /** An active user without limits. */
  public User(String name, String team, String passwordHash, List<String> roles) {
    this(name, team, passwordHash, roles, null, null, false, false, null);
  }

  public User named(String other) {
    return new User(
        other, team, passwordHash, roles, labels, types, suspended, mustChangePassword, isolation);
  }

  public User withRole(String role, boolean present) {
    return new User(
        name,
        team,
        passwordHash,
        AccessPolicy.with(roles, role, present),
        labels,
        types,
        suspended,
        mustChangePassword,
        isolation);
  }

  public static User read(ByteReader in) {
    String name = in.readString();
    String team = in.readString();
    String passwordHash = in.readString();
    List<String> roles = readNames(in);
    List<String> labels = in.readOptional(User::readNames);
    List<String> types = in.readOptional(User::readNames);
    boolean suspended = in.readBoolean();
    int flags = in.readByte();
    Isolation isolation =
        (flags & SERIALIZABLE) != 0
            ? Isolation.SERIALIZABLE
            : (flags & SNAPSHOT) != 0 ? Isolation.SNAPSHOT : null;
    boolean mustChange = (flags & MUST_CHANGE_PASSWORD) != 0;
    return new User(
        name, team, passwordHash, roles, labels, types, suspended, mustChange, isolation);
  }

  /** As catalogs up to format 3 have it, with the number of one of the fixed roles. */
  public static User readWithOneRole(ByteReader in) {
    return new User(
        in.readString(),
        in.readString(),
        in.readString(),
        List.of(Role.FIXED.get(in.readByte())),
        in.readOptional(User::readNames),
        in.readOptional(User::readNames),
        false,
        false,
        null);
  }

  public void write(ByteWriter out) {
    out.writeString(name);
    out.writeString(team);
    out.writeString(passwordHash);
    writeNames(roles, out);
    out.writeOptional(labels, User::writeNames);
    out.writeOptional(types, User::writeNames);
    out.writeBoolean(suspended);
    out.writeByte(
        (mustChangePassword ? MUST_CHANGE_PASSWORD : 0)
            | (isolation == Isolation.SNAPSHOT ? SNAPSHOT : 0)
            | (isolation == Isolation.SERIALIZABLE ? SERIALIZABLE : 0));
  }

  /** Leaves the hash out, so that it cannot reach a log. */
  @Override
  public String toString() {
    return "%s (team %s, roles %s, labels %s, types %s%s%s)"
        .formatted(
            name,
            team,
            roles,
            labels == null ? "all" : labels,
            types == null ? "all" : types,
            suspended ? ", suspended" : "",
            isolation == null ? "" : ", " + isolation);
  }

  private static List<String> readNames(ByteReader in) {
    return List.copyOf(in.readList(from -> from.readString().intern()));
  }

  private static void writeNames(List<String> names, ByteWriter out) {
    out.writeList(names, (name, to) -> to.writeString(name));
  }
}
