package keystone.model;

/**
 * The GQL status of a failure, which Bolt 5.7 and later send beside its {@link ErrorCode}. Neither
 * follows from the other: an overflow and a division by zero share a code, and a failure that is
 * found before a statement runs has the status that it would have had later. They are Neo4j's.
 */
public enum GqlStatus {
  CANNOT_WRITE("08N03", "failed to write to graph"),
  PROTOCOL_ERROR("08N06", "protocol error"),
  INVALID_DATA("22000", ""),
  OUT_OF_RANGE("22003", "numeric value out of range"),
  INVALID_TEMPORAL("22007", "invalid date, time, or datetime format"),
  DIVISION_BY_ZERO("22012", "division by zero"),
  DURATION_OVERFLOW("22015", "interval field overflow"),
  INVALID_TYPE("22G03", "invalid value type"),
  TEMPORAL_FIELD_NAME("22G05", "invalid date, time, or datetime function field name"),
  TEMPORAL_FIELD_VALUE("22G06", "invalid date, time, or datetime function field value"),
  DURATION_FIELD_VALUE("22G08", "invalid duration function field value"),
  DURATION_FIELD_NAME("22G0I", "invalid duration field"),
  INVALID_ARGUMENT("22N38", "invalid function argument"),
  EQUIVALENT_CONSTRAINT("22N65", "equivalent constraint already exists"),
  CONFLICTING_CONSTRAINT("22N66", "conflicting constraint already exists"),
  CONSTRAINT_NAME_TAKEN("22N67", "duplicated constraint name"),
  NO_SUCH_INDEX("22N69", "index does not exist"),
  EQUIVALENT_INDEX("22N70", "equivalent index already exists"),
  INDEX_NAME_TAKEN("22N71", "duplicated index name"),
  NOT_UNIQUE("22N79", "property uniqueness constraint violated"),
  MIXED_STATEMENTS("25N01", "invalid combination of statement types"),
  CONFLICTING_STATE("25N11", "conflicting transaction state"),
  ENTITY_REMOVED("25N13", "cannot access entity after removal"),
  TERMINATED("25N14", "transaction termination client error"),
  NEEDS_AUTO_COMMIT("25N17", "implicit transaction required"),
  ROLLED_BACK("40000", ""),
  COMPLETION_UNKNOWN("40003", "statement completion unknown"),
  INVALID_SYNTAX("42001", "invalid syntax"),
  ACCESS_DENIED("42NFF", "permission/access denied"),
  INTERNAL_ERROR("50N00", "internal error"),
  INDEX_DROP_FAILED("50N10", "index drop failed"),
  CONSTRAINT_CREATION_FAILED("50N11", "constraint creation failed"),
  CONSTRAINT_DROP_FAILED("50N12", "constraint drop failed"),
  /** For failures that GQL has no status for, such as a limit or a fault of the cluster. */
  GENERAL("50N42", ""),
  SAME_PATH_ENDS("51N23", "cyclic shortest path search disabled"),
  EDGES_REMAIN("G1001", "edges still exist");

  private final String code;
  private final String subcondition;

  GqlStatus(String code, String subcondition) {
    this.code = code;
    this.subcondition = subcondition;
  }

  /** Five characters, of which the first two are the class. */
  public String code() {
    return code;
  }

  /** The name of the class, and then that of the subclass, if there is one. */
  public String condition() {
    String ofClass =
        switch (code.substring(0, 2)) {
          case "08" -> "connection exception";
          case "22" -> "data exception";
          case "25" -> "invalid transaction state";
          case "40" -> "transaction rollback";
          case "42" -> "syntax error or access rule violation";
          case "51" -> "system configuration or operation exception";
          case "G1" -> "dependent object error";
          default -> "general processing exception";
        };
    return subcondition.isEmpty() ? ofClass : ofClass + " - " + subcondition;
  }
}
