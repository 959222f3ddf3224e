package keystone.cli.role;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import keystone.blob.s3.Keys;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsFileTest {
  @TempDir private Path folder;

  @Test
  void aFileWithOneProfileNeedsNoHeadingOrName() throws IOException {
    assertThat(read(keys("a"), null)).isEqualTo(new Keys("a", "a/secret="));
    assertThat(read("\uFEFF[work]\r\n" + keys("a") + "  aws_session_token = t\r\n", null))
        .isEqualTo(new Keys("a", "a/secret=", "t", Keys.NEVER));
  }

  @Test
  void ofSeveralProfilesTheLastIsNeverTakenUnasked() throws IOException {
    String named = "[one]\n" + keys("a") + "[two]\n" + keys("b");
    assertThat(read("[default]\n" + keys("d") + named, null).accessKey()).isEqualTo("d");
    assertThat(read(named, "one").accessKey()).isEqualTo("a");
    assertThatThrownBy(() -> read(named, null))
        .hasMessageContainingAll("[one, two]", "--blob-profile");
    assertThatThrownBy(() -> read(named, "three")).hasMessageContaining("[one, two]");
  }

  @Test
  void aProfileBorrowsNoLineFromAnother() {
    assertThatThrownBy(() -> read("[one]\n" + keys("a") + "[two]\naws_access_key_id=b\n", "two"))
        .hasMessageContaining("no line aws_secret_access_key=... in the profile two");
  }

  private static String keys(String name) {
    return "aws_access_key_id=" + name + "\naws_secret_access_key = " + name + "/secret=\n";
  }

  private Keys read(String content, @Nullable String profile) throws IOException {
    return new CredentialsFile(Files.writeString(folder.resolve("keys"), content), profile).read();
  }
}
