package keystone.acceptance.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import keystone.acceptance.TestCluster;
import keystone.blob.BlobStore;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Priority;
import keystone.blob.s3.S3BlobStore;
import keystone.blob.s3.S3Settings;
import keystone.bulk.ImportRequest;
import keystone.bulk.Progress;
import keystone.bulk.cluster.ClusterImportTarget;
import keystone.bulk.cluster.ClusterSession;
import keystone.bulk.crew.Share;
import keystone.bulk.load.Importer;
import keystone.bulk.mapping.ColumnOptions;
import keystone.bulk.mapping.VertexFiles;
import keystone.bulk.table.ReadOptions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The endpoint had another bucket for a moment, and one of an import's segments went there. */
@Timeout(300)
final class StrayUploadsTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(2);

  @TempDir Path folder;

  @Test
  void nothingIsLoadedAndTheImportCanBeRunAgain() throws IOException {
    URI endpoint = URI.create("http://" + CLUSTER.addresses("blob"));
    try (BlobStore bucket = S3BlobStore.open(S3Settings.local(List.of(endpoint)))) {
      assertThatThrownBy(() -> load(new Straying(bucket)))
          .hasMessageContaining("nothing was loaded");
      assertThat(count()).isZero();

      load(bucket);
      assertThat(count()).isEqualTo(8);
    }
  }

  private void load(BlobStore bucket) throws IOException {
    Path file = Files.writeString(folder.resolve("a.csv"), "id\n1\n2\n3\n4\n5\n6\n7\n8\n");
    ImportRequest request =
        new ImportRequest(
            List.of(VertexFiles.parse("A=" + file)),
            List.of(),
            ReadOptions.DEFAULT,
            ColumnOptions.NONE,
            false,
            Share.WHOLE,
            folder,
            1,
            64 << 20);
    try (ClusterSession session = new ClusterSession(CLUSTER.addressesOf("directory"))) {
      Importer.run(request, new ClusterImportTarget(session), bucket, Progress.SILENT);
    }
  }

  private static long count() {
    return CLUSTER.query("MATCH (a:A) RETURN count(a.id)").getFirst().get(0).asLong();
  }

  private static final class Straying extends ForwardingBlobStore {
    private final AtomicBoolean strayed = new AtomicBoolean();

    Straying(BlobStore bucket) {
      super(bucket);
    }

    @Override
    public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
      return name.contains("/import/") && !strayed.getAndSet(true)
          ? CompletableFuture.allOf()
          : super.put(name, content, priority);
    }
  }
}
