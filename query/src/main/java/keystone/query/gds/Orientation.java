package keystone.query.gds;

/** Which way an edge is followed. */
enum Orientation {
  NATURAL,
  REVERSE,
  UNDIRECTED;

  boolean goesForwards() {
    return this != REVERSE;
  }

  boolean goesBackwards() {
    return this != NATURAL;
  }
}
