package keystone.proxy.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import keystone.model.Strings;
import keystone.model.io.FormatException;

/**
 * Salted PBKDF2 hashes. They are slow by design, so they must not run on a loop.
 *
 * <p>A user's <em>id</em> is the start of its first salt. Each later salt is that id and a whole
 * new one.
 */
public final class Passwords {
  private static final String SCHEME = "pbkdf2-sha512";
  private static final int ITERATIONS = 210_000;
  private static final int SALT_BYTES = 16;
  private static final int ID_BYTES = 9;
  private static final int HASH_BITS = 256;

  /** Matches no password, and takes as long to say so as a real hash does. */
  static final String DECOY = format(new byte[SALT_BYTES], new byte[0]);

  private Passwords() {}

  public static String hash(String password) {
    return hash(password, "");
  }

  /** Takes the user's former hash, or an empty one for a new user. */
  static String hash(String password, String former) {
    byte[] id = Base64.getDecoder().decode(idIn(former));
    byte[] salt = new byte[id.length + SALT_BYTES];
    new SecureRandom().nextBytes(salt);
    System.arraycopy(id, 0, salt, 0, id.length);
    return format(salt, derive(password, salt, ITERATIONS));
  }

  /** The id of a hash's user, in Base64. Empty if there is no hash. */
  static String idIn(String stored) {
    String[] parts = stored.split(":", -1);
    return parts.length < 3 ? "" : Strings.cut(parts[2], ID_BYTES / 3 * 4);
  }

  static boolean matches(String password, String stored) {
    String[] parts = stored.split(":", -1);
    if (!parts[0].equals(SCHEME)) {
      throw new FormatException("a password is hashed by the unknown scheme " + parts[0]);
    }
    Base64.Decoder base64 = Base64.getDecoder();
    byte[] derived = derive(password, base64.decode(parts[2]), Integer.parseInt(parts[1]));
    return MessageDigest.isEqual(derived, base64.decode(parts[3]));
  }

  /** A fast digest of a password that has matched, by which to know it again. Never stored. */
  static String fingerprint(String password, String stored) {
    try {
      byte[] digest =
          MessageDigest.getInstance("SHA-256").digest((stored + ":" + password).getBytes(UTF_8));
      return Base64.getEncoder().encodeToString(digest);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String format(byte[] salt, byte[] hash) {
    Base64.Encoder base64 = Base64.getEncoder();
    return String.join(
        ":",
        SCHEME,
        String.valueOf(ITERATIONS),
        base64.encodeToString(salt),
        base64.encodeToString(hash));
  }

  private static byte[] derive(String password, byte[] salt, int iterations) {
    try {
      return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA512")
          .generateSecret(new PBEKeySpec(password.toCharArray(), salt, iterations, HASH_BITS))
          .getEncoded();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
