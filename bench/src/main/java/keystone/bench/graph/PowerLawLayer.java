package keystone.bench.graph;

/**
 * Random links with power-law degrees at both ends: a permutation joins each socket of the sources
 * to a socket of the targets, so either end can find the other. A link is one edge, or sometimes
 * two parallel ones, and its properties follow from its source socket.
 */
final class PowerLawLayer implements Layer {
  /** One end of the links: vertices [0, population), with degrees that follow a law. */
  record End(long population, Sockets.Law law) {}

  private final Sockets sources;
  private final Sockets targets;
  private final Permutation wiring;
  private final int doubledPercent;
  private final Period period;
  private final long propertySeed;
  private final long firstNumber;
  private final long links;

  PowerLawLayer(
      End from,
      End to,
      double edges,
      int doubledPercent,
      Period period,
      long seed,
      long firstNumber) {
    this.firstNumber = firstNumber;
    this.links = Math.round(edges * 100 / (100 + doubledPercent));
    this.sources = new Sockets(from.population(), links, from.law(), Seeds.derive(seed, 0));
    this.targets = new Sockets(to.population(), links, to.law(), Seeds.derive(seed, 1));
    this.wiring = new Permutation(links, Seeds.derive(seed, 2));
    this.doubledPercent = doubledPercent;
    this.period = period;
    this.propertySeed = Seeds.derive(seed, 3);
  }

  Sockets targets() {
    return targets;
  }

  @Override
  public long endNumber() {
    return firstNumber + (doubledPercent > 0 ? 2 : 1) * links;
  }

  @Override
  public void addOutgoing(long source, EdgeList edges) {
    long rank = sources.rankOf(source);
    for (int column = 0; sources.has(rank, column); column++) {
      long link = sources.socket(rank, column);
      addLink(link, targets.vertexOf(wiring.apply(link)), edges);
    }
  }

  @Override
  public void addIncoming(long target, EdgeList edges) {
    long rank = targets.rankOf(target);
    for (int column = 0; targets.has(rank, column); column++) {
      long link = wiring.invert(targets.socket(rank, column));
      addLink(link, sources.vertexOf(link), edges);
    }
  }

  private void addLink(long link, long far, EdgeList edges) {
    long seed = Seeds.derive(propertySeed, link);
    int copies = Seeds.below(100, seed, 0) < doubledPercent ? 2 : 1;
    for (int copy = 0; copy < copies; copy++) {
      edges.add(
          far,
          period.fromSeconds() + (int) Seeds.below(period.lengthSeconds(), seed, 1 + 2L * copy),
          1 + (int) Seeds.below(FraudGraph.MAX_AMOUNT_CENTS, seed, 2 + 2L * copy),
          firstNumber + copy * links + link);
    }
  }
}
