package keystone.query.graph;

/** What a read will most likely find of whether its vertices exist. */
public enum Guess {
  FOUND,
  ABSENT,
  NONE,
  /** Not a guess, and good for any fetch: an edge or an earlier read has shown each to exist. */
  KNOWN
}
