package keystone.proxy.access;

import keystone.model.read.Rows;
import keystone.model.read.Wanted;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/** A read that gives only the rows that its plan wants. */
record NarrowedRead(Read whole, Wanted wanted) implements Read {
  @Override
  public @Nullable Rows next() {
    for (Rows rows = whole.next(); rows != null; rows = whole.next()) {
      Rows kept = wanted.of(rows);
      if (kept.size() > 0) {
        return kept;
      }
    }
    return null;
  }

  @Override
  public int nodesAsked() {
    return whole.nodesAsked();
  }

  @Override
  public int coldReads() {
    return whole.coldReads();
  }

  @Override
  public void close() {
    whole.close();
  }
}
