package keystone.bulk.export;

import java.io.IOException;
import keystone.model.column.VertexColumn;
import keystone.model.read.Rows;

/** Takes chunks of the graph's rows. For one thread at a time. */
interface RowWriter {
  void writeVertices(Rows rows) throws IOException;

  void writeEdges(VertexColumn starts, Rows rows) throws IOException;

  /** Notes a label that has a key, and no vertices. */
  default void writeEmpty(int label) throws IOException {}

  /** Makes its files durable. */
  default void finish() throws IOException {}

  /** Closes whatever is still open. */
  default void abandon() throws IOException {}
}
