package keystone.bench.graph;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * One side of a set of links: deals exactly {@code total} numbered sockets to a population of
 * vertices, so that their degrees follow a power law.
 *
 * <p>Vertices are ranked by degree, in a seeded order. Sockets are numbered in columns: first every
 * vertex's first socket, by rank, then every second socket, and so on. Column {@code c} is as tall
 * as the number of vertices with more than {@code c} sockets, so the heights alone give a vertex's
 * sockets and a socket's vertex.
 */
final class Sockets {
  /** Degrees have the density {@code d^-exponent}, cut off at {@code maxDegree}. */
  record Law(double exponent, int maxDegree) {}

  private final long population;
  private final Permutation ranks;
  private final long[] columnStarts;

  Sockets(long population, long total, Law law, long seed) {
    if (total > population * law.maxDegree()) {
      throw new IllegalArgumentException(total + " edges do not fit " + population + " vertices");
    }
    this.population = population;
    this.ranks = new Permutation(population, seed);
    long[] heights = heightsSummingTo(total, law);
    int columns = (int) Arrays.stream(heights).filter(height -> height > 0).count();
    this.columnStarts = new long[columns + 1];
    for (int column = 0; column < columns; column++) {
      columnStarts[column + 1] = columnStarts[column] + heights[column];
    }
  }

  /** Returns the vertex's rank, or one that has no sockets if it is outside the population. */
  long rankOf(long vertex) {
    return vertex < population ? ranks.apply(vertex) : population;
  }

  boolean has(long rank, int column) {
    return column + 1 < columnStarts.length && socket(rank, column) < columnStarts[column + 1];
  }

  long socket(long rank, int column) {
    return columnStarts[column] + rank;
  }

  /**
   * Draws from the last sockets, which belong to the vertices of the highest degrees, nearly in
   * proportion to those degrees.
   */
  long vertexOfLast(double shareOfSockets, RandomGenerator random) {
    long total = columnStarts[columnStarts.length - 1];
    return vertexOf(total - 1 - (long) (random.nextDouble(shareOfSockets) * (double) total));
  }

  long vertexOf(long socket) {
    int found = Arrays.binarySearch(columnStarts, socket);
    return ranks.invert(socket - columnStarts[found >= 0 ? found : -found - 2]);
  }

  /** Bisects the law's scale to just under the total, then tops up the first columns with room. */
  private long[] heightsSummingTo(long total, Law law) {
    double low = 0;
    double high = law.maxDegree();
    for (int step = 0; step < 60; step++) {
      double middle = (low + high) / 2;
      if (Arrays.stream(heights(middle, law)).sum() <= total) {
        low = middle;
      } else {
        high = middle;
      }
    }
    long[] heights = heights(low, law);
    long missing = total - Arrays.stream(heights).sum();
    for (int column = 0; missing > 0; column++) {
      long added = Math.min(missing, population - heights[column]);
      heights[column] += added;
      missing -= added;
    }
    return heights;
  }

  private long[] heights(double scale, Law law) {
    long[] heights = new long[law.maxDegree()];
    for (int column = 0; column < heights.length; column++) {
      double share = StrictMath.pow(scale / (column + 1), law.exponent() - 1);
      heights[column] = (long) (population * Math.min(1, share));
    }
    return heights;
  }
}
