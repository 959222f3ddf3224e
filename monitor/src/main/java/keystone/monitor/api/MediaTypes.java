package keystone.monitor.api;

import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import keystone.monitor.http.Site;

/** Plain JSON, and Neo4j's JSON in which each value names its type. */
final class MediaTypes {
  static final String PLAIN = "application/json";
  private static final String TYPED = "application/vnd.neo4j.query";
  static final String CHOICES = PLAIN + " or " + TYPED;

  private static final Set<String> KNOWN = Set.of(PLAIN, TYPED, TYPED + ".v1.0", TYPED + ".v1.1");

  private MediaTypes() {}

  static boolean isKnown(String type) {
    return KNOWN.contains(type);
  }

  static boolean isTyped(String type) {
    return type.startsWith(TYPED);
  }

  /** The first that the client takes. */
  static Optional<String> accepted(Site.Request request) {
    return Stream.of(request.headers().get(HttpHeaderNames.ACCEPT, PLAIN).split(",", -1))
        .map(type -> type.split(";", 2)[0].strip().toLowerCase(Locale.ROOT))
        .map(type -> type.equals("*/*") || type.equals("application/*") ? PLAIN : type)
        .filter(MediaTypes::isKnown)
        .findFirst();
  }
}
