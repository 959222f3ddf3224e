package keystone.query.graph;

/** What a test of whether some vertices exist will most likely find. */
public enum Guess {
  FOUND,
  ABSENT,
  NONE
}
