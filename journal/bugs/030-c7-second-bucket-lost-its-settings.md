# Backups to a bucket were stored without the encryption that was asked for

**Found by** the tester of object stores (a model), on MinIO.

**How it showed.** With `--blob-encryption aws:kms`, `backup --to-bucket` exited with 0, and a card number could be found with grep on the store's disk.
On stores that need `--blob-checksum md5` or `--blob-addressing host`, backups and restores failed. No flag could name another region (E3).

**Cause.** The settings for a second bucket were built by a constructor that filled in the usual dialect.

**Fix.** That constructor is gone. `S3Settings.elsewhere` is the one way to derive settings, and changes only what it is given. `--to-region`,
`--source-region` and `--to-kms-key` say what differs, since a key belongs to a region.

**Test.** `OtherBucketTest`.
