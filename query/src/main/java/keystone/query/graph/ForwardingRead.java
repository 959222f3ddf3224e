package keystone.query.graph;

/** A read that takes its chunks from another, whose costs are its own. */
public abstract class ForwardingRead implements Read {
  protected Read source;

  protected ForwardingRead(Read source) {
    this.source = source;
  }

  @Override
  public final int nodesAsked() {
    return source.nodesAsked();
  }

  @Override
  public final int coldReads() {
    return source.coldReads();
  }

  @Override
  public void close() {
    source.close();
  }
}
