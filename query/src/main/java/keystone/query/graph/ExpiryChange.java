package keystone.query.graph;

import java.time.ZonedDateTime;
import keystone.model.catalog.Retention;

/** What an administrator asks about the expiry of a type's edges. */
public sealed interface ExpiryChange {
  String type();

  /** The type's time property. */
  String property();

  /** Keeps edges for so long, by the directory's clock. */
  record Retain(String type, String property, long seconds, Retention.Unit unit)
      implements ExpiryChange {}

  /** Ends the retention, and leaves the cutoffs where they are. */
  record Stop(String type, String property) implements ExpiryChange {}

  /** With {@code asFloat} the time was given as one, which asks for whole floats to expire too. */
  record BeforeInteger(String type, String property, long time, boolean asFloat)
      implements ExpiryChange {}

  record BeforeDateTime(String type, String property, ZonedDateTime time) implements ExpiryChange {}
}
