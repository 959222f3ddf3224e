package keystone.query.graph;

import keystone.model.catalog.Retention;
import keystone.model.catalog.TimeKind;
import keystone.model.catalog.TimePoint;

/** What an administrator asks about the expiry of a type's edges. */
public sealed interface ExpiryChange {
  String type();

  /** The type's time property. */
  String property();

  /** Keeps edges for so long, by the directory's clock. The flags are {@link Retention.Rules}. */
  record Retain(
      String type,
      String property,
      long seconds,
      Retention.Unit unit,
      boolean dropsLateEdges,
      boolean allowsOtherTimes)
      implements ExpiryChange {}

  /** Ends the retention, and leaves the cutoffs where they are. */
  record Stop(String type, String property) implements ExpiryChange {}

  /**
   * Raises the cutoffs of all numbers, or of all other times, as the kind is one or the other.
   *
   * @param allowsOtherTimes whether to leave it unchecked against the stored times
   */
  record Before(
      String type,
      String property,
      TimeKind kind,
      TimePoint time,
      boolean dropsLateEdges,
      boolean allowsOtherTimes)
      implements ExpiryChange {}
}
