package keystone.cypher.function;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The similarity of two lists of numbers, from 0 to 1. As in Neo4j, it has 32 bits. */
final class Vectors {
  private Vectors() {}

  static double similarity(ScalarFunction function, List<?> one, List<?> other) {
    if (one.isEmpty() || one.size() != other.size()) {
      throw Errors.argument("Vectors must have the same number of dimensions, and at least one");
    }
    double product = 0;
    double oneSquared = 0;
    double otherSquared = 0;
    float distanceSquared = 0;
    for (int i = 0; i < one.size(); i++) {
      float x = coordinate(one.get(i));
      float y = coordinate(other.get(i));
      product += (double) x * y;
      oneSquared += (double) x * x;
      otherSquared += (double) y * y;
      distanceSquared += (x - y) * (x - y);
    }
    if (function == ScalarFunction.EUCLIDEAN_SIMILARITY) {
      return 1 / (1 + distanceSquared);
    }
    if (oneSquared == 0 || otherSquared == 0) {
      throw Errors.argument("A vector of zeros has no cosine similarity");
    }
    return Math.max(0, (1 + (float) (product / Math.sqrt(oneSquared * otherSquared))) / 2);
  }

  private static float coordinate(@Nullable Object value) {
    if (value instanceof Number number && Float.isFinite(number.floatValue())) {
      return number.floatValue();
    }
    throw Errors.argument("A vector must hold only finite numbers");
  }
}
