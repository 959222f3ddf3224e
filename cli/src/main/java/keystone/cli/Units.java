package keystone.cli;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keystone.wire.Address;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converters for flags that hold sizes, durations and addresses. */
public final class Units {
  private static final Pattern QUANTITY =
      Pattern.compile("([0-9]{1,19}(?:\\.[0-9]{1,9})?)([a-z]*)");
  private static final Map<String, Long> BYTES =
      Map.of("", 1L, "k", 1L << 10, "m", 1L << 20, "g", 1L << 30, "t", 1L << 40);
  private static final Map<String, Long> NANOS =
      Map.of(
          "us",
          1_000L,
          "ms",
          1_000_000L,
          "s",
          1_000_000_000L,
          "m",
          60_000_000_000L,
          "d",
          86_400_000_000_000L,
          "h",
          3_600_000_000_000L);

  private Units() {}

  /** Reads {@code 4096}, {@code 64m} or {@code 1.5g}, in powers of 1,024. */
  public static final class Bytes implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return scale(text, BYTES, "a size such as 512k, 64m or 10g");
    }
  }

  /** Reads {@code 25ms}, {@code 10s} or {@code 5m}. */
  public static final class Time implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      return text.equals("0")
          ? Duration.ZERO
          : Duration.ofNanos(scale(text, NANOS, "a duration such as 25ms, 10s or 5m"));
    }
  }

  /** Reads {@code host:port}. */
  public static final class HostAndPort implements ITypeConverter<Address> {
    @Override
    public Address convert(String text) {
      try {
        return Address.parse(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }

  /** A size as people read it, such as {@code 1.5 GiB}. */
  public static String formatBytes(long bytes) {
    int power = (63 - Long.numberOfLeadingZeros(Math.max(1, bytes))) / 10;
    return power == 0
        ? bytes + " B"
        : String.format(
            Locale.ROOT, "%.1f %siB", bytes / Math.pow(1024, power), " KMGTPE".charAt(power));
  }

  private static long scale(String text, Map<String, Long> units, String expected) {
    Matcher matcher = QUANTITY.matcher(text.toLowerCase(Locale.ROOT));
    Long unit = matcher.matches() ? units.get(matcher.group(2)) : null;
    if (unit == null) {
      throw new TypeConversionException("'" + text + "' is not " + expected);
    }
    BigDecimal value = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unit));
    if (value.toBigInteger().bitLength() > 62) {
      throw new TypeConversionException("'" + text + "' is too large");
    }
    return value.longValue();
  }

  /** A web site, as a browser names it. */
  public static final class Origin implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
      String origin = text.toLowerCase(Locale.ROOT).replaceFirst("/$", "");
      if (!origin.matches("https?://([a-z0-9._-]+|\\[[0-9a-f:]+])(:[0-9]+)?")) {
        throw new TypeConversionException(
            "'" + text + "' is not an origin, such as https://tools.example.com");
      }
      return origin.replaceFirst(origin.startsWith("https") ? ":443$" : ":80$", "");
    }
  }
}
