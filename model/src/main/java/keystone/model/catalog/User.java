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
 */
public record User(
    String name,
    String team,
    String passwordHash,
    List<String> roles,
    @Nullable List<String> labels,
    @Nullable List<String> types,
    boolean suspended,
    boolean mustChangePassword) {

  /** An active user without limits. */
  public User(String name, String team, String passwordHash, List<String> roles) {
    this(name, team, passwordHash, roles, null, null, false, false);
  }

  public User named(String other) {
    return new User(other, team, passwordHash, roles, labels, types, suspended, mustChangePassword);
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
        mustChangePassword);
  }

  public static User read(ByteReader in) {
    return new User(
        in.readString(),
        in.readString(),
        in.readString(),
        readNames(in),
        in.readOptional(User::readNames),
        in.readOptional(User::readNames),
        in.readBoolean(),
        in.readBoolean());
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
        false);
  }

  public void write(ByteWriter out) {
    out.writeString(name);
    out.writeString(team);
    out.writeString(passwordHash);
    writeNames(roles, out);
    out.writeOptional(labels, User::writeNames);
    out.writeOptional(types, User::writeNames);
    out.writeBoolean(suspended);
    out.writeBoolean(mustChangePassword);
  }

  /** Leaves the hash out, so that it cannot reach a log. */
  @Override
  public String toString() {
    return "%s (team %s, roles %s, labels %s, types %s%s)"
        .formatted(
            name,
            team,
            roles,
            labels == null ? "all" : labels,
            types == null ? "all" : types,
            suspended ? ", suspended" : "");
  }

  private static List<String> readNames(ByteReader in) {
    return List.copyOf(in.readList(ByteReader::readString));
  }

  private static void writeNames(List<String> names, ByteWriter out) {
    out.writeList(names, (name, to) -> to.writeString(name));
  }
}
