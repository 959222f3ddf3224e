package keystone.model;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Digests that stand for values. */
public final class Digests {
  private Digests() {}

  public static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JVM has SHA-256", e);
    }
  }
}
