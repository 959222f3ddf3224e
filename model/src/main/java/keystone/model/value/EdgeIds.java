package keystone.model.value;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keystone.model.VertexId;
import org.jspecify.annotations.Nullable;

/**
 * Spells and reads edges' element ids (W31). For one thread.
 *
 * <p>A <em>located</em> edge's is {@code e:NUMBER:TYPE:START}, with its type's token and its start
 * sealed, so that every user may have the same string. An older edge keeps {@code e:NUMBER}.
 */
public final class EdgeIds {
  private static final Pattern FORM =
      Pattern.compile("e:([0-9]{1,19})(?::([0-9]{1,7}):([A-Za-z0-9_-]+))?");

  private final long firstLocated;
  private final long secret;
  private @Nullable Seal seal;

  // A vertex's outgoing edges come together.
  private @Nullable VertexId lastStart;
  private String lastSealed = "";

  /** The list that holds an edge's outgoing half. It never changes. */
  public record Place(int type, VertexId start) {}

  /**
   * What an id says of its edge, which need not exist.
   *
   * @param place null if it does not say
   */
  public record Named(long number, @Nullable Place place) {}

  /** Takes the catalog's numbers. */
  public EdgeIds(long firstLocated, long secret) {
    this.firstLocated = firstLocated;
    this.secret = secret;
  }

  /** As the constructor, but it returns the last ones, with their cipher, if they are the same. */
  public static EdgeIds reusing(@Nullable EdgeIds last, long firstLocated, long secret) {
    return last != null && last.firstLocated == firstLocated && last.secret == secret
        ? last
        : new EdgeIds(firstLocated, secret);
  }

  public boolean isLocated(long number) {
    return firstLocated != 0 && number >= firstLocated;
  }

  public String of(long number, int type, VertexId start) {
    if (!isLocated(number)) {
      return shortForm(number);
    }
    if (!start.equals(lastStart)) {
      lastSealed = ElementIds.sealed(start, seal());
      lastStart = start;
    }
    return "e:" + number + ":" + type + ":" + lastSealed;
  }

  public static String shortForm(long number) {
    return "e:" + number;
  }

  public static boolean isShort(String elementId) {
    return elementId.startsWith("e:") && elementId.indexOf(':', 2) < 0;
  }

  /** Null if no edge can have this id. Another spelling of an edge's id may name it too. */
  public @Nullable Named parse(String elementId) {
    Matcher parts = FORM.matcher(elementId);
    // Nineteen digits may pass the sign, and no further.
    long number = parts.matches() ? Long.parseUnsignedLong(parts.group(1)) : -1;
    if (number < 0 || isLocated(number) != (parts.group(2) != null)) {
      return null;
    }
    if (!isLocated(number)) {
      return new Named(number, null);
    }
    VertexId start = ElementIds.unsealed(parts.group(3), seal());
    return start == null
        ? null
        : new Named(number, new Place(Integer.parseInt(parts.group(2)), start));
  }

  private Seal seal() {
    if (seal == null) {
      seal = new Seal(secret);
    }
    return seal;
  }
}
