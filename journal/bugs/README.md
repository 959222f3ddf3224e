# Bugs

One entry for each bug of releases 0.2.0 to 0.4.0, or of a fix to them: who found it, how it showed, its cause, the fix, what that cost, and its tests.
All finders were models. What is still open is in the [known issues](../../docs/known-issues.md), and [the final check](030-final-check.md) has the last runs.

## Lost, misplaced or repeated writes

- A1: [A write went to another cluster's node](a1-write-names-its-receiver.md)
- A2: [A folder's identity vouched for any log in it](a2-log-lists-its-files.md)
- A3: [Flushes went to an empty or old bucket, and the logs were cut](a3-flush-proves-its-bucket.md)
- A4: [JDBC's auto-commit statements ran as explicit transactions](a4-jdbc-auto-commit.md)
- A5: [A vertex stayed writable after its staged delete had committed](a5-staged-delete-closes-its-vertex.md)
- A6: [Plans took the catalog for a fact](a6-plans-follow-the-catalog.md)
- A7: [One proxy's clock made decisions that cannot be undone](a7-one-proxys-clock.md)
- A8: [Work that was reported as unknown landed later](a8-unknown-work-lands-later.md)
- A9: [Administrative calls counted as reads](a9-administrative-calls.md)
- A10: [Strings that UTF-8 cannot hold were accepted](a10-half-surrogates.md)
- A11: [Backups and caches judged an object by its name and size](a11-objects-judged-by-name-and-size.md)
- A12: [`--dir` reached whoever held the saved port](a12-dir-reaches-only-its-own-cluster.md)
- A13: [Two copies were believed, though both lacked acknowledged writes](a13-old-folders-are-known.md)
- A14: [The members' clocks, and a restore's, were believed without a witness](a14-clocks-without-a-witness.md)

## Wrong answers and false reports

- B1: [An early read assumed that V is at most R](b1-early-read-tears-snapshot.md)
- B2: [ON ERROR skipped good batches](b2-on-error-skips-only-bad-rows.md)
- B3: [A writing clause saw its own work, or lost track of a reused key](b3-writes-and-reused-keys.md)
- B4: [MERGE planned a matched vertex under the label that it would have created](b4-merge-matches-any-label.md)
- B5: [Steps reordered rows whose order mattered](b5-rows-keep-their-order.md)
- B6: [A subquery's outer variables were resolved anew in each scope](b6-outer-variables-of-subqueries.md)
- B7: [A proxy counted the directory's quorum by its own list of addresses](b7-quorum-counted-by-addresses.md)
- B8: [A failure after the change said that nothing was applied](b8-failure-after-the-change.md)
- B9: [Import guessed types and headers from too little](b9-import-guesses-from-too-little.md)
- B10: [The shell succeeded after losing input or output](b10-shell-loses-input-or-output.md)
- B11: [Erasure missed several places](b11-erasure-missed-places.md)
- B12: [Separate mistakes in Cypher](b12-separate-mistakes-in-cypher.md)
- B13: [Id() was an invertible hash](b13-ids-are-keyed.md)
- B14: [`status` said "Serving" without a bucket or a proxy](b14-status-without-bucket-or-proxy.md)

## Security

- C1: [An ignored `LOGOFF` kept the previous user](c1-ignored-logoff.md)
- C2: [Rights were inferred from physical reads](c2-rights-from-physical-reads.md)
- C3: [Changed rights did not reach open transactions](c3-changed-rights.md)
- C4: [A second label locked another user out](c4-second-label-locks-out.md)
- C5: [`--insecure` let a stranger become the administrator](c5-insecure-lets-a-stranger-in.md)
- C6: [Local data was open to web pages and to other accounts](c6-local-data-open-to-pages-and-accounts.md)
- C7: [Without TLS, the inner ports trusted every account on the machine](c7-inner-ports-trust-every-account.md)

## Crashes and hangs

- D1: [A long index name killed the directory for good](d1-long-index-name.md)
- D2: [Where a size decides the work, and which work runs in the background](d2-inventory.md)
- D2: [Limits were checked after the work, or in the wrong unit](d2-limits-checked-after-the-work.md)
- D3: [A stranger's refusal stopped every storage node](d3-strangers-refusal.md)
- D4: [A node that could not do a primary's work kept the role](d4-unfit-primary.md)
- D5: [The directory's leader lacked five signals](d5-leader-lacks-a-signal.md)
- D6: [A join was judged by silence, and could not give way](d6-stuck-joins.md)
- D7: [Background work had a fixed size, and repeated what could not succeed](d7-background-batches.md)
- D8: [Writers starved behind holds, turns and fences](d8-starved-writers.md)
- D9: [Clients held resources for as long as they liked](d9-clients-hold-resources.md)
- D10: [Only some readers replaced a corrupt copy](d10-corrupt-copies-stay.md)
- D11: [One cold read overloaded itself](d11-one-cold-read-overloads-itself.md)
- D12: [A paused first router stalls whole drivers (fixed where the kernel allows a socket filter)](d12-paused-first-router.md)
- D13: [Erasure waited on conditions that never cleared](d13-erasure-waits-for-ever.md)
- D14: [A proxy that was cut off from only the leader served nothing](d14-proxy-cut-from-leader.md)
- D15: [Some path searches listed every path](d15-path-searches-end.md)

## Other broken promises

- E1: [A retention never expired a time that was a whole float](e1-whole-floats-never-expire.md)
- E2: [A rolling restart of proxies failed clients](e2-rolling-restart-of-proxies.md)
- E3: [Missing copies were not counted or made again](e3-missing-copies.md)
- E4: [The concurrency limit stayed down](e4-concurrency-limit-stays-down.md)
- E5: [On busy cores, healthy nodes were benched in turn without end](e5-benching-in-turn.md)
- E6: [Valid work was refused, and bad flags exited with 1](e6-small-refusals-and-exit-codes.md)

## Tests and promises that had been loosened

- [`verify` excused conflicts, imports and slow scans](f-available-excused-too-much.md)
- [The timed trial left out the lossy node](f-lossy-trial.md)
- ["Nothing refused" after a failover had become "slow or refused"](f-nothing-refused-after-failover.md)
- [Broken rules that only an arranged test caught](f-rules-judged-by-tests.md)
- [A request's signature did not cover its body](f-signature-leaves-out-the-body.md)
- [Warnings that were cut from the manual without a fix](f-warnings-cut-without-fixes.md)

## Found by testing the release and the fixes above

- [Every batch had the first one's time](found-batches-share-one-clock.md)
- [A blind write of many keys starved beside short updates](found-blind-batch-starves.md)
- [A selector with large bounds times out on a cycle of three edges](found-bounded-selector-spins-on-a-cycle.md)
- [A byte array did not equal a list of its bytes](found-byte-array-is-a-list.md)
- [A copy's proxy sent its drivers to the original cluster](found-copy-routes-drivers-to-the-original.md)
- [A copy that took the bucket's place just after a flush left neither whole](found-copy-swapped-in-just-after-a-flush.md)
- [An export that was cut short or damaged imported as if whole](found-cut-export-imports-as-whole.md)
- [`expireBefore` dropped a datetime's fraction of a second](found-cutoff-drops-its-fraction.md)
- [A date silently moved its day](found-date-moves-its-day.md)
- [Dates and times were built and truncated unlike Neo4j's](found-dates-built-from-fields.md)
- [Reading what an earlier batch had deleted failed](found-deleted-in-an-earlier-batch.md)
- [Deleted vertices that had one key were equal after batches](found-deleted-vertices-equal-after-batches.md)
- [Columns of SHOW, the type of EXPLAIN, statuses and escapes](found-details-that-drivers-show.md)
- [A directory member could not run behind address translation](found-directory-cannot-advertise.md)
- [An outage of the directory let nodes flush into a copy that they had refused](found-directory-outage-flushes-into-a-copy.md)
- [A PROFILE whose rows were discarded gave no profile](found-discarded-profile.md)
- [An export of release 0.1.0's long names could not be imported](found-export-of-long-names.md)
- [An index build that kept failing held up its partition's merges](found-failing-index-build-holds-up-merges.md)
- [A whole float that is written as a key comes back as an integer](found-float-key-becomes-integer.md)
- [Half-done batches failed with a retryable code](found-half-done-batches-are-retryable.md)
- [A healed cluster refused requests, or answered late, on busy cores](found-healed-cluster-refuses.md)
- [An import committed segments that had gone to another bucket](found-import-commits-stray-uploads.md)
- [Import loaded part of a damaged `.csv.gz`, and succeeded](found-import-drops-rest-of-damaged-gzip.md)
- [An import or a restore gave up on a seal that was only slow](found-import-gives-up-on-a-slow-seal.md)
- [Four more ways in which import changed values](found-import-silently-changes-values.md)
- [An import could not read the bucket's marker while another filled the link](found-import-times-out-on-the-marker.md)
- [JDBC's exceptions did not say what was wrong](found-jdbc-message-is-vague.md)
- [`--keep` removed the backups of a sibling copy](found-keep-removes-backups-of-a-sibling-copy.md)
- [A constraint was refused beside its label's first use](found-key-beside-first-use.md)
- [A key that one row set was invisible to the next](found-key-set-in-subquery.md)
- [SHOW INDEXES left keys out](found-keys-are-not-listed-as-indexes.md)
- [A reservation that lapsed while its proxy changed sessions stayed for ever](found-lapsed-reservation-stays.md)
- [A large command flooded a slow link to the directory](found-large-command-floods-slow-link.md)
- [The last flush before a power cut was forgotten](found-last-flush-is-forgotten.md)
- [A limited writer could test for a forbidden vertex's unique value](found-limited-writer-learns-unique-values.md)
- [One lost partition stopped the writes of all](found-lost-partition-stops-all-flushes.md)
- [A constraint declared IS UNIQUE was shown as a NODE_KEY](found-migrations-catalog-fails.md)
- [Two kinds of header loaded another graph than was meant](found-misleading-headers.md)
- [A new cluster called its own bucket an old copy, and never flushed](found-new-cluster-disowns-its-bucket.md)
- [`backup` and `export` refused the root of a new file system](found-new-file-system-is-not-empty.md)
- [A node with an old folder called the real bucket an old copy](found-old-folder-accuses-the-bucket.md)
- [An optional selector invented a path](found-optional-selector-invents-a-path.md)
- [Regressions from answering as Neo4j does around deletes](found-overwritten-value-splits-a-set.md)
- [An empty row group among others failed a Parquet import](found-parquet-empty-row-group.md)
- [A Parquet time with a zone was stored as a local time](found-parquet-utc-time-loses-its-zone.md)
- [PROFILE left out the batches after a change of the catalog](found-profile-missed-replanned-batches.md)
- [Under TLS, Python's driver fails on the healthy proxy when another one stops](found-python-fails-under-tls.md)
- [Python's driver keeps dead connections after a proxy's crash](found-python-keeps-dead-connections-after-a-crash.md)
- [Python's driver never heard that a write had failed](found-python-never-hears-failed-write.md)
- [A lifted quota went on holding a team back](found-quota-changes-lag.md)
- [The winner of racing MERGEs sometimes failed after all](found-racing-merges-fail.md)
- [A random SKIP in a subquery was drawn once](found-random-skip-is-drawn-once.md)
- [A bucket that would not delete went unreported](found-refused-deletes-go-unreported.md)
- [A lock that was taken again in each statement failed its rivals](found-renewed-lock-outlasts-its-rivals.md)
- [A repeated pattern comprehension was taken for the grouping key](found-repeated-comprehension-taken-for-key.md)
- [A commit that was sent again could hide its outliers from a filter](found-resent-commit-hides-outlier.md)
- [Nodes that restarted beside a recent copy of the bucket adopted it](found-restarted-nodes-adopt-a-recent-bucket-copy.md)
- [`restore --from FOLDER` took the backup of a copy of the cluster](found-restore-picks-a-copys-backup.md)
- [A restore put a user's text where erasure does not reach](found-restored-common-value-survives-erasure.md)
- [A steward's retried write of the marker undid `take-bucket`](found-retried-marker-undoes-take-bucket.md)
- [A rolling restart of proxies stranded quiet drivers](found-rolling-restart-strands-quiet-drivers.md)
- [A scan lost the order of the rows before it](found-scan-loses-row-order.md)
- [A second slow node held writes up, because the bench was full](found-second-slow-node-is-not-benched.md)
- [A selector between two named ends read a whole tree](found-selector-read-a-whole-tree.md)
- [A selector reads a whole tree whose edges point down](found-selector-reads-top-down-tree.md)
- [A SET of several items ran row by row](found-set-ran-row-by-row.md)
- [The shell kept only what came before a comma in a parameter](found-shell-parameter-cut-at-comma.md)
- [The shell said "cancelled" for a write that committed](found-shell-says-cancelled-for-a-commit.md)
- [The shell skipped the rest of a script whose lines end in CR](found-shell-skips-script-after-a-comment.md)
- [Joins to a node that answered nothing kept other repairs waiting](found-silent-joiner-takes-the-budget.md)
- [A slow bucket made `backup` accuse another copy of the cluster](found-slow-bucket-accuses-a-copy.md)
- [Import and restore never finished over a slow link](found-slow-link-fails-large-uploads.md)
- [A slow update keeps others on its proxy waiting until they fail](found-slow-update-keeps-its-turn.md)
- [A slow write never committed while its node was short of memory](found-slow-write-beside-flushes.md)
- [Small differences from Neo4j around deletes and counters](found-small-differences-from-neo4j.md)
- [Small nodes refused a list that was within the limit](found-small-nodes-refuse-a-list.md)
- [The proxies' background work failed, or stood still, unreported](found-stalled-jobs-go-unreported.md)
- [On busy cores, a node that kept stalling was let back](found-stalling-node-is-let-back.md)
- [`take-bucket` chose a tenure that was taken](found-take-bucket-ignores-deeds.md)
- [Two equal changes of a team lost one update](found-team-change-loses-update.md)
- [A term failed for a row that Neo4j drops first](found-term-fails-on-a-dropped-row.md)
- [A bucket that throttled some requests failed many jobs](found-throttled-bucket-fails-jobs.md)
- [A schema command with an unknown outcome got no audit line](found-unaudited-schema-command.md)
- [An escape in a quoted name stayed six characters](found-unicode-escape-in-quoted-name.md)
- [A new node that its peers could not reach blocked repairs and drains](found-unreachable-new-node-blocks-repair.md)
- [An item that nothing read could not undo a write](found-unread-guard-is-skipped.md)
- [An unread item undid a write that Neo4j runs](found-unread-item-undid-a-good-write.md)
- [`up` silently skipped a copied cluster's hand-over](found-up-skips-a-copys-hand-over.md)
- [An update of a busy vertex starved if it also deleted something](found-update-with-a-delete-starves.md)
- [A fix for Python's driver made earlier releases' snapshots unreadable](found-upgrade-cannot-read-snapshot.md)
- [Writes stayed refused for minutes after a long hang of the bucket](found-upload-waits-on-after-a-hang.md)
- [Calls of users and teams did not work beside batches](found-user-calls-beside-batches.md)
- [A transaction drew the same UUID before and after a schema command](found-uuid-repeats-after-schema-command.md)
- [Two regressions from planning batches in stages](found-variable-changes-across-batches.md)
- [`keystone verify` ended with a `NoSuchElementException` after SIGTERM](found-verify-misreads-an-interrupted-status.md)
- [`verify` fails where a local cluster makes its own certificates](found-verify-needs-plain-http.md)
- [A wide update starved, and kept its rivals waiting in vain](found-wide-update-starves-and-stalls.md)
- [A node whose clock was 15 minutes off exited at every start](found-wrong-clock-stops-node.md)

## Found in release 0.2.1

- [What would have broken in a container](containers-broke-quietly.md)
- [An empty property name was stored](empty-property-name.md)
- [`erase` said that nothing was left in a store that keeps deleted objects](erase-claimed-too-much.md)
- [Escapes outside quotes, variables before SHOW, query types and EXPLAIN](escapes-show-and-explain.md)
- [An export dropped the schema without a word, and failed whole on an odd name](export-drops-the-schema.md)
- [The first expiry rewrote every segment, and index builds waited behind it](first-expiry-rewrote-everything.md)
- [A GQL status gave only its class](gql-status-gave-only-its-class.md)
- [Twenty idle transactions took the nodes' caches](idle-transactions-took-the-caches.md)
- [Import took the first line for a header, and the first columns for keys and ends](import-takes-columns-on-trust.md)
- [Import turned columns of numbers into text](import-turns-numbers-into-text.md)
- [An edge written before the cutoff was acknowledged, and vanished](late-edges-vanished.md)
- [Three kinds of long pattern listed every path](long-patterns-listed-every-path.md)
- [A MATCH dropped a vertex that the statement had deleted](match-drops-a-deleted-vertex.md)
- [A duration of nulls was zero, and other nulls were let through](null-taken-for-zero.md)
- [Pages taken by SKIP and LIMIT missed rows](pages-missed-rows.md)
- [Parquet dates changed on import](parquet-dates-change.md)
- [A retention that could never expire anything was accepted](retention-that-never-expires.md)
- [A rollback kept changes of the schema and of expiry](rollback-kept-schema-and-expiry.md)
- [Four faults were left by the fixes of transactions, retentions and import](second-look-at-the-fixes.md)
- [A throttled bucket made the nodes ask faster](throttled-bucket-stayed-throttled.md)
- [The upgrade served a cluster that had lost its newest log files](upgrade-misses-lost-log-files.md)
- [A merge went on without one of its inputs](merge-lost-a-claimed-input.md), which was never released
- [A write gave up just as the lock that it had waited for was released](found-write-gives-up-as-its-wait-ends.md)
- [The JDK's compiler lost an object, so a seed replayed differently](found-seed-replays-differently.md)
- [A moved installation did not start](moved-installation-does-not-start.md)
- [`PROFILE` counted matches of hidden values](profile-counted-hidden-matches.md), which was never released
- [A resumed build of a constraint skipped partitions](resumed-constraint-build-skipped-partitions.md), which was never released

## Found in release 0.3.0

- [A write passed a fence that concerned it](030-a1-a-write-passed-a-fence.md)
- [Mending what had passed a fence](030-a1-mending-what-passed-a-fence.md)
- [A backup to a bucket deleted itself, other backups, or a live graph](030-a2-backups-that-deleted-too-much.md)
- [`mergeNodes` wiped other vertices, and lost edges and writes](030-a3-merge-nodes-lost-data.md)
- [A commit did not own its prepare](030-a4-commit-owns-its-prepare.md)
- [A statement in batches went on after its user lost a right](030-a5-batches-outlived-a-lost-right.md)
- [The archive stopped while writes went on](030-a6-archive-stopped-while-writes-went-on.md)
- [A rebuild lost more than the archive's tail](030-a7-a-rebuild-lost-more-than-the-tail.md)
- [A restore failed, ran out of memory, took another graph, or dropped roles](030-a8-restores-that-failed-or-chose-wrongly.md)
- [Expiry dropped a fresh, confirmed edge](030-a9-expiry-dropped-a-fresh-edge.md)
- [A Parquet import ignored what the footer and the folders said](030-a10-parquet-footers-were-ignored.md)
- [JSON let in half of a surrogate pair, which was stored as `?`](030-a11-json-with-half-a-character.md)
- [A text index on a label's key went online empty](030-b1-text-index-on-a-key-was-empty.md)
- [One transaction read two versions](030-b2-one-statement-read-two-versions.md)
- [An unrelated schema command reordered pages](030-b3-schema-commands-reordered-pages.md)
- [A copy that was built from the change feed differed from the graph](030-b4-copy-from-the-feed-differed.md)
- [Transactions over HTTP had laxer rules than over Bolt](030-b5-http-transactions-had-laxer-rules.md)
- [Graph algorithms differed from GDS, and wrote to the wrong vertex](030-b6-algorithms-differed-from-gds.md)
- [An expiry is no delete, and conflicted with nothing](030-b7-expiry-is-no-delete.md)
- [A change of the schema applied to what it had not checked](030-b8-a-commit-undid-a-rivals-schema.md)
- [`SET`, fuzzy scores and APOC gave other results than Neo4j](030-b9-other-results-than-neo4j.md)
- [Administrators were known by a role's name, and could lock themselves out](030-c1-administrators-went-by-a-roles-name.md)
- [Rights went by a user's name, and by an old catalog](030-c2-rights-went-by-old-names-and-catalogs.md)
- [`admin erase` said that nothing was left, while deleted data was in the bucket](030-c3-erasure-left-objects-behind.md)
- [The audit log missed accesses, and held stored values](030-c4-audit-missed-what-rights-saw.md)
- [A constraint told of a hidden property, and `SHOW USER` of every team](030-c5-constraints-and-teams-told-too-much.md)
- [The change feed told of hidden data](030-c5-feed-told-of-hidden-data.md)
- [Sorting gave away hidden keys, and checkpoints hidden vertices](030-c6-hidden-keys-order-and-checkpoints.md)
- [Backups to a bucket were stored without the encryption that was asked for](030-c7-second-bucket-lost-its-settings.md)
- [A token with a hugely negative expiry was accepted](030-c8-token-expiry-overflowed.md)
- [Which fixes others have tried to break](030-checks-of-the-fixes.md)
- [A reader could freeze a proxy with `setPrivileges`](030-d1-administrative-commands-without-bounds.md)
- [One statement froze or ended a proxy](030-d1-one-statement-froze-a-proxy.md)
- [A node halted when a copy moved while the feed was reading it](030-d2-dropped-copy-still-answered.md)
- [Ordinary reads of cold data never answered](030-d3-cold-reads-never-answered.md)
- [With many partitions, nodes stood still and leaders fell](030-d4-stalls-and-elections-with-many-partitions.md)
- [Nodes that returned at each other's addresses stayed unreachable](030-d5-nodes-at-each-others-addresses.md)
- [A consumer of the feed stuck at a large write, or read the archive many times](030-d6-feed-stuck-or-reread-the-archive.md)
- [Writes were refused for room after a restart, and beside a text index](030-d7-writes-refused-for-room.md)
- [`admin erase` never ended on a store that answers a repeated delete with 404](030-d9-deleting-a-missing-object.md)
- [Valid statements were refused](030-e1-valid-statements-were-refused.md)
- [Three needless failures of commits](030-e2-needless-failures-of-commits.md)
- [An import judged rows by the type that it had first guessed](030-e3-import-judged-rows-by-a-guess.md)
- [Fault tests had been loosened](030-e4-loosened-fault-tests.md)
- [The fault tests hardly changed the catalog beside writes](030-fault-tests-of-the-catalog.md)
- [The parts of an import disagreed without noticing](030-found-parts-of-an-import-disagreed.md)
- [A slow `take-bucket` succeeded, and left flushes suspended](030-found-slow-take-bucket-outdates-its-marker.md)
- [The interactive shell changed text](030-found-the-shell-changed-text.md)
- [Quotas starved their team, stalled others, and missed some work](030-quotas-starved-stalled-and-missed-work.md)
- [The import read some files in one of two ways without asking](030-a12-import-decided-on-too-little.md)
- [An upgrade from 0.2.0 missed lost logs that had left a trace](030-a12-lost-logs-that-left-a-trace.md)
- [A killed restore could not always be finished](030-a8-a-killed-restore-could-not-be-finished.md)
- [The feed had no events for edges that came into sight](030-b4-edges-that-come-into-sight.md)
- [HTTP still told of a rollback that did not happen, and guessed encodings](030-b5-gaps-in-http.md)
- [Projections still confused a vertex with a deleted one's successor](030-b6-gaps-in-stamps.md)
- [A new name brought later cutoffs, and renewals held too little or too much](030-b7-gaps-in-cutoffs-and-renewals.md)
- [A failed import took back a schema that a client relied on](030-b8-an-import-took-back-its-schema.md)
- [A storage node analysed a long text without a pause](030-d1-a-long-text-held-a-node.md)
- [A large command never arrived, `finalize` trusted a silent member, and `take-bucket` gave up](030-d10-commands-that-gave-up-or-guessed.md)
- [neo4j-migrations dropped the keys of empty labels, and then failed](030-d10-migrations-dropped-keys-and-failed.md)
- [Path searches that timed out or ran out of memory](030-d10-path-searches-that-stalled.md)
- [A slow update starved, or made its rivals fail](030-d10-slow-updates.md)
- [After everything restarted, service came late](030-d8-slow-after-a-restart.md)
- [An import of valid files failed because the schema was changing](030-e3-imports-failed-on-a-changing-schema.md)
- [Three faults of the directory's upkeep, and two designs](030-e3-repairs-counts-and-an-array.md)
- [A second import behind a slow bucket failed on a read](030-e3-second-import-behind-a-slow-bucket.md)
- [A new leader benched healthy nodes on noisy hosts](030-e4-starved-nodes-were-benched.md)
- [Four reproductions of old bugs could no longer finish](030-e5-outdated-reproductions.md)
- [Flushes and exports kept the weaker of two statements](030-e6-flushes-and-exports-kept-the-weaker-promise.md)
- [A cutoff of 1987 in milliseconds expired an edge of 1999 in seconds](030-found-a-cutoff-before-2001-expired-seconds.md)
- [A transaction failed as `Outdated` with no rival](030-found-a-flush-failed-a-replay.md)
- [A column that a join repeats became both ends of every edge](030-found-a-joins-column-became-both-ends.md)
- [An import failed at its last step because a client had taken a name](030-found-a-name-was-taken-during-an-import.md)
- [One vertex's second label changed the ids in a user's feed](030-found-a-second-label-changed-ids.md)
- [A test of `r[0..]` was made on the path's vertices](030-found-a-whole-slice-of-edges-tested-vertices.md)
- [Blob endpoints that returned at each other's addresses stopped all flushes](030-found-endpoints-at-each-others-addresses.md)
- [Events moved when they were read through the next release](030-found-feed-moved-in-an-upgrade.md)
- [A stopped process did not end on a busy machine](030-found-process-would-not-end.md)
- [A discarded restore kept erased data, and two restores could share a graph](030-found-restores-that-never-ended.md)
- [Backups and restores trusted a listing that was already old](030-found-stale-listings-of-backups.md)
- [Five faults that the journal had accepted as design](030-found-what-the-record-had-accepted.md)
- [An outage's flushes all began at once on nodes with ample memory](030-h1-flushes-after-an-outage.md)
- [An operator's wait for an index had another team refused](030-h6-wait-for-an-index-limited-other-teams.md)
- [Empty lists, deleted vertices and bad dates ended otherwise than in Neo4j](030-w6-empty-lists-deleted-vertices-and-dates.md)
- [A unique constraint chose another shortest path](030-w7-a-constraint-chose-another-path.md)
- [Two exceptions to erasure's deadline](030-c3-exceptions-to-the-deadline.md)
- [What a limited user can still learn](030-c5-what-limited-users-still-learn.md)
- [A hidden vertex showed at checkpoints once it was deleted](030-c6-last-labels.md)
- [A dropped checkpoint stayed with its twin](030-found-a-dropped-checkpoint-stayed-with-its-twin.md)
- [After a restart, a setting was refused for a rival that did not exist](030-found-a-new-proxy-outdated-a-setting.md)
- [A pause dated history early](030-found-a-pause-dated-history-early.md)
- [A paused proxy's transactions were not shown, and then committed](030-found-a-paused-proxys-transactions-vanished.md)
- [After a rebuild, a repeat under an idempotency key applied again](030-found-a-rebuild-forgot-idempotency-keys.md)
- [A shorter retention expired edges that came while its command was on its way](030-found-a-shorter-retention-raced-old-edges.md)
- [A command timed out while its catalog was arriving](030-found-a-slow-catalog-timed-commands-out.md)
- [An early prepare used up an idempotency key](030-found-an-early-prepare-used-up-a-key.md)
- [An index build takes an earlier release's segment in one job](030-found-an-index-build-takes-a-large-segment-whole.md)
- [Batches that only read were refused as writes](030-found-batches-that-only-read-were-refused.md)
- [Changes of the catalog left their idempotency key free](030-found-changes-of-the-catalog-left-their-key-free.md)
- [Commands waited for a silent store, and gave up on a slow one](030-found-commands-confused-slow-and-silent.md)
- [Some connections to a store went unchecked](030-found-connections-that-went-unchecked.md)
- [Imports and the feed forgot a constraint that was being built again](030-found-constraints-lapsed-after-a-rebuild.md)
- [Gaps between edge ids cost a cold read a reply for each doubling](030-found-gaps-in-edge-ids-slowed-cold-reads.md)
- [HTTP cut a reply that was being read](030-found-http-cut-a-reply-that-was-being-read.md)
- [Long updates moved past changes, or starved](030-found-long-updates-moved-wrongly-or-starved.md)
- [Two quotes in a file with tabs swallowed the rows between them](030-found-quotes-swallowed-rows.md)
- [A rebuild spoilt a checkpoint, and was refused after a takeover](030-found-rebuilds-beside-checkpoints-and-takeovers.md)
- [The feed's current cursor went back within a transaction](030-found-the-current-cursor-went-back.md)
- [Scans together delay short statements past their bound (open)](030-h7-scans-delay-short-statements.md)
- [Leads of the testers of 0.3.0 that have no entry of their own](030-leads.md)
- [A lossy node's complaints made the leader slow to bench it again](030-found-a-lossy-node-taught-the-leader-patience.md)
- [A limited user's blind write passed a label that forbade it](030-found-a-blind-write-passed-a-label.md)
- [A key that was deleted and created again was missing from a limited user's copy](030-found-a-recreated-key-was-missing-from-a-copy.md)
- [A machine's sleep dated history early](030-found-a-sleep-dated-history-early.md)
- [The degree of an expiring type can read a supernode's whole list](030-found-an-expiring-degree-reads-the-list.md)
- [A primary that was benched in an outage of the bucket did not get its partitions back](030-found-benched-primary-stayed-out-in-an-outage.md)
- [Commands left their idempotency key free](030-found-commands-left-their-key-free.md)
- [Endpoints with neither a marker nor a place went unchecked](030-found-endpoints-without-a-marker.md)
- [HTTP took slow clients for idle ones](030-found-http-took-slow-clients-for-idle.md)
- [A transaction could delete fewer vertices than in 0.3.0](030-found-last-labels-shrank-a-delete.md)
- [Managers needed a right to write](030-found-managers-needed-a-right-to-write.md)
- [Marked and joined files, and wrapped headings, loaded wrongly](030-found-marked-and-joined-files.md)
- [A statement's own labels hid data only if it was large](030-found-own-labels-acted-by-size.md)
- [A restore spared an earlier release's constraints their check](030-found-restored-constraints-went-unchecked.md)
- [Checkpoints that a rebuild had spoilt went on missing vertices](030-found-spoilt-checkpoints-missed-vertices.md)
- [The feed's recipe still went back at a checkpoint](030-found-the-cursor-went-back-at-a-checkpoint.md)
- [Three functions of APOC differed from it in corners](030-found-three-corners-of-apoc.md)
- [A command's uploads failed too soon, or too late](030-found-uploads-had-their-own-patience.md)
- [A repeated `CREATE CONSTRAINT` named no duplicates](030-found-a-repeat-named-no-duplicates.md)
- [Two reproductions failed once, on a machine that was also running the test suite](030-found-two-reproductions-failed-once.md)
- [The final check of release 0.3.1](030-final-check.md)

## Found in release 0.3.1

- [A null for an unused name left a write blind](031-a1-unused-name-left-a-write-blind.md)
- [The planner took two variables with one name for the same](031-a2-planner-went-by-names.md)
- [A repeated delete of a supernode was "already applied" while its edges showed](031-a3-a-repeat-answered-too-early.md)
- [A retired cluster could take its bucket back](031-a4-retired-cluster-took-its-bucket-back.md)
- [One node's flag deleted the cluster's history](031-a5-one-nodes-flag-deletes-history.md)
- [A second backup under one name copied nothing](031-a6-second-backup-copied-nothing.md)
- [Fast clocks expired edges early](031-a7-fast-clocks-expired-edges-early.md)
- [A cutoff took edges and dropped them](031-a7-late-edges-under-a-cutoff.md)
- [`import` dropped a first column that had no heading](031-a8-unnamed-first-column.md)
- [`admin erase` overlooked an old cache](031-a9-old-cache-folder.md)
- [An unfinished restore served a schema with no graph](031-a9-unfinished-restore-served.md)
- [Compact object headers let the compiler zero the start of a copied array](031-a10-compact-headers.md)
- [Uploads passed for done with objects missing](031-a11-uploads-reported-missing.md)
- [A rebuild expired the edges that it brought back](031-a12-a-rebuild-expired-revived-edges.md)
- [The differences from Neo4j that nobody had read](031-a12-differences-from-apoc.md)
- [A first row that reads as a header, and stray quotes](031-02-header-and-quotes.md)
- [A cutoff from before 1972 expired every edge](031-4-a-cutoff-from-before-1972.md)
- [Empty endpoints that swapped addresses spoiled a bucket](031-6-empty-endpoints-swapped.md)
- [`import` dropped a row that spelt Excel's `sep=` line](031-07-delimiter-line.md)
- [A retention that was set under slow clocks is no bug](031-8-a-retention-under-slow-clocks.md)
- [Old events showed metadata by name, and lacked edges](031-9-old-events-showed-metadata-by-name.md)
- [Invalid literals failed late, or gave null](031-10-invalid-literals.md)
- [A checkpoint's drop stayed while its idempotency key was free](031-12-a-checkpoints-drop-left-its-key-free.md)
- [After a rebuild, a key outlived all of its transaction's writes](031-13-a-key-outlived-its-writes.md)
- [Lookups went by entries that nobody had checked](031-15-lookups-by-unchecked-entries.md)
- [History was dated early, and a restore held later writes](031-16-history-was-dated-early.md)
- [A statement's new label hid a key from it at once](031-17-a-new-label-hid-a-key-at-once.md)
- [A failed `CREATE CONSTRAINT` named no duplicates](031-18-a-failed-build-named-no-duplicates.md)
- [Proxies that shared an address hid each other's transactions](031-19-proxies-at-one-address.md)
- [A statement read two values for a hidden property that it had set](031-20-own-hidden-values.md)
- [`admin erase` succeeded without knowing](031-21-erasure-that-cannot-know.md)
- [The feed told a hidden key's partition](031-23-the-feed-told-a-hidden-keys-partition.md)
- [Old checkpoints showed hidden vertices that had been deleted](031-24-old-checkpoints-showed-deleted-vertices.md)
- [Repeated restores in place put erasure off](031-25-repeated-restores.md)
- [An index build took an earlier release's segment in one job](031-stall-19-an-index-build-took-a-large-segment-whole.md)
- [Under an idempotency key, a constraint's build ended with its transaction](031-stall-21-a-keyed-build-ended-with-its-transaction.md)
- [The degree of an expiring type read the whole list](031-stall-22-an-expiring-degree.md)
- [A command's request had no deadline](031-stall-24-commands-had-no-deadline.md)
- [Four faults of the Helm chart](031-d-chart.md)
- [The image's start-up cache crashed on another kind of CPU](031-d-start-up-cache.md)
- [A change of team freed a user's idempotency keys](031-found-a-change-of-team-freed-a-key.md)
- [A constraint was declared with rights that its user had lost](031-found-a-constraint-declared-with-lost-rights.md)
- [A directory member ran out of heap](031-found-a-member-ran-out-of-heap.md)
- [A stopped retention showed a rule that was not in force](031-found-a-stopped-retention-showed-its-own-rule.md)
- [A rebuild forgot the idempotency key of a command](031-found-a-rebuild-forgot-a-commands-key.md)
- [The start-up cache did not fit in a small container's heap](031-found-the-start-up-cache-did-not-fit.md)
- [Are the new broken variants caught?](031-check-of-broken-rules.md)
- [A check of changed tests, and of the system's batches](031-check-of-changed-tests.md)
- [A check of the fixes to settings, restores, backups, expiry and import](031-check-of-operations.md)
- [A check of the changes for scale](031-check-of-scale.md)
- [A check of the remaining rows on real processes](031-check-of-the-remaining-rows.md)
- [A check of the fixes of planning, idempotency keys, own writes and unchecked constraints](031-check-of-transactions.md)
- [Changes of other labels starved a constraint's build](031-starved-constraint-builds.md)
- [Ids told the order of hidden keys](040-ids-told-the-order-of-hidden-keys.md)
- [A repeat found its own checkpoint](040-a-repeat-found-its-own-checkpoint.md)
- [A check of released keys](040-released-keys-checked.md)
- [A check of deferring backups, the commit path, hot data and the deleted relays](040-check-of-the-main-job.md)
- [Edges by their ids, checked](040-edge-ids-checked.md)
- [A check of the plan rewrites](040-plan-rewrites-checked.md)
- [Combined updates, checked](combined-updates-checked.md)
- [A key outlived writes that two rebuilds took back](a-key-outlived-two-losses.md)
- [Keys through any number of losses, and an epoch that arrived after a rebuild](keys-through-any-number-of-losses.md)
- [A serializable commit met a member of the earlier release](040-certified-tick-met-an-old-member.md)
- [A server was gone after an old cluster was finalized](040-a-server-was-gone-after-finalize.md)
- [Rushes made the simulator's closing read outgrow its limit](040-rushes-outgrew-the-closing-read.md)
- [A check of the calls that Neo4j's libraries make](040-library-calls-checked.md)
- [The follower, checked](follower-checked.md)

## Found in release 0.4.0, and in its fixes

- [A follower missed damage to earlier times, and left headers unmended](041-a-follower-missed-damage.md)
- [A rebuild let renewed edges expire, and took large keys for generated ids](041-a-rebuild-expired-renewed-edges.md)
- [A fast clock made a follower's copy pass for a mix of two histories](041-a1-a-fast-clock-passed-for-another-history.md)
- [A version number stood for a history](041-a1-a-version-stood-for-a-history.md)
- [A restore to a time gave an older graph](041-a2-restore-gave-an-older-graph.md)
- [Setting `--history` back deleted all history](041-a3-shorter-history-deleted-all.md)
- [`AlreadyApplied` was said of what was not applied](041-a4-already-applied-of-what-was-not.md)
- [`import` dropped or erased values, and exited with 0](041-a5-import-dropped-values.md)
- [A follower's copy looked safer than it was](041-a6-a-copy-looked-safer-than-it-was.md)
- [A rebuild brought vertices back without their keys, and edges back expired](041-a7-a-rebuild-lost-keys-and-edges.md)
- [The planner skipped guards, so forbidden writes committed](041-b1-guards-were-skipped.md)
- [A procedure's arguments missed the writes of earlier rows](041-b2-arguments-missed-earlier-rows.md)
- [Terms that were tested late lost their lookups, and some debits still overdrew](041-b2-late-terms-lost-their-lookups.md)
- [Projected graphs were mixed up across rows and replays](041-b2-projected-graphs-were-mixed-up.md)
- [A second label changed the type of an import's keys](041-b3-a-second-label-retyped-keys.md)
- [`--backslash-escapes` missed a file's first row, and changed unquoted text](041-b3-backslash-escapes-missed-the-first-row.md)
- [`import` joined edges to the wrong vertices, or skipped them](041-b3-import-joined-the-wrong-vertices.md)
- [`import` gave a property a second type, and so loaded duplicates](041-b3-import-retyped-values.md)
- [A dropped constraint let two serializable transactions skew](041-b4-a-dropped-constraint-let-writers-skew.md)
- [A command confirmed a constraint or an index that it did not make](041-b5-a-command-confirmed-a-rule-that-it-did-not-make.md)
- [A write committed after TERMINATE, or after its timeout](041-b6-writes-committed-after-the-end.md)
- [An algorithm stored deleted vertices' results on new ones](041-b7-ids-after-a-dropped-key.md)
- [A statement that wrote got other full-text scores](041-b8-scores-in-writes.md)
- [`apoc.path` read its filters and lists otherwise than APOC](041-b9-filters-of-walks.md)
- [`status` said "Serving." and no alert fired, while the bucket or every proxy was dead](041-b10-status-and-alerts.md)
- [A guard in a subquery missed the calls that follow it](041-b2-guards-in-subqueries-missed-later-calls.md)
- [Pages skipped and repeated rows](041-b8-pages-skipped-and-repeated-rows.md)
- [With the feed on, small updates of one large vertex ended every node](041-c1-the-feed-of-a-large-row.md)
- [Every catalog was a whole copy, so members could not start and proxies filled up](041-c2-catalogs-were-copied-whole.md)
- [Cached large rows waited out an outage of the bucket](041-c3-large-rows-waited-out-an-outage.md)
- [Many readers of large rows ended every node](041-c3-readers-of-large-rows.md)
- [Slow readers of paths, or one `iterate`, ended a proxy](041-c4-slow-readers-of-paths.md)
- [Members 400 ms apart never elected a leader, and a deposed leader waited for its disk](041-c5-slow-members-never-elected.md)
- [Full-text searches, or slow readers of the feed, ended a proxy](041-clients-search-samples-and-slow-feed-readers.md)
- [A serializable conflict told a limited user of hidden values](041-d1-conflicts-told-of-hidden-writes.md)
- [SHOW TRANSACTIONS gave a password, and others' literals](041-d2-show-transactions-gave-a-password.md)
- [The feed showed hidden keys, and named vertices otherwise than the graph](041-d3-the-feed-showed-hidden-keys.md)
- [Any writer could release a key, and no release was audited](041-d4-any-writer-released-a-key.md)
- [Some acts left no audit line, and a revoked user's call still acted](041-d5-acts-without-an-audit-line.md)
- [A spreadsheet ran cells of exports and of the shell's CSV](041-d7-spreadsheets-ran-cells.md)
- [Reads queued for one loop, and were refused beside idle cores](041-e1-reads-queued-for-one-loop.md)
- [Warm traversals were refused in bursts near a benching](041-e1-refusals-near-a-benching.md)
- [The bucket's return slowed queries for seconds](041-e2-the-buckets-return.md)
- [An overload was answered seconds late, and a stall's backlog was refused](041-e4-an-overload-was-answered-late.md)
- [Moves and builds filled the bucket, and stalled under load](041-e4-moves-and-builds-under-load.md)
- [An update that passed the row limit was confirmed in a group](041-f2-a-group-passed-the-row-limit.md)
- [The benchmark misreported wide runs](041-f2-the-benchmark-misreported.md)
- [A constraint that was still being built was said to be rolled back](041-found-a-build-was-said-to-be-rolled-back.md)
- [A replay of an algorithm failed on its own timings](041-found-a-replay-failed-on-its-timings.md)
- [A statement failed for duplicates that had been removed before it began](041-found-a-statement-failed-for-removed-duplicates.md)
- [Before `admin finalize`, two histories still passed for one](041-history-before-finalize.md)
- [`import` joined rows beside a short one, and took an earlier import's ids for keys](041-import-short-rows-and-earlier-ids.md)
