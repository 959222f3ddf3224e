package keystone.bulk.backup;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.Endpoint;
import keystone.blob.Priority;
import keystone.bulk.BulkException;

/**
 * Holds every command to the list of endpoints with which a bucket of backups was first used (K12).
 * Another list would show only some of the backups, and put objects where nobody looks. Each
 * endpoint has two objects of one byte. Its methods block.
 *
 * <pre>
 * history/endpoints/ID-POSITION-of-COUNT  its place in the list of that random id
 * history/endpoints/ID                    every endpoint has been given its place
 * </pre>
 */
final class EndpointList implements AutoCloseable {
  private static final String FOLDER = "history/endpoints/";

  /** The longest list that a bucket without these objects is suspected of having. */
  private static final int MAX_SUSPECTED = 64;

  private final List<Endpoint> endpoints;

  EndpointList(BlobStore bucket) {
    endpoints = bucket.endpoints();
  }

  /** Keeps what an earlier backup through this store has found from deciding the next check. */
  void forget() {
    endpoints.forEach(endpoint -> endpoint.store().recognizeBy(null, false));
  }

  /** Returns whether the bucket has recorded its list, and throws if that is another. */
  boolean check() {
    List<String> lists =
        list(FOLDER).stream()
            .flatMap(Set::stream)
            .filter(name -> name.matches(FOLDER + "[0-9a-f]+"))
            .distinct()
            .toList();
    if (lists.isEmpty()) {
      return false;
    }
    // Places are written first, so only a listing that begins after a list is seen must show them.
    List<Set<String>> found = list(FOLDER);
    for (String list : lists) {
      for (int position = 0; position < endpoints.size(); position++) {
        if (!found.get(position).contains(place(list, position))) {
          throw wrong(
              "%s was not endpoint %d of %d for the earlier backups"
                  .formatted(endpoints.get(position), position + 1, endpoints.size()));
        }
      }
    }
    recognizeBy(lists.getFirst());
    return true;
  }

  private void recognizeBy(String list) {
    for (int position = 0; position < endpoints.size(); position++) {
      endpoints.get(position).store().recognizeBy(place(list, position), true);
    }
  }

  /**
   * For a bucket that has recorded no list: has each endpoint recognized by the first of these
   * objects that belongs there (B10). All must have been seen.
   */
  void recognizeByObjects(Collection<String> objects) {
    for (int position = 0; position < endpoints.size(); position++) {
      for (String name : objects) {
        if (Endpoint.indexOf(name, endpoints.size()) == position) {
          endpoints.get(position).store().recognizeBy(name, true);
          break;
        }
      }
    }
  }

  /** Records the list, unless what release 0.3.0 has left in the bucket speaks against it. */
  void establish(BucketContents contents, Predicate<String> isOfBackups) {
    List<String> objects = contents.names().stream().filter(isOfBackups).toList();
    if (!objects.isEmpty()) {
      requireInPlace(objects);
      if (contents.series().entries().stream()
              .noneMatch(backup -> backup.whole() && !backup.objects().isEmpty())
          && mayBePartOfMore(objects)) {
        throw wrong(
            "the bucket has objects of backups but no whole backup, as if an endpoint were left out");
      }
      recognizeByObjects(objects);
    }
    String list = FOLDER + Long.toHexString(new SecureRandom().nextLong());
    putOnEach(position -> place(list, position));
    recognizeBy(list);
    putOnEach(_ -> list);
  }

  /**
   * Moves the objects that a misled connection has put on another endpoint to their own. Call it
   * only once {@link #check} has found this list recorded.
   */
  void moveMisplaced(Predicate<String> isOfBackups) {
    if (endpoints.size() == 1) {
      return;
    }
    List<Set<String>> found = list("");
    for (int position = 0; position < found.size(); position++) {
      List<String> places =
          found.get(position).stream().filter(name -> name.startsWith(FOLDER)).toList();
      for (String name : found.get(position)) {
        int home = Endpoint.indexOf(name, found.size());
        if (home == position || hasPlace(places, home) || !isOfBackups.test(name)) {
          continue;
        }
        BlobStore wrong = endpoints.get(position).store();
        if (found.get(home).contains(name)) {
          Copies.await(wrong.delete(name));
        } else {
          move(name, wrong, endpoints.get(home).store());
        }
      }
    }
  }

  /** Two endpoints may be one store, whose listings differ only because time has passed. */
  private boolean hasPlace(List<String> places, int position) {
    return places.stream().anyMatch(name -> name.endsWith(place("", position)));
  }

  private static void move(String name, BlobStore from, BlobStore to) {
    try {
      Copies.find(from, name).ifPresent(object -> Copies.transfer(from, object, to));
    } catch (BulkException e) {
      // Another worker may have moved it meanwhile.
      if (Copies.find(from, name).isPresent()) {
        throw e;
      }
    }
    if (Copies.find(to, name).isPresent()) {
      Copies.await(from.delete(name));
    }
  }

  @Override
  public void close() {
    endpoints.forEach(endpoint -> endpoint.store().close());
  }

  private void requireInPlace(List<String> objects) {
    List<Set<String>> found = list("");
    for (String name : objects) {
      if (!found.get(Endpoint.indexOf(name, found.size())).contains(name)
          && found.stream().anyMatch(names -> names.contains(name))) {
        throw wrong("the object " + name + " is on another endpoint than this list gives it");
      }
    }
  }

  private boolean mayBePartOfMore(List<String> objects) {
    return IntStream.rangeClosed(endpoints.size(), MAX_SUSPECTED)
        .anyMatch(count ->
            objects.stream().mapToInt(name -> Endpoint.indexOf(name, count)).distinct().count()
                <= Math.min(endpoints.size(), count - 1));
  }

  private String place(String list, int position) {
    return list + "-" + position + "-of-" + endpoints.size();
  }

  private List<Set<String>> list(String prefix) {
    return endpoints.stream()
        .map(endpoint ->
            Copies.await(endpoint.store().list(prefix)).stream()
                .map(BlobInfo::name)
                .collect(Collectors.toSet()))
        .toList();
  }

  private void putOnEach(IntFunction<String> names) {
    for (int position = 0; position < endpoints.size(); position++) {
      Copies.await(
          endpoints
              .get(position)
              .store()
              .put(names.apply(position), ByteBuffer.allocate(1), Priority.DURABILITY));
    }
  }

  private static BulkException wrong(String evidence) {
    return new BulkException(
        evidence
            + ". Give the bucket's endpoints as its first backup did, in the same order, or use a new bucket.");
  }
}
