package keystone.model.access;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's roles, identity providers and audit rules.
 *
 * @param roles in the order of their names
 * @param audited the reads and writes that are logged, as {@link Action#READ} and {@link
 *     Action#WRITE}
 */
public record AccessPolicy(
    List<Role> roles, List<IdentityProvider> providers, List<Privilege> audited) {
  /** That of a new database, and of one from before there were roles. */
  public static final AccessPolicy INITIAL = new AccessPolicy(Role.builtIn(), List.of(), List.of());

  /** The role of that name, or null. */
  public @Nullable Role role(String name) {
    int at = positionOf(name);
    return at < 0 ? null : roles.get(at);
  }

  private int positionOf(String name) {
    return positionIn(roles, Role::name, name);
  }

  /** Whether gaining or losing a label can change who may find a vertex. */
  public boolean sightGoesBy(String label) {
    return roles.stream()
        .flatMap(role -> Stream.concat(role.granted().stream(), role.denied().stream()))
        .anyMatch(each ->
            label.equals(each.name())
                && each.target() == Privilege.Target.NODE
                && each.action().includes(Action.TRAVERSE));
  }

  /** The provider of that name, or null. */
  public @Nullable IdentityProvider provider(String name) {
    return providers.stream().filter(each -> each.name().equals(name)).findAny().orElse(null);
  }

  /** With a role, which may have another name, in place of the one of this name. Null drops it. */
  public AccessPolicy withRole(String name, @Nullable Role role) {
    String now = role == null ? null : role.name();
    return new AccessPolicy(
        replaced(roles, Role::name, name, role),
        name.equals(now)
            ? providers
            : providers.stream().map(each -> each.replacingRole(name, now)).toList(),
        audited);
  }

  public AccessPolicy withProvider(String name, @Nullable IdentityProvider provider) {
    return new AccessPolicy(
        roles, replaced(providers, IdentityProvider::name, name, provider), audited);
  }

  public AccessPolicy withAudited(Privilege rule, boolean present) {
    return new AccessPolicy(roles, providers, with(audited, rule, present));
  }

  /** This one, with all that another has added to the initial one. */
  public AccessPolicy withAdditionsOf(AccessPolicy other) {
    AccessPolicy joined = this;
    for (Role added : other.roles) {
      Role empty = new Role(added.name(), List.of(), List.of());
      Role role = Objects.requireNonNullElse(role(added.name()), added);
      Role initial = Objects.requireNonNullElse(INITIAL.role(added.name()), empty);
      for (Privilege grant : added.granted()) {
        role = initial.granted().contains(grant) ? role : role.with(grant, false, true);
      }
      for (Privilege denial : added.denied()) {
        role = role.with(denial, true, true);
      }
      joined = joined.withRole(role.name(), role);
    }
    for (IdentityProvider provider : other.providers) {
      joined = joined.withProvider(provider.name(), provider);
    }
    for (Privilege rule : other.audited) {
      joined = joined.withAudited(rule, true);
    }
    return joined;
  }

  /** A list that has an item once, or not at all. */
  public static <T> List<T> with(List<T> items, T item, boolean present) {
    if (items.contains(item) == present) {
      return items;
    }
    List<T> changed = new ArrayList<>(items);
    var _ = present ? changed.add(item) : changed.remove(item);
    return Collections.unmodifiableList(changed);
  }

  private static <T> List<T> replaced(
      List<T> items, Function<T, String> nameOf, String name, @Nullable T item) {
    List<T> changed = new ArrayList<>(items);
    int at = positionIn(changed, nameOf, name);
    if (at >= 0) {
      changed.remove(at);
    }
    if (item != null) {
      int next = positionIn(changed, nameOf, nameOf.apply(item));
      changed.add(next < 0 ? ~next : next + 1, item);
    }
    return Collections.unmodifiableList(changed);
  }

  /** As {@link Collections#binarySearch}, among items in the order of their names. */
  public static <T> int positionIn(List<T> items, Function<T, String> nameOf, String name) {
    int low = 0;
    for (int high = items.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      int order = nameOf.apply(items.get(middle)).compareTo(name);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return ~low;
  }

  /** The initial one is a single false, since every small change of the catalog carries it. */
  public static AccessPolicy read(ByteReader in) {
    return in.readBoolean()
        ? new AccessPolicy(
            in.readList(Role::read),
            in.readList(IdentityProvider::read),
            in.readList(Privilege::read))
        : INITIAL;
  }

  public void write(ByteWriter out) {
    out.writeBoolean(!equals(INITIAL));
    if (!equals(INITIAL)) {
      out.writeList(roles, Role::write);
      out.writeList(providers, IdentityProvider::write);
      out.writeList(audited, Privilege::write);
    }
  }
}
