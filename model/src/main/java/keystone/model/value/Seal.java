package keystone.model.value;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import keystone.model.Digests;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts what clients hold and must neither read nor make up. The same bytes always give the same
 * result. For one thread.
 */
public final class Seal {
  private static final int BLOCK_BYTES = 16;

  private final SecretKeySpec key;
  private final Cipher cipher;

  public Seal(long secret) {
    key =
        new SecretKeySpec(
            Digests.sha256().digest(ByteBuffer.allocate(Long.BYTES).putLong(secret).array()),
            "AES");
    try {
      cipher = Cipher.getInstance("AES/KWP/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  public byte[] close(byte[] plain) {
    try {
      cipher.init(Cipher.ENCRYPT_MODE, key);
      return cipher.doFinal(plain);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Null unless this secret has sealed them. */
  public byte @Nullable [] open(byte[] sealed) {
    try {
      cipher.init(Cipher.DECRYPT_MODE, key);
      // The cipher fails in another way on less than a block.
      return sealed.length < BLOCK_BYTES ? null : cipher.doFinal(sealed);
    } catch (GeneralSecurityException notOurs) {
      return null;
    }
  }
}
