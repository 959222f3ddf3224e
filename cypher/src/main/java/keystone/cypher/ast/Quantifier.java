package keystone.cypher.ast;

import org.jspecify.annotations.Nullable;

/** How many of a list's elements must satisfy a predicate. */
public enum Quantifier {
  ALL,
  ANY,
  NONE,
  SINGLE;

  /** The answer, given how often the predicate was true, false and null. */
  public @Nullable Boolean decide(long trues, long falses, long nulls) {
    if (isSettled(trues, falses)) {
      return this == ANY;
    }
    if (nulls > 0) {
      return null;
    }
    return this == SINGLE ? trues == 1 : this != ANY;
  }

  /** Whether no further element can change the answer. */
  public boolean isSettled(long trues, long falses) {
    return switch (this) {
      case ALL -> falses > 0;
      case ANY, NONE -> trues > 0;
      case SINGLE -> trues > 1;
    };
  }
}
