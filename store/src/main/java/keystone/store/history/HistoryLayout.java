package keystone.store.history;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.blob.BlobInfo;
import keystone.store.manifest.BucketLayout;
import keystone.wire.history.ChangeFile;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.Dating;
import keystone.wire.history.Epoch;
import keystone.wire.history.EpochLinks;

/**
 * Names the objects of a cluster's history. A listing alone tells which are needed for a time, and
 * which are garbage.
 *
 * <pre>
 * history/checkpoints/CLUSTER/FIELDS  a {@link Description}
 * history/epochs/CLUSTER/FIELDS.SIZE  an {@link Epoch}
 * history/epochs/CLUSTER/FIELDS.DOUBT.SIZE  one that may be so many milliseconds earlier
 * H/CLUSTER/changes/FIELDS            a {@link ChangeFile}, under a random hex digit
 * H/CLUSTER/changes/FIELDS.asks       one that asks for far ends (D10)
 * history/heirs/CLUSTER/SOURCE        one byte: the cluster was restored in place from that one
 * history/restores/CLUSTER/VERSION    one byte: a restore into it ended there, or with 0 began
 * history/restores/CLUSTER/from-SOURCE-VERSION  its schema, during a restore's last steps
 * history/backups/CLUSTER/FIELDS      the plan of the backup whose description has those fields
 * history/followers/CLUSTER/reserved-OWNER_EPOCH  one byte: the bucket is for its follower's copy
 * history/followers/CLUSTER/FIELDS    the follower's plan for a checkpoint or an import
 * history/backups/removal-NONCE       the objects that a backup is about to delete
 *
 * FIELDS = OWNER_EPOCH-THROUGH-AFTER-MILLISECONDS-NONCE
 * </pre>
 */
public record HistoryLayout(long clusterId, int ownerEpoch) {
  /** Where backups tell each other what they need, and what they delete (K11). */
  public static final String NOTICES = "history/backups/";

  /** Where a follower says that a bucket is for its copy, and what that needs (K17). */
  public static final String FOLLOWERS = "history/followers/";

  static final String CHECKPOINTS = "history/checkpoints/";
  static final String HEIRS = "history/heirs/";
  static final String RESTORES = "history/restores/";

  private static final String REMOVALS = NOTICES + "removal-";
  private static final int CHANGE_FOLDERS = 16;
  private static final String ASKS = ".asks";
  private static final Pattern FIELDS =
      Pattern.compile(
          ".*/(\\d{1,9})-(\\d{1,18})-(\\d{1,18})-(\\d{1,18})-[0-9a-z]+(?:\\.(\\d{1,18})(?=\\.))?[0-9a-z.]*");

  /** An object, which is about the versions after one and through another. */
  public record Entry(
      BlobInfo object, HistoryLayout layout, long through, long after, Dating dating) {
    public long timeMillis() {
      return dating.millis();
    }

    Instant time() {
      return Instant.ofEpochMilli(dating.millis());
    }

    /** Whether it is a header, of an entry that is either that or a description. */
    boolean isEpoch() {
      return !isDescription(object.name());
    }

    boolean isAfter(RestorePoint point) {
      return layout.equals(point.layout())
          ? through > point.version()
          : layout.ownerEpoch > point.layout().ownerEpoch;
    }

    /** Copies of a cluster repeat its versions, in other owner epochs or at other times. */
    public boolean isOf(Checkpoint checkpoint) {
      return layout.ownerEpoch == checkpoint.ownerEpoch()
          && through == checkpoint.version()
          && timeMillis() == Math.max(0, checkpoint.timeMillis());
    }
  }

  /** Leaves out whatever has another kind of name. */
  public static List<Entry> parse(List<BlobInfo> listing) {
    List<Entry> entries = new ArrayList<>();
    for (BlobInfo object : listing) {
      Matcher fields = FIELDS.matcher(object.name());
      if (fields.matches()) {
        entries.add(
            new Entry(
                object,
                new HistoryLayout(
                    BucketLayout.clusterOf(object.name()), Integer.parseInt(fields.group(1))),
                Long.parseLong(fields.group(2)),
                Long.parseLong(fields.group(3)),
                new Dating(
                    Long.parseLong(fields.group(4)),
                    fields.group(5) == null ? 0 : Long.parseLong(fields.group(5)))));
      }
    }
    return entries;
  }

  /** A header's name tells all that a listing would. */
  public static Entry header(String name) {
    return parse(List.of(new BlobInfo(name, new EpochLinks.Link(name, 0).sizeBytes(), 0)))
        .getFirst();
  }

  /**
   * Picks the epochs that lead back from a version without a gap, latest first, until one reaches
   * another version. They may end short of that.
   *
   * @param previous gives the name of the header before one. It is asked only where several would
   *     do, since all but that one may be of a history that was given up (K20)
   */
  public static List<Entry> chain(
      List<Entry> latestFirst, long after, long through, Function<Entry, String> previous) {
    List<Entry> chain = new ArrayList<>();
    List<Entry> reaching = new ArrayList<>();
    int next = 0;
    for (long from = through; from > after; from = chain.getLast().after()) {
      while (next < latestFirst.size() && latestFirst.get(next).through() >= from) {
        reaching.add(latestFirst.get(next++));
      }
      long end = from;
      reaching.removeIf(epoch -> epoch.after() >= end);
      if (reaching.isEmpty()) {
        break;
      }
      String named = reaching.size() == 1 || chain.isEmpty() ? "" : previous.apply(chain.getLast());
      chain.add(
          reaching.stream()
              .filter(epoch -> epoch.object().name().equals(named))
              .findAny()
              .orElse(reaching.getFirst()));
    }
    return chain;
  }

  public String descriptionFolder() {
    return CHECKPOINTS + folder();
  }

  public String epochFolder() {
    return "history/epochs/" + folder();
  }

  /** The epochs' first, so that a sweep leaves no header without its files. */
  public List<String> archiveFolders() {
    return Stream.concat(Stream.of(epochFolder()), changeFolders().stream()).toList();
  }

  public List<String> changeFolders() {
    return IntStream.range(0, CHANGE_FOLDERS).mapToObj(this::changeFolder).toList();
  }

  public String followerFolder() {
    return FOLLOWERS + folder();
  }

  public String reservation() {
    return followerFolder() + "reserved-" + ownerEpoch;
  }

  public String followersPlan(long version, long nonce) {
    return followerFolder() + fields(version, version, 0, nonce);
  }

  public String description(long version, long timeMillis, long nonce) {
    return descriptionFolder() + fields(version, version, timeMillis, nonce);
  }

  public String epoch(Epoch epoch, long doubtMillis, int sizeBytes, long nonce) {
    return epochFolder()
        + fields(epoch.after(), epoch.through(), epoch.timeMillis(), nonce)
        + (doubtMillis == 0 ? "" : "." + doubtMillis)
        + "."
        + sizeBytes;
  }

  public String changes(long after, long through, long nonce) {
    return changeFolder(Math.floorMod(nonce, CHANGE_FOLDERS)) + fields(after, through, 0, nonce);
  }

  public String changesThatAsk(long after, long through, long nonce) {
    return changes(after, through, nonce) + ASKS;
  }

  public static boolean asksForEnds(String changes) {
    return changes.endsWith(ASKS);
  }

  public static String heir(long heir, long source) {
    return HEIRS + "%016x/%016x".formatted(heir, source);
  }

  public static boolean isHeir(String name) {
    return name.startsWith(HEIRS);
  }

  public static long sourceOfHeir(String name) {
    return HexFormat.fromHexDigitsToLong(name.substring(name.lastIndexOf('/') + 1));
  }

  public static boolean isDescription(String name) {
    return name.startsWith(CHECKPOINTS);
  }

  /** Whether a name is that of a description or a file of changes. */
  public static boolean holdsData(String name) {
    return isDescription(name) || name.contains("/changes/");
  }

  public static String planOf(String description) {
    return NOTICES + description.substring(CHECKPOINTS.length());
  }

  public static String removal(long nonce) {
    return REMOVALS + Long.toHexString(nonce);
  }

  public static boolean isRemoval(String name) {
    return name.startsWith(REMOVALS);
  }

  public String restoreBegun() {
    return restoreEnded(0);
  }

  public String restoreEnded(long version) {
    return restoreFolder() + version;
  }

  public String restoring(long source, long version) {
    return restoring(source) + version;
  }

  /** Starts those names, whatever their version. */
  public String restoring(long source) {
    return restoreFolder() + "from-%016x-".formatted(source);
  }

  public String restoreFolder() {
    return RESTORES + folder();
  }

  private String changeFolder(int digit) {
    return Integer.toHexString(digit) + "/" + folder() + "changes/";
  }

  private String folder() {
    return HexFormat.of().toHexDigits(clusterId) + "/";
  }

  private String fields(long after, long through, long timeMillis, long nonce) {
    return ownerEpoch
        + "-"
        + through
        + "-"
        + after
        + "-"
        + Math.max(0, timeMillis)
        + "-"
        + Long.toUnsignedString(nonce, Character.MAX_RADIX);
  }
}
