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
  CONSTRAINT_VIOLATED("Neo.ClientError.Schema.ConstraintValidationFailed"),
  SCHEMA_RULE_EXISTS("Neo.ClientError.Schema.EquivalentSchemaRuleAlreadyExists"),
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
  UNAUTHORIZED("Neo.ClientError.Security.Unauthorized"),
  SIGN_IN_EXPIRED("Neo.ClientError.Security.AuthorizationExpired"),
  FORBIDDEN("Neo.ClientError.Security.Forbidden"),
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

  /**
   * Whether drivers call it retryable, so that it must not follow anything that has taken effect.
   */
  public boolean isRetried() {
    return isTransient() || this == SIGN_IN_EXPIRED;
  }

  /** Whether the code promises that nothing was applied, and invites a retry. */
  public boolean isTransient() {
    return status.startsWith("Neo.TransientError.");
  }
}
