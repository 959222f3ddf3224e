package keystone.blob.service;

import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.time.Instant;
import java.util.Date;

/** A refusal, with the HTTP status and the code that S3 gives it. */
final class S3Error extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final String code;

  S3Error(int status, String code, String message) {
    super(message, null, false, false);
    this.status = status;
    this.code = code;
  }

  static S3Error invalid(String message) {
    return new S3Error(400, "InvalidArgument", message);
  }

  static S3Error noSuchKey(String name) {
    return new S3Error(404, "NoSuchKey", "There is no object " + name);
  }

  static S3Error notImplemented(String what) {
    return new S3Error(501, "NotImplemented", "This service does not implement " + what);
  }

  Reply toReply() {
    return Reply.xml(
            status, new Xml("Error").add("Code", code).add("Message", String.valueOf(getMessage())))
        // A client whose clock is wrong learns the right time from it.
        .with(HttpHeaderNames.DATE, DateFormatter.format(Date.from(Instant.now())));
  }
}
