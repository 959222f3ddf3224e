package keystone.proxy.access;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.access.AccessPolicy;
import keystone.model.access.Action;
import keystone.model.access.Privilege;
import keystone.model.access.Privilege.Target;
import keystone.model.access.Role;
import keystone.model.catalog.User;
import org.jspecify.annotations.Nullable;

/**
 * What a user may do: all that one of its roles grants, and none of them denies.
 *
 * @param limited the grants that hold only for the following labels and types
 * @param labels identifying ones, or null for all
 * @param types null for all
 */
record Rights(
    List<String> roles,
    Privileges granted,
    Privileges denied,
    Privileges limited,
    @Nullable Set<String> labels,
    @Nullable Set<String> types,
    boolean mustChangePassword) {
  static final Rights ALL =
      new Rights(
          List.of(),
          new Privileges(
              Stream.of(
                      Action.ALL_GRAPH_PRIVILEGES,
                      Action.ALL_DATABASE_PRIVILEGES,
                      Action.TRANSACTION_MANAGEMENT,
                      Action.ALL_DBMS_PRIVILEGES)
                  .map(Privilege::of)
                  .toList()),
          Privileges.NONE,
          Privileges.NONE,
          null,
          null,
          false);

  /** Stands for every label, type, property or user that no privilege names. */
  static final String OTHER = "\0";

  static final List<Action> READS = List.of(Action.TRAVERSE, Action.READ);
  static final List<Action> WRITES =
      List.of(
          Action.CREATE, Action.SET_PROPERTY, Action.DELETE, Action.SET_LABEL, Action.REMOVE_LABEL);

  static Rights of(User user, AccessPolicy policy) {
    return user.mustChangePassword()
        ? new Rights(
            user.roles(), Privileges.NONE, Privileges.NONE, Privileges.NONE, null, null, true)
        : of(user.roles(), user.labels(), user.types(), policy);
  }

  static Rights of(
      List<String> roles,
      @Nullable List<String> labels,
      @Nullable List<String> types,
      AccessPolicy policy) {
    List<Privilege> granted = new ArrayList<>();
    List<Privilege> denied = new ArrayList<>();
    List<Privilege> limited = new ArrayList<>();
    for (String name : AccessPolicy.with(roles, Role.PUBLIC, true)) {
      Role role = requireNonNull(policy.role(name));
      (name.equals(Role.READ) || name.equals(Role.WRITE) ? limited : granted)
          .addAll(role.granted());
      denied.addAll(role.denied());
    }
    if (roles.contains(Role.ADMIN)) {
      // Someone must be able to take a denial back.
      denied.removeIf(denial -> denial.action().scope() != Action.Scope.GRAPH);
    }
    Rights rights =
        new Rights(
            roles,
            new Privileges(granted),
            new Privileges(denied),
            new Privileges(limited),
            labels == null ? null : new LinkedHashSet<>(labels),
            types == null ? null : new LinkedHashSet<>(types),
            false);
    return rights.allows(Action.ACCESS) ? rights : rights.denying(Action.ALL_GRAPH_PRIVILEGES);
  }

  Rights denying(Action action) {
    return new Rights(
        roles,
        granted,
        denied.with(Privilege.of(action)),
        limited,
        labels,
        types,
        mustChangePassword);
  }

  static KeystoneException forbidden(String what) {
    return new KeystoneException(ErrorCode.FORBIDDEN, "This user may not " + what);
  }

  /** For an action that is on no particular element or user. */
  boolean allows(Action action) {
    return allowsOnUser(action, OTHER);
  }

  boolean allowsSomeCommand() {
    return names(Target.USER)
        .anyMatch(user ->
            Stream.of(Action.values())
                .anyMatch(action -> action.changesCluster() && allowsOnUser(action, user)));
  }

  boolean allowsOnUser(Action action, String user) {
    return allows(action, new Element(Target.USER, user, List.of(user)), null);
  }

  /** The property is null unless the action is on one. */
  boolean allows(Action action, Element element, @Nullable String property) {
    return !denied.cover(action, element, property)
        && (action.needsNoGrant()
            || grants(granted, action, element, property)
            || (isWithinLimits(action, element) && grants(limited, action, element, property)));
  }

  /** Whether it allows all of these on every property of the element. */
  boolean allowsAll(List<Action> actions, Element element) {
    return keeps(ALL, actions, element);
  }

  /** Whether it allows these on the element wherever other rights did. */
  boolean keeps(Rights former, List<Action> actions, Element element) {
    List<String> properties =
        Stream.concat(propertiesOf(element), former.propertiesOf(element)).distinct().toList();
    return actions.stream()
        .allMatch(action ->
            properties.stream()
                .<@Nullable String>map(property -> action.takesProperties() ? property : null)
                .allMatch(property ->
                    allows(action, element, property)
                        || !former.allows(action, element, property)));
  }

  /** An element for each label and type that it names, and for all others. */
  Stream<Element> elements() {
    return Stream.concat(
        names(Target.NODE).map(Element::vertex), names(Target.RELATIONSHIP).map(Element::edge));
  }

  /** The labels or types that it names, and {@link #OTHER}. */
  Stream<String> names(Target target) {
    return Stream.of(
            Stream.of(OTHER),
            Stream.ofNullable(limitsOf(target)).flatMap(Set::stream),
            privileges()
                .filter(each -> each.target() == target)
                .flatMap(each -> Stream.ofNullable(each.name())))
        .flatMap(names -> names)
        .distinct();
  }

  /** The properties that it names, and {@link #OTHER}. */
  Stream<String> properties() {
    return Stream.concat(
            Stream.of(OTHER), privileges().flatMap(each -> Stream.ofNullable(each.property())))
        .distinct();
  }

  /** Those that it names for an element, and {@link #OTHER}. */
  Stream<String> propertiesOf(Element element) {
    return Stream.of(Stream.of(OTHER), granted.propertiesOf(element), denied.propertiesOf(element))
        .flatMap(names -> names);
  }

  /** The labels that, as second ones, can change whether one of these is allowed on a vertex. */
  Set<String> decidingLabels(List<Action> actions) {
    return privileges()
        .filter(each ->
            each.target() == Target.NODE && actions.stream().anyMatch(each.action()::includes))
        .flatMap(each -> Stream.ofNullable(each.name()))
        .collect(Collectors.toSet());
  }

  private Stream<Privilege> privileges() {
    return Stream.concat(granted.stream(), denied.stream());
  }

  private @Nullable Set<String> limitsOf(Target target) {
    return target == Target.NODE ? labels : types;
  }

  private boolean isWithinLimits(Action action, Element element) {
    Set<String> limits = limitsOf(element.target());
    boolean writesLabels =
        action == Action.CREATE || action == Action.SET_LABEL || action == Action.REMOVE_LABEL;
    return limits == null
        || (limits.contains(element.identifying())
            && (!writesLabels || limits.containsAll(element.names())));
  }

  private static boolean grants(
      Privileges grants, Action action, Element element, @Nullable String property) {
    // MATCH {name} grants traversing, but its denial takes away only the property.
    return property == null
        ? grants.coverSome(action, element)
        : grants.cover(action, element, property);
  }
}
