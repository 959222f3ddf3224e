package keystone.cypher.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The procedures that can be called, by signature. The executor implements them. */
public enum Procedure {
  LABELS("db.labels", 0, 0, "label"),
  RELATIONSHIP_TYPES("db.relationshipTypes", 0, 0, "relationshipType"),
  PROPERTY_KEYS("db.propertyKeys", 0, 0, "propertyKey"),
  PING("db.ping", 0, 0, "success"),
  COMPONENTS("dbms.components", 0, 0, "name", "versions", "edition"),
  INFO("db.info", 0, 0, "id", "name", "creationDate"),
  NODE_TYPE_PROPERTIES(
      "db.schema.nodeTypeProperties",
      0,
      0,
      "nodeType",
      "nodeLabels",
      "propertyName",
      "propertyTypes",
      "mandatory"),
  REL_TYPE_PROPERTIES(
      "db.schema.relTypeProperties", 0, 0, "relType", "propertyName", "propertyTypes", "mandatory"),
  SHOW_CURRENT_USER("dbms.showCurrentUser", 0, 0, "username", "roles", "flags"),
  /** What {@code SHOW CURRENT USER} calls. */
  CURRENT_USER("keystone.currentUser", 0, 0, "user", "roles"),
  /** What {@code SHOW DATABASES} calls. */
  DATABASES(
      "keystone.databases",
      0,
      0,
      "name",
      "type",
      "aliases",
      "access",
      "currentStatus",
      "default",
      "home"),
  /** What {@code SHOW SETTINGS} calls. Tools look for Neo4j's, of which there is none here. */
  SETTINGS("keystone.settings", 0, 0, "name", "value", "isDynamic", "defaultValue", "description"),
  /** What {@code SHOW PROCEDURES} calls. */
  PROCEDURES(
      "keystone.procedures",
      0,
      0,
      "name",
      "description",
      "signature",
      "argumentDescription",
      "returnDescription"),
  /** What {@code SHOW FUNCTIONS} calls. */
  FUNCTIONS(
      "keystone.functions",
      0,
      0,
      "name",
      "description",
      "signature",
      "argumentDescription",
      "returnDescription",
      "aggregating"),
  /** Takes a timeout in seconds, 300 by default. */
  AWAIT_INDEXES("db.awaitIndexes", 0, 1),
  /** Takes an index's name, and a timeout in seconds, 300 by default. */
  AWAIT_INDEX("db.awaitIndex", 1, 2),
  /**
   * Takes an edge type, the property by which its edges are kept in order of time, and optionally
   * the length of the recent window, in that property's unit.
   */
  SET_TIME_PROPERTY("keystone.setTimeProperty", 2, 3),
  TIME_PROPERTIES("keystone.timeProperties", 0, 0, "relationshipType", "property", "recentWindow"),
  /**
   * Takes an edge type, its time property, a duration or null, and optionally the unit in which a
   * number counts from 1970, or a map of options.
   */
  SET_RETENTION("keystone.setRetention", 3, 4),
  /** Takes an edge type, its time property, and a time. */
  EXPIRE_BEFORE("keystone.expireBefore", 3, 3),
  RETENTIONS(
      "keystone.retentions",
      0,
      0,
      "relationshipType",
      "property",
      "retention",
      "unit",
      "integersBefore",
      "datetimesBefore",
      "dropLateEdges",
      "allowOtherTimes",
      "keeps"),
  USERS("keystone.users", 0, 0, "user", "team", "role", "labels", "types"),
  /** Takes a name, and a map of the settings to change. */
  SET_USER("keystone.setUser", 2, 2),
  DROP_USER("keystone.dropUser", 1, 1),
  TEAMS(
      "keystone.teams",
      0,
      0,
      "team",
      "share",
      "cpuMillis",
      "coldReads",
      "memoryBytes",
      "names",
      "namesUsed"),
  /** Takes a name, and a map of the settings to change. */
  SET_TEAM("keystone.setTeam", 2, 2),
  DROP_TEAM("keystone.dropTeam", 1, 1),
  /** What {@code SHOW TRANSACTIONS} calls. Takes an id or a list of them, and by default all. */
  TRANSACTIONS(
      "keystone.transactions",
      0,
      1,
      "transactionId",
      "username",
      "currentQuery",
      "status",
      "startTime",
      "elapsedTime",
      "metaData"),
  /** What {@code TERMINATE TRANSACTIONS} calls. Takes an id or a list of them. */
  TERMINATE_TRANSACTIONS("keystone.terminateTransactions", 1, 1, "transactionId", "message"),
  /** What {@code SHOW INDEXES} calls. */
  INDEXES(
      "keystone.indexes",
      0,
      0,
      "id",
      "name",
      "state",
      "populationPercent",
      "type",
      "entityType",
      "labelsOrTypes",
      "properties",
      "owningConstraint"),
  /** Takes the name of a unique constraint, and compares its entries with a scan. */
  CHECK_CONSTRAINT("keystone.checkConstraint", 1, 1, "vertices", "entries", "missing", "stray"),
  /** What {@code SHOW CONSTRAINTS} calls. */
  CONSTRAINTS(
      "keystone.constraints",
      0,
      0,
      "id",
      "name",
      "type",
      "entityType",
      "labelsOrTypes",
      "properties",
      "isKey");

  private final String cypherName;
  private final int minArguments;
  private final int maxArguments;
  private final String columns;

  Procedure(String cypherName, int minArguments, int maxArguments, String... columns) {
    this.cypherName = cypherName;
    this.minArguments = minArguments;
    this.maxArguments = maxArguments;
    this.columns = String.join(",", columns);
  }

  /** The procedure of that name, in any letter case, or null. */
  public static @Nullable Procedure named(String name) {
    for (Procedure procedure : values()) {
      if (procedure.cypherName.equalsIgnoreCase(name)) {
        return procedure;
      }
    }
    return null;
  }

  public String cypherName() {
    return cypherName;
  }

  /** Whether it changes the schema, a user or a team, or ends a transaction. */
  public boolean administers() {
    return switch (this) {
      case SET_TIME_PROPERTY,
          SET_RETENTION,
          EXPIRE_BEFORE,
          SET_USER,
          DROP_USER,
          SET_TEAM,
          DROP_TEAM,
          TERMINATE_TRANSACTIONS ->
          true;
      default -> false;
    };
  }

  public int maxArguments() {
    return maxArguments;
  }

  /** Whether it can be called with this many arguments. */
  public boolean takes(int arguments) {
    return arguments >= minArguments && arguments <= maxArguments;
  }

  /** Its columns, in order. A procedure with none passes each incoming row on. */
  public List<String> columns() {
    return columns.isEmpty() ? List.of() : List.of(columns.split(",", -1));
  }
}
