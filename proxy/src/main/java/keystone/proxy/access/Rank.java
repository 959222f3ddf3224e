package keystone.proxy.access;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import keystone.model.access.AccessPolicy;
import keystone.model.access.Action;

/**
 * How much of an administrator some roles make a user, by what they grant and whatever their names.
 * Nobody changes a user or a role of a rank that it lacks, or makes one.
 */
enum Rank {
  NONE,
  /** May assign privileges, and so can give itself any. */
  GRANTOR,
  /** Has {@code ALL ON DBMS}. */
  FULL;

  /** Denials do not count, since a manager of roles could take them away. */
  static Rank of(List<String> roles, AccessPolicy policy) {
    return roles.stream()
        .flatMap(name -> Stream.ofNullable(policy.role(name)))
        .flatMap(role -> role.granted().stream())
        .map(grant -> of(grant.action()))
        .max(Comparator.naturalOrder())
        .orElse(NONE);
  }

  private static Rank of(Action granted) {
    return granted == Action.ALL_DBMS_PRIVILEGES
        ? FULL
        : granted.includes(Action.ASSIGN_PRIVILEGE) ? GRANTOR : NONE;
  }

  /** Throws unless a transaction's user has this rank, which the transaction then needs. */
  void requireOf(Clearance clearance) {
    clearance.require(this, "change an administrator, or a role that makes one", this::isHeldWith);
  }

  boolean isHeldWith(Rights rights) {
    return this == NONE
        || rights.allows(Action.ALL_DBMS_PRIVILEGES)
        || (this == GRANTOR && rights.allows(Action.ASSIGN_PRIVILEGE));
  }
}
