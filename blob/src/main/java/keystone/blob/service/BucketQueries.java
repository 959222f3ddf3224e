package keystone.blob.service;

import java.util.Optional;

/** Tells, as S3 does, that a bucket keeps nothing but its objects and its unfinished uploads. */
record BucketQueries(MultipartUploads uploads) {
  /** The answer to a GET of a bucket, unless it asks for none of these. */
  Optional<Reply> answer(S3Request request) {
    if (request.has("object-lock")) {
      throw new S3Error(404, "ObjectLockConfigurationNotFoundError", "There is no object lock");
    }
    if (request.has("replication")) {
      throw new S3Error(404, "ReplicationConfigurationNotFoundError", "There is no replication");
    }
    if (request.has("versioning")) {
      return Optional.of(Reply.xml(200, new Xml("VersioningConfiguration")));
    }
    return request.has("uploads")
        ? Optional.of(
            Reply.xml(200, uploads.list(request.bucket(), request.parameter("prefix", ""))))
        : Optional.empty();
  }
}
