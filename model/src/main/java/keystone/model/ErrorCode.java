package keystone.model;

/** The status codes that clients see. They are Neo4j's, so that drivers classify them correctly. */
public enum ErrorCode {
  SYNTAX("Neo.ClientError.Statement.SyntaxError"),
  SEMANTIC("Neo.ClientError.Statement.SemanticError"),
  UNSUPPORTED("Neo.ClientError.Statement.UnsupportedOperationError"),
  TYPE("Neo.ClientError.Statement.TypeError"),
  ARGUMENT("Neo.ClientError.Statement.ArgumentError"),
  ARITHMETIC("Neo.ClientError.Statement.ArithmeticError"),
  PARAMETER_MISSING("Neo.ClientError.Statement.ParameterMissing"),
  ENTITY_NOT_FOUND("Neo.ClientError.Statement.EntityNotFound"),
  ACCESS_MODE("Neo.ClientError.Statement.AccessMode"),
  LIMIT_EXCEEDED("Neo.ClientError.Statement.LimitExceeded"),
  PROCEDURE_NOT_FOUND("Neo.ClientError.Procedure.ProcedureNotFound"),
  PROCEDURE_CALL_FAILED("Neo.ClientError.Procedure.ProcedureCallFailed"),
  TOKEN_NAME("Neo.ClientError.Schema.TokenNameError"),
  CONSTRAINT_VIOLATED("Neo.ClientError.Schema.ConstraintValidationFailed"),
  SCHEMA_RULE_EXISTS("Neo.ClientError.Schema.EquivalentSchemaRuleAlreadyExists"),
  CONSTRAINT_EXISTS("Neo.ClientError.Schema.ConstraintAlreadyExists"),
  INDEX_EXISTS("Neo.ClientError.Schema.IndexAlreadyExists"),
  CONSTRAINT_NAME_TAKEN("Neo.ClientError.Schema.ConstraintWithNameAlreadyExists"),
  INDEX_NAME_TAKEN("Neo.ClientError.Schema.IndexWithNameAlreadyExists"),
  CONSTRAINT_CREATION_FAILED("Neo.DatabaseError.Schema.ConstraintCreationFailed"),
  CONSTRAINT_DROP_FAILED("Neo.DatabaseError.Schema.ConstraintDropFailed"),
  INDEX_DROP_FAILED("Neo.DatabaseError.Schema.IndexDropFailed"),
  INDEX_NOT_FOUND("Neo.ClientError.Schema.IndexNotFound"),
  PROCEDURE_TIMED_OUT("Neo.ClientError.Procedure.ProcedureTimedOut"),
  DATABASE_NOT_FOUND("Neo.ClientError.Database.DatabaseNotFound"),
  MIXED_TRANSACTION("Neo.ClientError.Transaction.ForbiddenDueToTransactionType"),
  NOT_AUTO_COMMIT("Neo.DatabaseError.Transaction.TransactionStartFailed"),
  PARTLY_APPLIED("Neo.DatabaseError.Statement.ExecutionFailed"),
  ALREADY_APPLIED("Neo.ClientError.Transaction.AlreadyApplied"),
  FEED_OFF("Neo.DatabaseError.ChangeDataCapture.Disabled"),
  INVALID_CURSOR("Neo.ClientError.ChangeDataCapture.InvalidIdentifier"),
  UNAUTHORIZED("Neo.ClientError.Security.Unauthorized"),
  SIGN_IN_EXPIRED("Neo.ClientError.Security.AuthorizationExpired"),
  FORBIDDEN("Neo.ClientError.Security.Forbidden"),
  PASSWORD_EXPIRED("Neo.ClientError.Security.CredentialsExpired"),
  TOKEN_EXPIRED("Neo.ClientError.Security.TokenExpired"),
  INVALID_REQUEST("Neo.ClientError.Request.Invalid"),
  TIMED_OUT("Neo.ClientError.Transaction.TransactionTimedOutClientConfiguration"),
  TERMINATED("Neo.ClientError.Transaction.Terminated"),
  CONFLICT("Neo.TransientError.Transaction.Outdated"),
  UNAVAILABLE("Neo.TransientError.General.DatabaseUnavailable"),
  OVERLOADED("Neo.TransientError.Request.NoThreadsAvailable"),
  OUTCOME_UNKNOWN("Neo.DatabaseError.Transaction.TransactionCommitFailed"),
  INTERNAL("Neo.DatabaseError.General.UnknownError");

  private final String status;

  ErrorCode(String status) {
    this.status = status;
  }

  /** The code as Bolt carries it. */
  public String status() {
    return status;
  }

  /** The GQL status of a failure that names no more exact one. */
  GqlStatus gqlStatus() {
    return switch (this) {
      case SYNTAX,
          SEMANTIC,
          PARAMETER_MISSING,
          PROCEDURE_NOT_FOUND,
          PROCEDURE_CALL_FAILED,
          TOKEN_NAME,
          DATABASE_NOT_FOUND ->
          GqlStatus.INVALID_SYNTAX;
      case TYPE -> GqlStatus.INVALID_TYPE;
      case ARGUMENT, INVALID_CURSOR, CONSTRAINT_VIOLATED, SCHEMA_RULE_EXISTS ->
          GqlStatus.INVALID_DATA;
      case CONSTRAINT_EXISTS -> GqlStatus.CONFLICTING_CONSTRAINT;
      case INDEX_EXISTS -> GqlStatus.EQUIVALENT_INDEX;
      case CONSTRAINT_NAME_TAKEN -> GqlStatus.CONSTRAINT_NAME_TAKEN;
      case INDEX_NAME_TAKEN -> GqlStatus.INDEX_NAME_TAKEN;
      case ARITHMETIC -> GqlStatus.OUT_OF_RANGE;
      case ENTITY_NOT_FOUND -> GqlStatus.ENTITY_REMOVED;
      case ACCESS_MODE -> GqlStatus.CANNOT_WRITE;
      case CONSTRAINT_CREATION_FAILED -> GqlStatus.CONSTRAINT_CREATION_FAILED;
      case CONSTRAINT_DROP_FAILED -> GqlStatus.CONSTRAINT_DROP_FAILED;
      case INDEX_DROP_FAILED -> GqlStatus.INDEX_DROP_FAILED;
      case INDEX_NOT_FOUND -> GqlStatus.NO_SUCH_INDEX;
      case MIXED_TRANSACTION -> GqlStatus.MIXED_STATEMENTS;
      case NOT_AUTO_COMMIT -> GqlStatus.NEEDS_AUTO_COMMIT;
      case UNAUTHORIZED, SIGN_IN_EXPIRED, FORBIDDEN, PASSWORD_EXPIRED, TOKEN_EXPIRED ->
          GqlStatus.ACCESS_DENIED;
      case INVALID_REQUEST -> GqlStatus.PROTOCOL_ERROR;
      case TIMED_OUT, TERMINATED -> GqlStatus.TERMINATED;
      case CONFLICT -> GqlStatus.ROLLED_BACK;
      case OUTCOME_UNKNOWN -> GqlStatus.COMPLETION_UNKNOWN;
      case INTERNAL -> GqlStatus.INTERNAL_ERROR;
      case UNSUPPORTED,
          FEED_OFF,
          LIMIT_EXCEEDED,
          PROCEDURE_TIMED_OUT,
          PARTLY_APPLIED,
          ALREADY_APPLIED,
          UNAVAILABLE,
          OVERLOADED ->
          GqlStatus.GENERAL;
    };
  }

  /** The second part of the code as GQL's diagnostics spell it, such as {@code CLIENT_ERROR}. */
  public String classification() {
    if (isTransient()) {
      return "TRANSIENT_ERROR";
    }
    return status.startsWith("Neo.ClientError.") ? "CLIENT_ERROR" : "DATABASE_ERROR";
  }

  /**
   * Whether drivers call it retryable, so that it must not follow anything that has taken effect.
   */
  public boolean isRetried() {
    return isTransient() || this == SIGN_IN_EXPIRED || this == TOKEN_EXPIRED;
  }

  /** Whether the code promises that nothing was applied, and invites a retry. */
  public boolean isTransient() {
    return status.startsWith("Neo.TransientError.");
  }
}
