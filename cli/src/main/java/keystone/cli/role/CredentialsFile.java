package keystone.cli.role;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keystone.blob.s3.Keys;
import keystone.cli.CommandFailure;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;

/**
 * A file of S3 credentials in the AWS tools' format, so that they stay out of process lists.
 *
 * @param profile null for the file's only one, or else the one named {@code default}
 */
record CredentialsFile(Path path, @Nullable String profile) {
  static final String DESCRIPTION =
      "A file with the lines aws_access_key_id=... and aws_secret_access_key=...";

  private static final String DEFAULT = "default";

  /** Reads the file anew, since a tool may replace temporary keys in it. */
  Keys read() {
    Profile chosen = choose(parse().profiles());
    return new Keys(
        line(chosen, "aws_access_key_id"),
        line(chosen, "aws_secret_access_key"),
        chosen.property("aws_session_token").filter(token -> !token.isEmpty()).orElse(null),
        Keys.NEVER);
  }

  private ProfileFile parse() {
    try {
      // Lines above the first heading count as the default profile's.
      String text =
          Stream.concat(Stream.of("[" + DEFAULT + "]"), Files.readString(path).lines())
              .map(line -> line.replace("\uFEFF", "").strip())
              .collect(Collectors.joining("\n"));
      return ProfileFile.builder().content(text).type(ProfileFile.Type.CREDENTIALS).build();
    } catch (IOException e) {
      throw new CommandFailure("cannot read the credentials: " + e, e);
    } catch (IllegalArgumentException e) {
      throw new CommandFailure(path + " has a line that is neither [profile] nor name=value", e);
    }
  }

  private Profile choose(Map<String, Profile> all) {
    Map<String, Profile> filled = new TreeMap<>(all);
    filled.values().removeIf(one -> one.properties().isEmpty());
    if (profile == null && filled.size() <= 1) {
      return filled.values().stream()
          .findAny()
          .orElseGet(() -> Objects.requireNonNull(all.get(DEFAULT)));
    }
    Profile named = filled.get(profile == null ? DEFAULT : profile);
    if (named == null) {
      throw new CommandFailure(
          "%s has the profiles %s. Name one of them with --blob-profile"
              .formatted(path, filled.keySet()));
    }
    return named;
  }

  private String line(Profile chosen, String name) {
    return chosen
        .property(name)
        .filter(value -> !value.isEmpty())
        .orElseThrow(() ->
            new CommandFailure(
                "%s has no line %s=... in the profile %s".formatted(path, name, chosen.name())));
  }
}
