package keystone.proxy.access;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keystone.model.access.AccessPolicy;
import keystone.model.access.Action;
import keystone.model.access.Privilege;
import org.jspecify.annotations.Nullable;

/** Some grants, or some denials. A question about them takes no longer if there are many. */
final class Privileges {
  static final Privileges NONE = new Privileges(List.of());

  private final List<Privilege> all;

  /** By their label, type or user. Null stands for those on all. */
  private final Map<@Nullable String, OnName> byName = new HashMap<>();

  /** Those on one name, with nothing left of each but its action and target. */
  private record OnName(Set<Privilege> onAny, Map<@Nullable String, Set<Privilege>> byProperty) {}

  Privileges(List<Privilege> all) {
    this.all = all;
    for (Privilege each : all) {
      OnName named =
          byName.computeIfAbsent(each.name(), _ -> new OnName(new HashSet<>(), new HashMap<>()));
      Privilege bare = new Privilege(each.action(), each.target(), null, null);
      named.onAny.add(bare);
      named.byProperty.computeIfAbsent(each.property(), _ -> new HashSet<>()).add(bare);
    }
  }

  Stream<Privilege> stream() {
    return all.stream();
  }

  Privileges with(Privilege another) {
    return new Privileges(AccessPolicy.with(all, another, true));
  }

  /** Whether one covers the action on a property of the element, or with null on all of them. */
  boolean cover(Action action, Element element, @Nullable String property) {
    return anyOn(
        element,
        named ->
            include(named.byProperty.get(null), action, element)
                || (property != null && include(named.byProperty.get(property), action, element)));
  }

  /** Whether one covers the action on the element, be it only for some property. */
  boolean coverSome(Action action, Element element) {
    return anyOn(element, named -> include(named.onAny, action, element));
  }

  /** The properties that they name for the element. */
  Stream<String> propertiesOf(Element element) {
    return Stream.concat(
            Stream.ofNullable(byName.get(null)),
            element.names().stream().flatMap(name -> Stream.ofNullable(byName.get(name))))
        .flatMap(named -> named.byProperty.keySet().stream().flatMap(Stream::ofNullable));
  }

  private boolean anyOn(Element element, Predicate<OnName> test) {
    for (String name : element.names()) {
      OnName named = byName.get(name);
      if (named != null && test.test(named)) {
        return true;
      }
    }
    OnName onAll = byName.get(null);
    return onAll != null && test.test(onAll);
  }

  private static boolean include(@Nullable Set<Privilege> some, Action action, Element element) {
    for (Privilege each : Objects.requireNonNullElse(some, Set.<Privilege>of())) {
      if (each.action().includes(action) && each.concerns(element.target())) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Privileges them && all.equals(them.all);
  }

  @Override
  public int hashCode() {
    return all.hashCode();
  }
}
