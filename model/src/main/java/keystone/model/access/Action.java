package keystone.model.access;

import org.jspecify.annotations.Nullable;

/**
 * What a {@link Privilege} is for. An action includes those that name it as their parent. They are
 * stored by their ordinals, so new ones go at the end.
 */
public enum Action {
  ALL_GRAPH_PRIVILEGES(Scope.GRAPH),
  MERGE(ALL_GRAPH_PRIVILEGES),
  MATCH(MERGE),
  TRAVERSE(MATCH),
  READ(MATCH),
  WRITE(ALL_GRAPH_PRIVILEGES),
  CREATE(WRITE, MERGE),
  SET_PROPERTY(WRITE, MERGE),
  DELETE(WRITE),
  SET_LABEL(WRITE),
  REMOVE_LABEL(WRITE),

  ALL_DATABASE_PRIVILEGES(Scope.DATABASE),
  ACCESS(ALL_DATABASE_PRIVILEGES),
  INDEX_MANAGEMENT(ALL_DATABASE_PRIVILEGES),
  CREATE_INDEX(INDEX_MANAGEMENT),
  DROP_INDEX(INDEX_MANAGEMENT),
  SHOW_INDEX(INDEX_MANAGEMENT),
  CONSTRAINT_MANAGEMENT(ALL_DATABASE_PRIVILEGES),
  CREATE_CONSTRAINT(CONSTRAINT_MANAGEMENT),
  DROP_CONSTRAINT(CONSTRAINT_MANAGEMENT),
  SHOW_CONSTRAINT(CONSTRAINT_MANAGEMENT),
  NAME_MANAGEMENT(ALL_DATABASE_PRIVILEGES),
  CREATE_NEW_NODE_LABEL(NAME_MANAGEMENT),
  CREATE_NEW_RELATIONSHIP_TYPE(NAME_MANAGEMENT),
  CREATE_NEW_PROPERTY_NAME(NAME_MANAGEMENT),
  TRANSACTION_MANAGEMENT(Scope.DATABASE),
  SHOW_TRANSACTION(TRANSACTION_MANAGEMENT),
  TERMINATE_TRANSACTION(TRANSACTION_MANAGEMENT),

  /** Also all that has no action of its own, such as changing teams, expiry and checkpoints. */
  ALL_DBMS_PRIVILEGES(Scope.DBMS),
  IMPERSONATE(ALL_DBMS_PRIVILEGES),
  USER_MANAGEMENT(ALL_DBMS_PRIVILEGES),
  CREATE_USER(USER_MANAGEMENT),
  DROP_USER(USER_MANAGEMENT),
  RENAME_USER(USER_MANAGEMENT),
  SHOW_USER(USER_MANAGEMENT),
  ALTER_USER(USER_MANAGEMENT),
  SET_PASSWORD(ALTER_USER),
  SET_USER_STATUS(ALTER_USER),
  ROLE_MANAGEMENT(ALL_DBMS_PRIVILEGES),
  CREATE_ROLE(ROLE_MANAGEMENT),
  DROP_ROLE(ROLE_MANAGEMENT),
  RENAME_ROLE(ROLE_MANAGEMENT),
  SHOW_ROLE(ROLE_MANAGEMENT),
  ASSIGN_ROLE(ROLE_MANAGEMENT),
  REMOVE_ROLE(ROLE_MANAGEMENT),
  PRIVILEGE_MANAGEMENT(ALL_DBMS_PRIVILEGES),
  SHOW_PRIVILEGE(PRIVILEGE_MANAGEMENT),
  ASSIGN_PRIVILEGE(PRIVILEGE_MANAGEMENT),
  REMOVE_PRIVILEGE(PRIVILEGE_MANAGEMENT);

  /** What follows ON in a GRANT. */
  public enum Scope {
    GRAPH,
    DATABASE,
    DBMS
  }

  private final Scope scope;
  private final @Nullable Action parent;
  private final @Nullable Action otherParent;

  Action(Scope scope) {
    this.scope = scope;
    this.parent = null;
    this.otherParent = null;
  }

  Action(Action parent) {
    this(parent, null);
  }

  Action(Action parent, @Nullable Action otherParent) {
    this.scope = parent.scope;
    this.parent = parent;
    this.otherParent = otherParent;
  }

  public Scope scope() {
    return scope;
  }

  public boolean includes(@Nullable Action other) {
    return other != null
        && (other == this || includes(other.parent) || includes(other.otherParent));
  }

  /** Whether it is given for some properties, as in {@code READ {name}}. */
  public boolean takesProperties() {
    return this == READ || this == MATCH || this == MERGE || this == SET_PROPERTY;
  }

  /** Whether it is what some command that changes the cluster takes. No group of actions is. */
  public boolean changesCluster() {
    return switch (this) {
      case CREATE_INDEX, DROP_INDEX, CREATE_CONSTRAINT, DROP_CONSTRAINT, TERMINATE_TRANSACTION ->
          true;
      case CREATE_USER, DROP_USER, RENAME_USER, SET_PASSWORD, SET_USER_STATUS -> true;
      case CREATE_ROLE, DROP_ROLE, RENAME_ROLE, ASSIGN_ROLE, REMOVE_ROLE -> true;
      case ASSIGN_PRIVILEGE, REMOVE_PRIVILEGE -> true;
      default -> false;
    };
  }

  /** Whether everyone has it, unless it is denied. */
  public boolean needsNoGrant() {
    return this == ACCESS
        || this == SHOW_INDEX
        || this == SHOW_CONSTRAINT
        || parent == NAME_MANAGEMENT;
  }

  /** As Cypher spells it. */
  public String words() {
    return name().replace('_', ' ');
  }
}
