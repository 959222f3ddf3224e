package keystone.model.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keystone.model.Digests;
import keystone.model.VertexId;
import org.jspecify.annotations.Nullable;

/**
 * The identifiers by which clients see vertices. None of them tells a node or a partition. Those of
 * edges are in {@link EdgeIds}.
 */
public final class ElementIds {
  private static final Pattern VERTEX = Pattern.compile("([vs]):([0-9]{1,6}):(.*)", Pattern.DOTALL);

  /** Room for the generated keys of a graph of 4 trillion vertices and edges. */
  private static final int KEY_BITS = 42;

  private static final int LABEL_BITS = 10;
  private static final long FIRST_HASHED = 1L << (KEY_BITS + LABEL_BITS);

  private static final String OPAQUE = "o:";

  private ElementIds() {}

  /**
   * A vertex's {@code id()}, which is below 2^53, so that a double holds it exactly. If the label
   * and an integer key fit in 52 bits, it is those, and is unique. Otherwise it is 2^52 plus 52
   * bits of a digest, which another vertex may have too, but only by chance.
   *
   * @param secret the catalog's, without which nobody can choose a key for its id
   */
  public static long id(VertexId vertex, long secret) {
    if (vertex.text() == null
        && vertex.key() >>> KEY_BITS == 0
        && vertex.label() >>> LABEL_BITS == 0) {
      return (long) vertex.label() << KEY_BITS | vertex.key();
    }
    return hashedId(vertex, secret);
  }

  /** The second form of {@link #id}, which does not tell the key. */
  public static long hashedId(VertexId vertex, long secret) {
    MessageDigest digest = Digests.sha256();
    digest.update(ByteBuffer.allocate(Long.BYTES).putLong(secret).array());
    long bits = ByteBuffer.wrap(digest.digest(of(vertex).getBytes(UTF_8))).getLong();
    return FIRST_HASHED | bits >>> (Long.SIZE - KEY_BITS - LABEL_BITS);
  }

  /** Whether a number is among the ids that are made from hashes. */
  public static boolean isHashed(long id) {
    return id >= FIRST_HASHED && id < 2 * FIRST_HASHED;
  }

  /** The vertex that an id spells out, whether or not it exists, or null if it spells out none. */
  public static @Nullable VertexId vertexOf(long id) {
    return id >= 0 && id < FIRST_HASHED
        ? VertexId.of((int) (id >>> KEY_BITS), id & ((1L << KEY_BITS) - 1))
        : null;
  }

  /** A vertex's {@code elementId()}, which is unique. */
  public static String of(VertexId vertex) {
    return (vertex.text() == null ? "v:" : "s:") + vertex.label() + ":" + vertex.keyValue();
  }

  /** The vertex that has this element id, whether or not it exists, or null if none can have it. */
  public static @Nullable VertexId vertexOf(String elementId) {
    Matcher parts = VERTEX.matcher(elementId);
    if (!parts.matches()) {
      return null;
    }
    int label = Integer.parseInt(parts.group(2));
    if (parts.group(1).equals("s")) {
      return VertexId.of(label, parts.group(3));
    }
    try {
      return VertexId.of(label, Long.parseLong(parts.group(3)));
    } catch (NumberFormatException notAKey) {
      return null;
    }
  }

  /** The element id for a user who may not read the vertex's key: the usual one, encrypted. */
  public static String opaque(VertexId vertex, long secret) {
    return OPAQUE + sealed(vertex, new Seal(secret));
  }

  static String sealed(VertexId vertex, Seal seal) {
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(seal.close(of(vertex).getBytes(UTF_8)));
  }

  /** As {@link #vertexOf(String)}, for an {@link #opaque} one. */
  public static @Nullable VertexId vertexOfOpaque(String elementId, long secret) {
    return elementId.startsWith(OPAQUE)
        ? unsealed(elementId.substring(OPAQUE.length()), new Seal(secret))
        : null;
  }

  static @Nullable VertexId unsealed(String text, Seal seal) {
    try {
      byte[] plain = seal.open(Base64.getUrlDecoder().decode(text));
      return plain == null ? null : vertexOf(new String(plain, UTF_8));
    } catch (IllegalArgumentException notBase64) {
      return null;
    }
  }
}
