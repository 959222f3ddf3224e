package keystone.query.graph;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import keystone.model.Strings;

/**
 * A transaction as {@code SHOW TRANSACTIONS} lists it.
 *
 * @param query the text of its latest statement, or empty
 * @param cpuNanos in its proxy and in storage nodes
 * @param parameters those that the running statement uses
 * @param waiting what it waits for, or empty
 * @param redactedQuery the start of the query, without literals
 */
public record OpenTransaction(
    String id,
    String user,
    String query,
    String status,
    long startMillis,
    long elapsedNanos,
    Map<?, ?> metadata,
    long cpuNanos,
    long memoryBytes,
    String clientHost,
    String clientAgent,
    String team,
    String proxy,
    Map<?, ?> parameters,
    Map<?, ?> waiting,
    String redactedQuery) {
  /** Undoes {@link #values}. A proxy of release 0.4.0 leaves out the last. */
  public static OpenTransaction of(List<?> values) {
    Iterator<?> in = values.iterator();
    return new OpenTransaction(
        (String) in.next(),
        (String) in.next(),
        (String) in.next(),
        (String) in.next(),
        (Long) in.next(),
        (Long) in.next(),
        (Map<?, ?>) in.next(),
        (Long) in.next(),
        (Long) in.next(),
        (String) in.next(),
        (String) in.next(),
        (String) in.next(),
        (String) in.next(),
        (Map<?, ?>) in.next(),
        (Map<?, ?>) in.next(),
        in.hasNext() ? (String) in.next() : "");
  }

  /** Its fields, with a query of at most so many characters, and without metadata of more bytes. */
  public List<?> values(int maxSize) {
    return List.of(
        id,
        user,
        Strings.cut(query, maxSize),
        status,
        startMillis,
        elapsedNanos,
        Footprint.of(metadata) > maxSize ? Map.of() : metadata,
        cpuNanos,
        memoryBytes,
        clientHost,
        clientAgent,
        team,
        proxy,
        parameters,
        waiting,
        redactedQuery);
  }
}
