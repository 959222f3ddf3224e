package keystone.cli.bulk;

import java.net.URI;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import keystone.blob.s3.S3Settings;
import keystone.bulk.backup.PointChoice;
import keystone.cli.BadFlags;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The flags of {@code restore} that choose a point of a bucket's history. */
final class HistoryFlags {
  @Option(
      names = "--to-time",
      paramLabel = "TIME",
      converter = Time.class,
      description =
          "Instead, restore from the bucket's history: 'latest', or a time such as 2027-01-08T14:30:00Z.")
  private @Nullable Instant time;

  @Option(
      names = "--to-checkpoint",
      paramLabel = "NAME",
      description = "Or restore the checkpoint of that name.")
  private @Nullable String checkpoint;

  // Saves copying the graph, so that a restore takes seconds at any size. Off because it stops the
  // cluster that wrote the history, for good. Use it when that one is lost, or is to be replaced.
  // See journal/history.md.
  @Option(
      names = "--in-place",
      description =
          "Copy nothing: take the objects over, and stop the cluster that wrote them for good.")
  private boolean inPlace;

  // Saves reading a backup through before it is used in place; that time was not measured. Off
  // because the restore uses the other backups up, and damage would show only afterwards. Use it
  // after --check, or when the graph is too large to wait for. See
  // journal/bugs/030-a2-backups-that-deleted-too-much.md.
  @Option(
      names = "--unchecked",
      description = "With --in-place, do not read a backup through first.")
  private boolean unchecked;

  // Lets a restore in place follow another at any time; there is nothing to measure. Off because
  // deleted data may then outlast --erase-within. Use it when the restore matters more, and erase
  // afterwards. See journal/bugs/031-25-repeated-restores.md.
  @Option(
      names = "--delay-erasure",
      description =
          "With --in-place, go ahead even if an earlier such restore's history then outlasts --erase-within.")
  private boolean delaysErasure;

  @Option(
      names = "--source-endpoint",
      paramLabel = "URL",
      split = ",",
      description =
          "The S3 servers of the history, if not the new cluster's. The same credentials are used.")
  private @Nullable List<URI> endpoints;

  @Option(
      names = "--source-bucket",
      paramLabel = "NAME",
      description = "Its bucket, if not the new cluster's.")
  private @Nullable String bucket;

  @Option(
      names = "--source-region",
      paramLabel = "NAME",
      description = "Its region, if not the new cluster's.")
  private @Nullable String region;

  @Option(
      names = "--source-cluster",
      paramLabel = "ID",
      converter = ClusterId.class,
      description = "Whose history, if the bucket has that of several clusters.")
  private @Nullable Long cluster;

  static final class Time implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      try {
        return text.equals("latest") ? Instant.MAX : ZonedDateTime.parse(text).toInstant();
      } catch (DateTimeParseException e) {
        throw new TypeConversionException(
            "'"
                + text
                + "' is neither 'latest' nor a time with its zone, such as 2027-01-08T14:30:00Z or 2027-01-08T15:30:00+01:00");
      }
    }
  }

  static final class ClusterId implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      if (!text.matches("[0-9a-fA-F]{16}")) {
        throw new TypeConversionException("a cluster's id has 16 hex digits");
      }
      return HexFormat.fromHexDigitsToLong(text);
    }
  }

  /** Null if the flags ask for a backup, which they must if and only if one is named. */
  @Nullable PointChoice choice(boolean namesBackup) {
    if (Stream.of(namesBackup, time != null, checkpoint != null).filter(given -> given).count()
        != 1) {
      throw new BadFlags("give one of --from, --to-time and --to-checkpoint");
    }
    boolean elsewhere = endpoints != null || bucket != null || region != null;
    if ((unchecked || delaysErasure) && !inPlace) {
      throw new BadFlags(
          (unchecked ? "--unchecked" : "--delay-erasure") + " goes only with --in-place");
    }
    if (namesBackup && (inPlace || elsewhere || cluster != null)) {
      throw new BadFlags("--in-place and the --source flags do not go with --from");
    }
    if (inPlace && elsewhere) {
      throw new BadFlags(
          "for --in-place, start the new cluster on the bucket that has the history");
    }
    return namesBackup
        ? null
        : new PointChoice(Objects.requireNonNullElse(time, Instant.MAX), checkpoint, cluster);
  }

  boolean inPlace() {
    return inPlace;
  }

  boolean delaysErasure() {
    return delaysErasure;
  }

  boolean unchecked() {
    return unchecked;
  }

  S3Settings source(S3Settings target) {
    return BadFlags.checking(() -> target.elsewhere(endpoints, bucket, region, null));
  }
}
