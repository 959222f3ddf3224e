# A request's signature did not cover its body

**Found by** the audit of the journal and docs (a model). The manual had said so, and the sentence was cut without a fix.

**How it showed.** In a test, a relay between the client and a service with credentials changed a body, and the service stored it. A PUT's
CRC-32 was signed, but five chosen bytes leave a CRC as it is. The list of an upload's parts had no checksum at all, so losing one digit of it
stored an object without its last part, and the upload succeeded.

**Cause.** Keystone's own client signed `UNSIGNED-PAYLOAD`. The AWS SDK, which sends the parts and their list, did sign a digest, but the
service never compared it with the body.

**Fix.** The client signs each body's SHA-256. The service refuses a body that does not match the digest, as S3 does, and the client sends it
again. The digest is taken once, on the thread that asks, so it does not hold up a node's loop.

**What cannot be fixed so.** S3 signs no answer. Damage on the way back is caught by the checksums of pages, markers and an import's
messages, but only TLS stops a forged answer, and `docs/bucket.md` says so again. The service does not check the signatures inside an
`aws-chunked` body, which only other S3 clients send.

**Cost.** A SHA-256 of every upload, at each end. Not measured.

**Tests.** `ChangedBodyTest`.
