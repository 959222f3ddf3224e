package keystone.model.io;

/** The range of {@link Level}s at which a build can work (V1), with both ends. */
public record Levels(int oldest, int newest) {
  /** Its own level, and the one before. */
  public static final Levels OF_THIS_BUILD =
      new Levels(Math.max(Level.FIRST.number(), Level.NEWEST - 1), Level.NEWEST);

  /** Stands for the range of a process that was logged before there were levels. */
  public static final Levels ONLY_FIRST = new Levels(Level.FIRST.number(), Level.FIRST.number());

  /** What to do about a running cluster whose level is below a build's range. */
  public static final String UPGRADE_STEP =
      "Upgrade one release at a time, and run each one's 'keystone admin finalize'."
          + " Or stop every process, and then start them all with the new build";

  public boolean contains(int level) {
    return oldest <= level && level <= newest;
  }

  public boolean meets(Levels other) {
    return oldest <= other.newest && other.oldest <= newest;
  }

  public static Levels read(ByteReader in) {
    return new Levels(in.readByte(), in.readByte());
  }

  public void write(ByteWriter out) {
    out.writeByte(oldest);
    out.writeByte(newest);
  }

  /** Follows "supports" in a sentence. */
  @Override
  public String toString() {
    return oldest == newest ? "only level " + newest : "levels " + oldest + " to " + newest;
  }
}
