package keystone.wire.directory;

import keystone.model.access.IdentityProvider;
import keystone.model.access.Privilege;
import keystone.model.access.Role;
import keystone.model.catalog.Team;
import keystone.model.catalog.User;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A change of one user, team, role, identity provider or audit rule. */
public sealed interface AccountChange extends SessionCommand.OfCatalogPart {
  /** Changes a team, or with null drops it, if it is still as the proxy saw it. */
  record ReplaceTeam(Team seen, @Nullable Team team) implements AccountChange {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(12);
      seen.write(out);
      out.writeOptional(team, Team::write);
    }
  }

  /** Creates, changes or drops a user, if it is still as the proxy saw it. Null means absent. */
  record ReplaceUser(String name, @Nullable User seen, @Nullable User user)
      implements AccountChange {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(110);
      out.writeString(name);
      out.writeOptional(seen, User::write);
      out.writeOptional(user, User::write);
    }
  }

  /** Likewise for a role. One with another name renames it. Its users and providers follow. */
  record ReplaceRole(String name, @Nullable Role seen, @Nullable Role role)
      implements AccountChange {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(111);
      out.writeString(name);
      out.writeOptional(seen, Role::write);
      out.writeOptional(role, Role::write);
    }
  }

  /** Gives a role a grant or a denial, or takes it away. */
  record SetPrivilege(String role, Privilege privilege, boolean denial, boolean present)
      implements AccountChange {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(112);
      out.writeString(role);
      privilege.write(out);
      out.writeBoolean(denial);
      out.writeBoolean(present);
    }
  }

  /** Creates, changes or drops an identity provider, if it is still as the proxy saw it. */
  record ReplaceProvider(
      String name, @Nullable IdentityProvider seen, @Nullable IdentityProvider provider)
      implements AccountChange {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(113);
      out.writeString(name);
      out.writeOptional(seen, IdentityProvider::write);
      out.writeOptional(provider, IdentityProvider::write);
    }
  }

  /** Adds an audit rule, or removes it. */
  record SetAudited(Privilege rule, boolean present) implements AccountChange {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(114);
      rule.write(out);
      out.writeBoolean(present);
    }
  }
}
