package keystone.proxy.attempt;

import keystone.model.read.Rows;
import keystone.query.graph.ForwardingRead;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/** A read that sees each chunk before its reader, who may change it. */
abstract class WatchedRead extends ForwardingRead {
  WatchedRead(Read source) {
    super(source);
  }

  /** Takes null at the end of the answer. */
  abstract void taken(@Nullable Rows chunk);

  @Override
  public final @Nullable Rows next() {
    return seen(source.next());
  }

  @Override
  public final @Nullable Rows nextOrEmpty() {
    return seen(source.nextOrEmpty());
  }

  private @Nullable Rows seen(@Nullable Rows chunk) {
    taken(chunk);
    return chunk;
  }
}
