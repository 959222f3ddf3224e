package keystone.model.access;

import java.util.List;
import java.util.stream.Stream;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/** A named set of privileges. What any of a user's roles denies, no other can grant. */
public record Role(String name, List<Privilege> granted, List<Privilege> denied) {
  /** Every user has it. */
  public static final String PUBLIC = "PUBLIC";

  public static final String READ = "read";
  public static final String WRITE = "write";
  public static final String ADMIN = "admin";

  /** The roles that cannot be changed, the weakest first. */
  public static final List<String> FIXED = List.of(READ, WRITE, ADMIN);

  /** The roles of a new database, in the order of their names. */
  static List<Role> builtIn() {
    return List.of(
        new Role(PUBLIC, List.of(), List.of()),
        reading(ADMIN, Action.WRITE, Action.ALL_DATABASE_PRIVILEGES, Action.ALL_DBMS_PRIVILEGES)
            .with(
                new Privilege(Action.TRANSACTION_MANAGEMENT, Privilege.Target.USER, null, null),
                false,
                true),
        reading("architect", Action.WRITE, Action.INDEX_MANAGEMENT, Action.CONSTRAINT_MANAGEMENT),
        reading("editor", Action.WRITE),
        reading("publisher", Action.WRITE),
        reading(READ),
        reading("reader"),
        reading(WRITE, Action.WRITE));
  }

  private static Role reading(String name, Action... more) {
    Stream<Privilege> reads =
        Stream.of(Privilege.Target.NODE, Privilege.Target.RELATIONSHIP)
            .map(target -> new Privilege(Action.MATCH, target, null, null));
    return new Role(
        name, Stream.concat(reads, Stream.of(more).map(Privilege::of)).toList(), List.of());
  }

  public Role named(String other) {
    return new Role(other, granted, denied);
  }

  /** This role with a grant or a denial, or without it. */
  public Role with(Privilege privilege, boolean denial, boolean present) {
    return denial
        ? new Role(name, granted, AccessPolicy.with(denied, privilege, present))
        : new Role(name, AccessPolicy.with(granted, privilege, present), denied);
  }

  public static Role read(ByteReader in) {
    return new Role(in.readString(), in.readList(Privilege::read), in.readList(Privilege::read));
  }

  public void write(ByteWriter out) {
    out.writeString(name);
    out.writeList(granted, Privilege::write);
    out.writeList(denied, Privilege::write);
  }
}
