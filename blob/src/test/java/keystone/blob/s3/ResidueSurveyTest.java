package keystone.blob.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import keystone.blob.BlobStore;
import keystone.blob.s3.MockServer.Answer;
import keystone.wire.storage.BucketResidue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Two endpoints, of which only the second is set up in the ways that keep deleted objects. */
final class ResidueSurveyTest {
  private static final Map<String, Answer> PLAIN =
      Map.of(
          "versioning", Answer.ok("<VersioningConfiguration/>"),
          "object-lock", Answer.error(404, "ObjectLockConfigurationNotFoundError"),
          "replication", Answer.error(404, "ReplicationConfigurationNotFoundError"),
          "uploads", uploads(""));

  private final MockServer first = new MockServer();
  private final MockServer second = new MockServer();
  private final Map<String, Answer> answers = new ConcurrentHashMap<>(PLAIN);

  @AfterEach
  void stop() {
    first.close();
    second.close();
  }

  @Test
  void aPlainBucketLeavesOnlySoftDeleteUnknown() {
    BucketResidue residue = survey();
    assertThat(residue.kept()).isEmpty();
    assertThat(residue.unknown())
        .singleElement()
        .asString()
        .contains("soft delete", first.uri().toString(), second.uri().toString());
  }

  @Test
  void versioningObjectLockAndReplicationAreFoundOnAnyEndpoint() {
    answers.put("versioning", versioning("Enabled"));
    answers.put(
        "object-lock",
        Answer.ok(
            "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>"));
    answers.put("replication", replication("Enabled"));
    assertThat(survey().kept())
        .allMatch(sentence -> sentence.startsWith("At " + second.uri() + ":"))
        .satisfiesExactly(
            one -> assertThat(one).contains("has versioning"),
            one -> assertThat(one).contains("has object lock"),
            one -> assertThat(one).contains("rule for replication"));
  }

  @Test
  void disabledReplicationMayHaveLeftCopies() {
    answers.put("replication", replication("Disabled"));
    BucketResidue residue = survey();
    assertThat(residue.kept()).isEmpty();
    assertThat(residue.unknown()).anyMatch(sentence -> sentence.contains("disabled rule"));
  }

  @Test
  void suspendedVersioningCountsOnlyWhileOldVersionsOfDataRemain() {
    answers.put("versioning", versioning("Suspended"));
    answers.put(
        "versions",
        versions(
            version("data/live", true)
                + version("other/old", false)
                + "<IsTruncated>true</IsTruncated><NextKeyMarker>next</NextKeyMarker>"));
    answers.put("versions&key-marker=next", versions(""));
    assertThat(survey().kept()).isEmpty();
    answers.put("versions&key-marker=next", versions(version("data/old", false)));
    assertThat(survey().kept()).singleElement().asString().contains("data/old");
    answers.put("versions", Answer.error(403, "AccessDenied"));
    assertThat(survey().unknown()).anyMatch(sentence -> sentence.contains("ListBucketVersions"));
  }

  @Test
  void unfinishedUploadsOfDataAreCountedOnEveryPage() {
    answers.put(
        "uploads",
        uploads(
            upload("data/new", 2026)
                + upload("other/oldest", 2020)
                + "<IsTruncated>true</IsTruncated><NextKeyMarker>next</NextKeyMarker>"));
    answers.put("uploads&key-marker=next", uploads(upload("data/old", 2025)));
    assertThat(survey().unknown())
        .anyMatch(sentence -> sentence.contains("(2), the oldest of data/old since 2025"));
  }

  @Test
  void aDeleteShowsVersioningWhereTheQuestionIsRefused() {
    second.handler =
        request ->
            request.method().equals("DELETE")
                ? new Answer(
                    204, Map.of("x-amz-delete-marker", "true", "x-amz-version-id", "7"), "")
                : Answer.error(403, "AccessDenied");
    try (BlobStore store = S3BlobStore.open(S3Settings.local(List.of(second.uri())))) {
      assertThat(store.residue(_ -> true).join().kept())
          .singleElement()
          .asString()
          .contains("has versioning");
    }
  }

  @Test
  void aRefusalIsNotTakenForANo() {
    answers.put("versioning", Answer.error(403, "AccessDenied"));
    answers.put("object-lock", Answer.error(400, "InvalidArgument"));
    answers.put("replication", Answer.error(501, "NotImplemented"));
    answers.put("uploads", Answer.error(404, "NoSuchBucket"));
    assertThat(survey().unknown())
        .filteredOn(sentence -> sentence.contains("did not tell"))
        .satisfiesExactly(
            one -> assertThat(one).contains("versioning", "AccessDenied"),
            one -> assertThat(one).contains("object lock", "InvalidArgument"),
            one -> assertThat(one).contains("replication", "does not implement"),
            one -> assertThat(one).contains("multipart uploads", "NoSuchBucket"));
  }

  private static String paged(String content) {
    return content.contains("IsTruncated") ? content : content + "<IsTruncated>false</IsTruncated>";
  }

  private BucketResidue survey() {
    first.handler = request -> answerFrom(PLAIN, request);
    second.handler = request -> answerFrom(answers, request);
    try (BlobStore store = S3BlobStore.open(S3Settings.local(List.of(first.uri(), second.uri())))) {
      return store.residue(name -> name.startsWith("data/")).join();
    }
  }

  private static Answer answerFrom(Map<String, Answer> byQuery, MockServer.Request request) {
    return byQuery.getOrDefault(
        String.valueOf(request.uri().getQuery()), Answer.error(400, "Unexpected"));
  }

  private static Answer versioning(String status) {
    return Answer.ok(
        "<VersioningConfiguration><Status>" + status + "</Status></VersioningConfiguration>");
  }

  private static Answer replication(String status) {
    return Answer.ok(
        "<ReplicationConfiguration><Rule><Status>%s</Status></Rule></ReplicationConfiguration>"
            .formatted(status));
  }

  private static Answer versions(String content) {
    return Answer.ok("<ListVersionsResult>" + paged(content) + "</ListVersionsResult>");
  }

  private static String version(String key, boolean isLatest) {
    return "<Version><Key>%s</Key><IsLatest>%s</IsLatest></Version>".formatted(key, isLatest);
  }

  private static Answer uploads(String content) {
    return Answer.ok(
        "<ListMultipartUploadsResult>" + paged(content) + "</ListMultipartUploadsResult>");
  }

  private static String upload(String key, int year) {
    return "<Upload><Key>%s</Key><Initiated>%d-01-01T00:00:00Z</Initiated></Upload>"
        .formatted(key, year);
  }
}
