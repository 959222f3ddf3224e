package keystone.verify.record;

/** An operation on badges: numbers that a unique constraint, which comes and goes, keeps apart. */
public sealed interface Badge extends Operation {
  /** So many issues in a row are of the same badge. */
  int RIVALS = 3;

  /** The codes of the errors that a constraint causes. */
  String VIOLATED = "Neo.ClientError.Schema.ConstraintValidationFailed";

  String NOT_CREATED = "Neo.DatabaseError.Schema.ConstraintCreationFailed";

  /**
   * Makes a new holder of a badge, whose key is the serial, unless the way merges and finds one.
   */
  record IssueBadge(int serial, int way) implements Badge {
    public int badge() {
      return serial / RIVALS;
    }
  }

  /** Looks up a badge's holders, and takes it from them in one of several ways. */
  record RetireBadge(int badge, int way) implements Badge {}

  /** Deletes all but one holder of each badge. */
  record ThinBadges() implements Badge {}

  /** Creates or drops the constraint. Each generation of it has its own name. */
  record ConstrainBadges(int generation, boolean create) implements Badge {}

  /**
   * In one transaction, looks up a range of badges, scans for them, and checks the entries.
   *
   * @param inCopy whether it reads a restored backup, which need not have the latest writes
   */
  record InspectBadges(int from, int to, boolean inCopy) implements Badge {}
}
