package keystone.bulk.backup;

import java.security.SecureRandom;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.Endpoint;
import keystone.blob.lease.Markers;
import keystone.bulk.BulkException;
import keystone.store.history.HistoryLayout;
import keystone.store.manifest.BucketLayout;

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

  /** Readies a bucket for copies, and throws if it was first used with other endpoints. */
  static void prepare(BlobStore bucket) {
    Predicate<Long> hasClaim = cluster -> Copies.await(Markers.isClaimed(bucket, cluster));
    try (EndpointList endpoints = new EndpointList(bucket)) {
      endpoints.forget();
      endpoints.mend();
      if (endpoints.check()) {
        endpoints.moveMisplaced(object ->
            (BucketLayout.clusterOf(object) != 0 || HistoryLayout.isRemoval(object))
                && !Markers.isMarkerOrVote(object)
                && !hasClaim.test(BucketLayout.clusterOf(object)));
        return;
      }
      BucketContents contents = new BucketContents(bucket);
      // Another worker may have begun meanwhile.
      if (!endpoints.check()) {
        Set<Long> guests = BucketLayout.clustersOf(contents.names());
        guests.removeIf(hasClaim);
        endpoints.establish(
            contents,
            object ->
                BucketLayout.isOfGraph(object) && guests.contains(BucketLayout.clusterOf(object)));
      }
    }
  }

  /** Keeps what an earlier backup through this store has found from deciding the next check. */
  private void forget() {
    endpoints.forEach(endpoint -> endpoint.store().recognizeBy(null, false));
  }

  /**
   * Gives endpoints the places that went astray while nothing could tell them apart. It does so
   * only if all of a list's places are on these endpoints, and those that lack their own hold
   * nothing that the list's order could matter to.
   */
  private void mend() {
    List<Set<String>> found = list(FOLDER);
    for (String list : listsIn(found)) {
      // Listed after the others, so that one store at two addresses cannot seem to be two.
      List<Set<String>> later = list(FOLDER);
      List<Integer> lacking =
          positions().filter(at -> !later.get(at).contains(place(list, at))).boxed().toList();
      if (lacking.isEmpty()
          || !positions().allMatch(at -> holders(found, place(list, at)).findAny().isPresent())
          || !areUnused(lacking)) {
        continue;
      }
      for (int position : lacking) {
        Adoption.mark(store(position), place(list, position));
        Adoption.mark(store(position), list);
      }
      for (int position : lacking) {
        String place = place(list, position);
        holders(found, place).forEach(other -> Copies.await(store(other).delete(place)));
      }
    }
  }

  /** Whether some endpoints are empty, or else all hold nothing but places. */
  private boolean areUnused(List<Integer> positions) {
    List<Set<String>> all = list("");
    return positions.stream().allMatch(at -> all.get(at).isEmpty())
        || all.stream().flatMap(Set::stream).allMatch(name -> name.startsWith(FOLDER));
  }

  private IntStream holders(List<Set<String>> listings, String name) {
    return positions().filter(at -> listings.get(at).contains(name));
  }

  private static List<String> listsIn(List<Set<String>> listings) {
    return listings.stream()
        .flatMap(Set::stream)
        .filter(name -> name.matches(FOLDER + "[0-9a-f]+"))
        .distinct()
        .toList();
  }

  /** Returns whether the bucket has recorded its list, and throws if that is another. */
  boolean check() {
    List<String> lists = listsIn(list(FOLDER));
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
   *
   * @return one of several endpoints to which none belongs, if there is any
   */
  Optional<Endpoint> recognizeByObjects(Collection<String> objects) {
    Endpoint unknown = null;
    for (int position = 0; position < endpoints.size(); position++) {
      int at = position;
      Optional<String> own =
          objects.stream()
              .filter(name -> Endpoint.indexOf(name, endpoints.size()) == at)
              .findFirst();
      own.ifPresent(name -> store(at).recognizeBy(name, true));
      if (own.isEmpty() && endpoints.size() > 1) {
        unknown = endpoints.get(at);
      }
    }
    return Optional.ofNullable(unknown);
  }

  /** The descriptions that are listed on the endpoints to which they belong. */
  List<String> descriptionsInPlace() {
    List<Set<String>> found = list("history/");
    return found.stream()
        .flatMap(Set::stream)
        .filter(HistoryLayout::isDescription)
        .filter(name -> found.get(Endpoint.indexOf(name, found.size())).contains(name))
        .toList();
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
    List<List<String>> places =
        found.stream()
            .map(names -> names.stream().filter(name -> name.startsWith(FOLDER)).toList())
            .toList();
    for (int position = 0; position < found.size(); position++) {
      for (String name : found.get(position)) {
        int home = Endpoint.indexOf(name, found.size());
        // Two endpoints may be one store, whose listings differ only because time has passed.
        boolean isHome =
            home == position
                || (hasPlace(places.get(position), home) && hasPlace(places.get(home), position));
        if (!isHome && isOfBackups.test(name)) {
          move(name, store(position), store(home));
        }
      }
    }
  }

  private boolean hasPlace(List<String> places, int position) {
    return places.stream().anyMatch(name -> name.endsWith(place("", position)));
  }

  /** If the two differ, nothing says which is sound, and both stay. */
  private static void move(String name, BlobStore from, BlobStore to) {
    Optional<BlobInfo> object = Copies.find(from, name);
    try {
      if (object.isPresent() && Copies.find(to, name).isEmpty()) {
        Copies.transfer(from, object.get(), to);
      }
      if (object.isPresent() && Copies.hasCopy(to, object.get(), from)) {
        Copies.await(from.delete(name));
      }
    } catch (BulkException e) {
      // Another worker may have moved it meanwhile.
      if (Copies.find(from, name).isPresent()) {
        throw e;
      }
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
    positions().forEach(position -> Adoption.mark(store(position), names.apply(position)));
  }

  private IntStream positions() {
    return IntStream.range(0, endpoints.size());
  }

  private BlobStore store(int position) {
    return endpoints.get(position).store();
  }

  private static BulkException wrong(String evidence) {
    return new BulkException(
        evidence
            + ". Give the bucket's endpoints as its first backup did, in the same order, or use a new bucket.");
  }
}
