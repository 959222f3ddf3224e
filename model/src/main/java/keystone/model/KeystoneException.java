package keystone.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/** A failure that is reported to the client, by code and message. */
public class KeystoneException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;
  private final GqlStatus gqlStatus;

  public KeystoneException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public KeystoneException(ErrorCode code, GqlStatus gqlStatus, String message) {
    this(code, gqlStatus, message, null);
  }

  /** A failure that restates its cause under the same code keeps that one's GQL status. */
  public KeystoneException(ErrorCode code, String message, @Nullable Throwable cause) {
    this(
        code,
        cause instanceof KeystoneException inner && inner.code == code
            ? inner.gqlStatus
            : code.gqlStatus(),
        message,
        cause);
  }

  /** Only internal errors pay for a stack trace: the others are ordinary outcomes. */
  private KeystoneException(
      ErrorCode code, GqlStatus gqlStatus, String message, @Nullable Throwable cause) {
    super(message, cause, false, code == ErrorCode.INTERNAL);
    this.code = code;
    this.gqlStatus = gqlStatus;
  }

  /** Refuses a construct by name. */
  public static KeystoneException unsupported(String construct) {
    return new KeystoneException(ErrorCode.UNSUPPORTED, construct + " is not supported yet");
  }

  /** The message without its word on what was undone, for another that tells what stays. */
  public String reason() {
    // A fault of data has no such word, and may quote the user's text.
    return isFaultOfData()
        ? getMessage()
        : getMessage().replaceAll("[.;,] (Nothing was applied|retry|and was rolled back).*", "");
  }

  public ErrorCode code() {
    return code;
  }

  public GqlStatus gqlStatus() {
    return gqlStatus;
  }

  /**
   * Whether the values that the statement met caused it, so that other rows may well succeed. Not
   * so if the cause is load, a fault, rights, a quota or a change of the schema.
   */
  public boolean isFaultOfData() {
    return switch (code) {
      case SYNTAX,
          SEMANTIC,
          TYPE,
          ARGUMENT,
          ARITHMETIC,
          ENTITY_NOT_FOUND,
          CONSTRAINT_VIOLATED,
          TOKEN_NAME,
          PROCEDURE_CALL_FAILED ->
          true;
      default -> false;
    };
  }

  /** A library may have cut a character in the message, and no value may hold half of one. */
  public String messageAsValue() {
    return new String(getMessage().getBytes(UTF_8), UTF_8);
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
