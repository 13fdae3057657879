# Bugs

One file for each: how it showed, its cause, the fix and its cost, where else the cause was looked for, and the tests. Older ones are together in
[bugs.md](../bugs.md), and the open ones are in [the known issues](../../docs/known-issues.md).
"Found by" says who or what first showed the bug (the audit is one that testers made of `ea64f08`, before these fixes); in the entries up to `c140bf4` it was added
afterwards, from the history, and says "Not recorded" where that doesn't tell.

- [A CSV file with semicolons or a blank line got an error that didn't name the cause](csv-errors-hid-their-cause.md)
- [A Debezium update could store a placeholder, or leave its old row behind](debezium-updates.md)
- [A Debezium update replaced a large value with one that its `before` had made up](debezium-made-up-before.md)
- [A Debezium update turned a large `bytea` into NULL](debezium-null-for-omitted-bytes.md)
- [A Debezium update turns a large array that it left alone into NULL](debezium-null-for-an-omitted-array.md)
- [A JSON sink that was read back turned JSON's null into NULL](json-null-read-back.md)
- [A Kafka backlog that compressed well took a worker past its memory](compressed-kafka-backlog.md)
- [A Kafka batch that failed its checksum was stored](kafka-batch-unchecked.md)
- [A Kafka key that began with a brace was rejected](kafka-key-in-braces.md)
- [A Kafka message with a byte-order mark was rejected](kafka-byte-order-mark.md)
- [A Kafka sink couldn't be created again after its schema's rename](kafka-sink-in-a-renamed-schema.md)
- [A Kafka sink didn't know its own messages in a batch that compressed well](kafka-sink-blind-in-packed-batches.md)
- [A Kafka sink never sent again what its topic had lost](kafka-sink-missed-lost-messages.md)
- [A Kafka sink of small rows stayed `down` on a topic with a small `max.message.bytes`](kafka-sink-batches-too-large.md)
- [A Kafka sink stayed `down` for its own dropped predecessor](kafka-sink-gave-way-to-its-predecessor.md)
- [A Kafka sink that was created again deleted live rows for its readers](kafka-sink-deleted-live-rows.md)
- [A Kafka sink took the topic of a live namesake in another schema](kafka-sink-took-a-namesakes-topic.md)
- [A Kafka sink whose worker was cut off sent a tombstone for a live key](cut-off-kafka-sink-sent-a-tombstone.md)
- [A Kafka sink's tombstone deleted a live row whose key was spelt otherwise](kafka-sink-keys-spelt-otherwise.md)
- [A Kafka table goes on in another history once its last message has been deleted](kafka-history-behind-a-deleted-message.md)
- [A Kafka table read nothing while its group's coordinator was down or slow](kafka-waited-for-its-group.md)
- [A Kafka table rounded the values of a column that was widened upstream](typed-values-rounded.md)
- [A Kafka table said `running` for a minute after a partition's leader had fallen silent](kafka-leader-fell-silent.md)
- [A Kafka table said `running` while a partition's leader could not be reached](kafka-leader-never-reached.md)
- [A Kafka table that met damage said `running` at each retry](damaged-kafka-table-said-running.md)
- [A Kafka tombstone that compaction removed before it was read left its row](tombstone-compacted-away.md)
- [A SQL write on a worker that was left out waited for 6 s, and failed](a-left-out-worker-took-no-writes.md)
- [A `COPY` committed at a `Sync` that it had ignored](copy-committed-at-an-ignored-sync.md)
- [A `CREATE` heeded no timeout while commits stalled](create-outlasted-its-timeout.md)
- [A `CREATE` that said that nothing had happened had dropped others' views, or had been read](undone-create-had-effects.md)
- [A `DEFAULT` stored another value than it said](default-printed-and-parsed.md)
- [A `DELETE` on a temporary table emptied the permanent one](swept-temporary-table.md)
- [A `DROP` during an outage of the store cost a recovery](drop-in-an-outage-cost-a-recovery.md)
- [A `DROP` took a `READ ONLY` block's rights away](drop-ended-a-blocks-reads.md)
- [A `DROP` undid a large write that was being stored](drop-undid-a-large-write.md)
- [A `LIMIT` changed a window's values](limit-cut-a-window.md)
- [A `RANGE` frame with an infinite offset had the wrong rows](infinite-range-offset.md)
- [A `TRUNCATE` took away the checks of earlier statements](truncate-dropped-checks.md)
- [A `boolean` that was followed as text was `t`, where upstream's cast gives `true`](boolean-followed-as-text.md)
- [A `regclass` in a view was lost by a rename](regclass-in-a-view.md)
- [A backfill evicted what the epochs needed from the disk cache](backfill-flushed-the-disk-cache.md)
- [A backfill panicked on a table without a key that had just been given a column](unpadded-block-in-memory.md)
- [A backfill that met many hung objects stopped all others](many-hung-objects-stopped-backfills.md)
- [A backfill took up the scan positions of other flows after a view that it reads was replaced](positions-of-other-flows.md)
- [A backlog that was applied at once ended where the next unseen partition had come](hold-ended-in-the-next-partition.md)
- [A backup never ended if objects were replaced faster than it copied them](backup-outrun-by-writes.md)
- [A backup said "Backed up", and had other data or none](backup-of-other-data.md)
- [A backup that took over ten minutes never ended](long-backup-never-ended.md)
- [A backup to a destination that failed from the start was silent for minutes](backup-blamed-its-pin.md)
- [A backup to a full disk never ended](backup-to-a-full-disk.md)
- [A backup was confirmed, and could not be restored](confirmed-backups-were-broken.md)
- [A batch was applied after a rename or a `REVOKE`](batch-after-a-rename.md)
- [A binary `COPY` dropped all that followed its trailer](copy-behind-its-trailer.md)
- [A bit that flipped between two nodes changed a row](flipped-bit-between-nodes.md)
- [A block blamed a recovery when its new view's upstream had been dropped](a-dropped-upstream-blamed-a-recovery.md)
- [A block missed a revocation on its table's new schema](block-missed-its-tables-new-schema.md)
- [A block missed a revoked `USAGE`, and `SINCE` reached before an old grant](rights-outlived-their-records.md)
- [A block was told of a recovery that had not happened](staging-view-dropped-by-name.md)
- [A block's `DROP SCHEMA` took another schema](drop-schema-by-name.md)
- [A block's `INSERT` was refused at middling sizes](middling-insert-refused.md)
- [A block's statements didn't see its earlier definitions](block-blind-to-itself.md)
- [A broadcast join on a costly key was replaced too late](costly-key-estimated-as-cheap.md)
- [A built-in function was called in place of a user's that fits better](built-in-came-before-a-better-function.md)
- [A bulk statement gave a false count](passed-on-bulk-count.md)
- [A bulk statement met rows that its transaction had replaced](bulk-statement-met-replaced-rows.md)
- [A cancel request was lost, or stopped the next statement](cancel-request-lost-or-late.md)
- [A cancellation passed for a panic](cancellation-passed-for-a-panic.md)
- [A cancelled `CREATE` dropped what others had created](cancel-dropped-dependents.md)
- [A change of key that Debezium repeated took another row's large value](debezium-repeated-key-change.md)
- [A client that had just ceased to be an admin could still hold commits](a-former-admin-could-hold-commits.md)
- [A client that paused got a needless `53200`](paused-client-paid-for-capacity.md)
- [A client whose machine had vanished kept its epoch](vanished-client-kept-its-epoch.md)
- [A clock decided whether a change of key kept its large value](debezium-late-second-half.md)
- [A cluster on a replica of the bucket took itself for the original](replica-of-the-bucket.md)
- [A cluster whose commits were always slow refused no new view](slow-commits-passed-for-outages.md)
- [A cold epoch was charged to views and to quotas](a-cold-epoch-was-charged-to-views.md)
- [A column got the values, or the NULLs, of its namesake in another case](names-in-another-case.md)
- [A column that was added before the upgrade stayed NULL where the topic had values](kafka-column-added-before-the-upgrade.md)
- [A commit's record that outgrew etcd stopped all commits](record-outgrew-etcd.md)
- [A connected subscriber got `72000` after its view had trailed for long](subscriber-outlived-by-trailing.md)
- [A connection that PostgreSQL ended was reported as a wrong option](broken-lookup-blamed-on-options.md)
- [A connection to PostgreSQL that was cut while it opened was reported as a wrong option](connection-cut-while-it-opened.md)
- [A coordinator founded a new cluster on an empty mount point](founded-on-a-mount-point.md)
- [A coordinator on a crowded machine started 512 threads](coordinator-took-hundreds-of-threads.md)
- [A coordinator that held little took hundreds of MiB](coordinator-took-huge-pages.md)
- [A coordinator that restarted while its store was unmounted founded a new cluster](cluster-founded-on-a-mount-point.md)
- [A coordinator that slept through a rebuild went on with the old log](two-logs-after-a-rebuild.md)
- [A copy held up every `CREATE INDEX CONCURRENTLY` in its database](copy-held-up-concurrent-migrations.md)
- [A copy never ended on a table with frequent DDL](copy-that-never-ended.md)
- [A copy of a copy adopted its sources for the first copy](adopted-for-the-first-copy.md)
- [A copy of a store reached the nodes of its original](a-copy-reaches-its-original.md)
- [A copy showed its followed tables as running](a-copy-said-it-was-following.md)
- [A copy that a truncation had ended was held against the next one](ended-copy-counted-against-the-next.md)
- [A damaged spill file was reported as a full disk](damaged-spill-called-full.md)
- [A damaged table's sinks stayed down after its truncation](sink-of-a-truncated-damaged-table.md)
- [A date without a year was stored as an error's text](date-without-a-year.md)
- [A default changed its value when its column got a time zone](default-read-as-a-wider-type.md)
- [A delayed stream without a token wrote after its producer was fenced](stream-without-a-token.md)
- [A deposed leader deleted its successor's proofs](deposed-leader-deleted-proofs.md)
- [A dial reached another process, and nobody noticed](another-process-at-the-address.md)
- [A disk that was full for a moment failed the backfills](briefly-full-disk-failed-backfills.md)
- [A dump could not restore a materialized view that ends in `unnest`](with-no-data-after-unnest.md)
- [A dump that was restored in another time zone moved its views there](dump-in-another-zone.md)
- [A dump turned a followed table's `numeric` key into `text`](dump-made-a-key-text.md)
- [A dump with a sink failed at the statement after it](dumped-sink-lacked-its-semicolon.md)
- [A failure undid the fence of a newer Flight stream](fence-undone-by-a-failure.md)
- [A few keys displaced more rows than memory holds](wide-old-rows.md)
- [A few small drops used up the way out of a full store](small-drops-used-up-the-reserve.md)
- [A few very wide rows were copied three times at once](wide-rows-travelled-loose.md)
- [A field in another case displaced the one with a Kafka column's name](kafka-field-in-another-case.md)
- [A finite load that was paced made its table's views trail](paced-load-shed-views.md)
- [A flaky store kept a leader from committing](commits-on-a-flaky-store.md)
- [A flood made all views late when its machine slowed down](flood-on-a-machine-that-slowed-down.md)
- [A flood of idle sessions ended older ones](flood-of-sessions.md)
- [A flood of narrow rows made its views trail](flood-of-narrow-rows.md)
- [A folder store kept the files that a crash left half written](half-written-objects.md)
- [A followed char(n) kept a sink down though its receiver had the same type](padding-taken-for-a-cut.md)
- [A followed inet had its mask when cast to name](inet-cast-to-name.md)
- [A followed table kept deleted rows where PostgreSQL logs a default as NULL](default-logged-as-null.md)
- [A followed table lost the rows of a new partition that another table already knew](partition-known-to-another-table.md)
- [A followed table's copy could start over for ever, and keep upstream's log](copy-never-gave-up.md)
- [A followed table's copy could start over for ever, in silence](copy-started-over-in-silence.md)
- [A full store had no way out after a restart](full-store-after-a-restart.md)
- [A function's `RETURN` body took its arguments' collation](collation-in-a-return-body.md)
- [A join never ended, and kept pausing merges](join-without-end.md)
- [A join of ten rows waited for another view's long backfill](small-join-waited-for-an-index.md)
- [A join or a drain gave partitions to workers whose caches were cold](partitions-went-to-cold-workers.md)
- [A jump of the leader's clock changed views after a drain](leaders-jump-after-a-drain.md)
- [A kept search missed spilled rows](search-missed-spilled-rows.md)
- [A key of `ROLLUP` had numbers in its subtotals](rollup-key-with-an-implicit-cast.md)
- [A keyed Kafka table had other rows after `REFRESH TABLE`](kafka-stamps-no-total-order.md)
- [A large `UPDATE ... FROM` skipped rows](recount-of-a-joined-update.md)
- [A large array became NULL by a change of key before an attach](debezium-null-array-in-a-backlog.md)
- [A large backfill kept small views waiting](backfill-held-up-small-views.md)
- [A large batch at zstd's highest levels left its table down on any worker](zstd-wide-window.md)
- [A large transaction or a TRUNCATE upstream stopped all commits](large-transaction-stopped-commits.md)
- [A large transaction or a second copy needed room in a worker's folder](source-needed-room-in-a-folder.md)
- [A large value turned NULL unless its column was a known type of array](debezium-null-by-column-type.md)
- [A list after `IN` couldn't start with a subquery](list-that-starts-with-a-subquery.md)
- [A load entered `_temporary`, or took a folder's marker for a file](loads-took-the-wrong-files.md)
- [A load from a westerly session lost live rows to a retention](loaded-instants-expired-early.md)
- [A lock on one table upstream held up the others](one-tables-lock-held-up-the-others.md)
- [A lone worker's slow clock lost rows to a retention](lone-slow-clock-lost-rows.md)
- [A long read could keep backfills suspended for as long as it ran](long-reads-kept-backfills-suspended.md)
- [A long read reserved half of a small worker for batches that it never made](phantom-reservation-of-a-long-read.md)
- [A lookup read all of a large key whose runs were negated](negated-key-read-whole.md)
- [A lost log in a folder was taken for an outage](lost-log-in-a-folder.md)
- [A lost second copy was never noticed](lost-spare-unnoticed.md)
- [A machine that was installed again left etcd a member short](etcd-a-member-short.md)
- [A materialized view's error quoted a row that its reader may not read](view-error-quoted-upstream.md)
- [A message was read by another schema with the same id](schema-of-another-context.md)
- [A new change of key was taken for a repeat](debezium-new-change-taken-for-a-repeat.md)
- [A new cluster waited for workers that it had left out](new-cluster-waited-for-a-worker-left-out.md)
- [A new leader deleted nothing for 20 s](new-leader-kept-all-garbage.md)
- [A new leader deleted objects that a worker was reading](new-leader-deleted-under-a-read.md)
- [A new leader on a store full of garbage never committed](no-room-for-a-terms-first-commit.md)
- [A new view with a broadcast join never caught up](new-view-rescanned-for-ever.md)
- [A new worker with a slow path to the bucket never got its share](a-slow-newcomer-never-got-its-share.md)
- [A newer leader upgraded the log if no old worker answered at that instant](upgrade-while-old-workers-were-down.md)
- [A newer table took TLS away from an older one](tls-of-the-newest-table.md)
- [A number meant another date in a message's key than in its value](number-as-a-kafka-key.md)
- [A page held several very large rows to give one](pages-held-needless-large-rows.md)
- [A parameter of type `character` kept its padding](padding-of-a-parameter.md)
- [A partition's first messages could be deleted unread without a reject](first-messages-deleted-unread.md)
- [A password in an address was ignored, and stored](a-login-in-an-address.md)
- [A pause cost a session its temporary tables](pause-cost-temporary-tables.md)
- [A paused cursor held up all who wanted the same manifest](paused-cursor-held-a-fetch.md)
- [A plain `CREATE USER` could read everything](new-user-read-everything.md)
- [A plain view whose owner lacked a right stopped even an admin above it](plain-view-beneath-a-materialized-one.md)
- [A prepared statement gave one column's values under another's name](prepared-with-other-names.md)
- [A query string that failed kept its `DELETE`](a-failed-string-kept-its-delete.md)
- [A read after a very large batch took many minutes](pages-of-a-few-rows.md)
- [A read applied its `LIMIT` to the groups before a window function had seen them](limit-taken-before-a-window.md)
- [A read that had been refused went on taking memory](refused-read-went-on-growing.md)
- [A read's `string_agg` tripled its memory without asking](unreserved-copies-of-a-concatenation.md)
- [A read's correlated subquery saw `0` for `-0`](negative-zero-in-subqueries.md)
- [A receiving table's own functions no longer found what they named](receivers-functions-off-their-path.md)
- [A recovery hid a shared `DEFERRABLE` key](deferrable-key-across-a-recovery.md)
- [A recovery lost the digests of Flight batches](digests-lost-in-a-recovery.md)
- [A recursive view counted as ready before it had its levels](recursive-view-ready-without-its-levels.md)
- [A recursive view that was refused more levels said for ever that it was getting them](recursion-refused-its-levels.md)
- [A recursive view whose rows doubled without a join of many to many gave a wrong count, or took a worker down](recursion-weights-wrapped.md)
- [A recursive view's subscribers were ended by its replacement, or by a jump in its depth](recursion-replaced-without-its-levels.md)
- [A registry's reused id had messages read by the wrong schema](registry-reused-an-id.md)
- [A regular expression's range went by Unicode, whatever upstream's encoding](ranges-in-another-encoding.md)
- [A renamed column gave false NULLs in another worker's partition](lost-column-in-another-workers-partition.md)
- [A replacement got a false `2BP01` if its view had just got its first reader](replacement-met-a-first-reader.md)
- [A replacement waited for an unrelated one](replacements-took-turns.md)
- [A replacement was refused for computing a `numeric` in another way](replacement-with-other-digits.md)
- [A replacement was swapped in behind a commit in which it trailed](replacement-swapped-in-too-soon.md)
- [A replica added its backup to the original's](replica-added-its-backups.md)
- [A replica of the bucket still took the original's sinks](replica-at-an-unread-endpoint.md)
- [A restart under a clock that was ahead deleted all live rows](start-believed-the-clock.md)
- [A restart was refused while the last process was still exiting](restart-refused-while-exiting.md)
- [A restored topic went unnoticed once compaction had removed the last message read](restored-topic-behind-compaction.md)
- [A retention deleted a live row once slow clocks were set right](slow-clock-left-a-zone-behind.md)
- [A retention deleted the new rows of a session west of UTC](retention-in-another-zone.md)
- [A retention deleted the new rows of a stream west of UTC](retention-of-a-streams-local-times.md)
- [A retention guessed the zone of local times, and deleted live rows](retention-guessed-the-zone.md)
- [A retention switched off the check for Debezium's made-up keys](made-up-key-of-a-partial-table.md)
- [A retention that had been put right went on deleting](old-retention-goes-on.md)
- [A reused id was misread while the registry was down or slow](registry-trusted-while-down.md)
- [A roll-up of another view's sums of floats panicked](encoded-sums.md)
- [A rotated password left a slot for good, and a sink down](rotated-password-left-a-slot.md)
- [A scan of very large rows, during their merge, took a worker past its memory](large-rows-read-during-a-merge.md)
- [A scrub tried to store a copy that it had read garbled](scrub-sent-a-garbled-copy.md)
- [A second producer's overload passed for a flood](second-producer-passed-for-a-flood.md)
- [A serial number collided with a key of its own block](serial-met-its-own-block.md)
- [A serial number replaced a row](serial-replaced-a-row.md)
- [A serializable `CREATE TABLE AS` committed an outdated read](serializable-create-table-as.md)
- [A serializable `CREATE TABLE AS` missed that its table was swapped](create-table-as-missed-a-swap.md)
- [A serializable statement ran without isolation](isolation-not-honoured.md)
- [A serializable string forgot its reads at an early commit](string-forgot-its-reads.md)
- [A serializable string forgot its reads of a table that it had written](string-forgot-what-it-had-written.md)
- [A serializable string that committed midway had write skew](write-skew-after-an-early-commit.md)
- [A serializable string that copied and emptied a table lost a row](serializable-truncate-lost-a-row.md)
- [A session paid for the blocks that it had read, while they stayed cached](session-paid-for-the-cache.md)
- [A sink depended on the receiver's settings and names](sink-and-the-receivers-habits.md)
- [A sink destroyed what the receiver had added to its rows](sink-destroyed-the-receivers-own-data.md)
- [A sink gave up statements that were doing well](sink-gave-up-a-long-statement.md)
- [A sink guessed which unique index identifies a row](sink-guessed-its-key.md)
- [A sink in another cluster deleted the rows of a live sink's topic](kafka-sink-took-a-live-topic.md)
- [A sink into a table that refers to itself was down after an update of a parent](sink-into-a-table-that-refers-to-itself.md)
- [A sink let `money`, `"char"` and `jsonb` cut its text](sink-lost-text-in-three-types.md)
- [A sink let a cascade take the receiver's data from rows that stayed](cascade-took-rows-that-stay.md)
- [A sink let a range or a composite round or cut its parts](rounded-in-a-part.md)
- [A sink let a time column round an interval](interval-rounded-by-a-time.md)
- [A sink let a type of another kind round or cut a value](rounded-by-a-type-of-another-kind.md)
- [A sink said `running` while its receiver had other rows](receiver-taken-on-trust.md)
- [A sink sent a failing view as if it were empty](sink-of-a-failing-view.md)
- [A sink stayed down when rows exchanged unique values, or a cascade would take rows that stay](sink-held-by-a-unique-index.md)
- [A sink waited an hour for a lost answer, and said `running`](sink-waiting-in-silence.md)
- [A sink went on from another history's epoch](sink-in-another-history.md)
- [A sink whose write of all rows took over ten minutes began it again for ever](sink-rewrote-for-ever.md)
- [A sink's replaced worker sent later commits than its successor](replaced-sink-sent-later-commits.md)
- [A site that was cut off served its old epoch after the log was rebuilt elsewhere](old-site-after-a-rebuild.md)
- [A slow machine dated rows early once its coordinator had taken over](slow-leader-dated-rows-early.md)
- [A slow machine made ordinary views trail](slow-machine-made-views-trail.md)
- [A slow scanner held a backfill to its own speed](slow-scanner-held-a-backfill.md)
- [A slowdown near capacity made the oldest views late](slowdown-near-capacity-hit-the-oldest.md)
- [A small message of huge numbers held up its table for minutes](huge-numbers-in-a-message.md)
- [A small worker failed a ready view for good](small-worker-failed-a-view-for-good.md)
- [A small worker rejected Kafka messages that the others would take](rejected-by-the-smallest-worker.md)
- [A sound worker was left out as all links slowed down, or recovered](link-narrow-by-an-older-measure.md)
- [A sound worker was left out beside a link that had been idle since all slowed down](link-narrow-beside-an-idle-one.md)
- [A sound worker was left out for its pauses](sound-worker-left-out-for-its-pauses.md)
- [A source that wrote over damaged rows made the cluster recover for ever](source-over-damaged-rows.md)
- [A spare didn't repair its twin](a-spare-did-not-repair-its-twin.md)
- [A spill ran a statement after a later one](spill-reordered-statements.md)
- [A stale read trusted a replacement's key for the old query's rows](stale-read-trusted-a-new-key.md)
- [A stale read waited after `RENAME COLUMN`](stale-read-waited-after-a-rename.md)
- [A standby deposed a leader that was no worse off](needless-takeovers.md)
- [A standby that reached no node kept taking the lead](a-standby-that-reached-no-node-kept-taking-the-lead.md)
- [A statement acted on whatever had its name by then](name-taken-meanwhile.md)
- [A statement that failed had written its rows](error-after-the-commit.md)
- [A store that was slow for all kept newcomers out](a-slow-store-kept-newcomers-out.md)
- [A straggler that had recovered could keep its small share for ever](mended-straggler-kept-its-weight.md)
- [A stranger could fill a worker's memory through the Flight port](stranger-filled-memory.md)
- [A stranger was let in while the commit log was down](stranger-let-in-while-the-log-was-down.md)
- [A stranger's overload could run through a table's own function](strangers-overload-in-a-tables-function.md)
- [A stream that the network delayed fenced its successor](delayed-stream.md)
- [A string sent to `/api/sql` was never run again](http-string-not-run-again.md)
- [A string that failed had refreshed a followed table](failed-string-refreshed-a-followed-table.md)
- [A string that failed had removed rows](failed-string-left-changes.md)
- [A string that had waited for a namesake view was not run again](notices-kept-a-string-from-running-again.md)
- [A subquery in a list after `IN` changed how the other items were compared](subqueries-in-lists.md)
- [A subquery in an outer join's `WHEN` didn't guard one of the other side](subquery-as-a-guard-in-an-outer-join.md)
- [A subscriber could not resume after a stopped table was refreshed](history-of-a-stopped-table.md)
- [A subscriber got changes from a time without its right](history-through-a-role-or-a-view.md)
- [A subscriber resumed across renamed columns, and wasn't told](resumed-across-renamed-columns.md)
- [A subscriber resumed from an epoch of another history](resumed-in-another-history.md)
- [A subscriber resumed in a cluster that had been created anew](resumed-in-another-cluster.md)
- [A subscriber that came during a replacement was ended by it](subscriber-during-a-replacement.md)
- [A subscriber that resumed across a replacement got other columns, and one that stayed could be ended for none](resumed-with-other-columns.md)
- [A subscription since an epoch at which its view trailed repeated changes](subscribed-since-a-trailing-epoch.md)
- [A sum of numerics was taken for another key of `GROUP BY`](sum-taken-for-a-key.md)
- [A sum over a very large join wrapped](sums-wrapped.md)
- [A table kept a copy from a history that its database had lost](copy-from-a-lost-history.md)
- [A table of 1,600 narrow columns was stored a row to a block](blocks-of-many-columns.md)
- [A table that was added during a transaction upstream got no changes, before PostgreSQL 15.13](added-during-a-transaction.md)
- [A table went on from an offset in another history of its upstream](upstream-gone-back-in-time.md)
- [A table's offset passed DDL that its rows didn't show](offset-past-invisible-ddl.md)
- [A test failed on a row that a `MATERIALIZED` query had left out](tests-crossed-a-fence.md)
- [A test of a `jsonb` column panicked, and ended its view](unused-dictionary-entries.md)
- [A test was carried across an equality to a column of another type](test-carried-across-a-cast.md)
- [A top N asked for room by its average row](heads-wider-than-their-average.md)
- [A top N whose stored rows all went at once was never built again](top-n-refilled-and-never-rebuilt.md)
- [A transaction got other errors and rows from a trailing view than the view has](errors-of-a-trailing-view.md)
- [A transaction read other rows of a trailing view than the view has](ties-of-a-trailing-view.md)
- [A transaction that read any but the first table of a slot starved](pause-saw-one-table-of-a-slot.md)
- [A truncated view's state was rewritten at nearly every commit](truncated-state-rewritten.md)
- [A user who may create could fill the catalog](one-role-filled-the-catalog.md)
- [A user with only `INSERT` could overwrite any row](insert-right-replaced-rows.md)
- [A user's string ran as the admin's SQL when a dump was restored](string-ran-in-a-restored-dump.md)
- [A value in a column that was added between two inserts was lost](value-in-a-new-column.md)
- [A value that had been deleted held a sink for ten minutes](sink-held-by-a-deleted-value.md)
- [A view and its query tested different rows against `now()`](clock-tests-met-other-rows.md)
- [A view and its recomputation broke a window's ties by other columns](ties-by-other-columns.md)
- [A view could be read while it was listed as backfilling](read-before-its-first-whole-commit.md)
- [A view couldn't be replaced while one of its readers also read a table that had stopped](replacement-refused-for-a-stopped-table.md)
- [A view didn't return after its hot key was deleted, if a rebuild had been refused before](refused-shadow-never-tried-again.md)
- [A view failed on some days, for an expression of `now()` that was guarded](guarded-clock-failed-on-some-days.md)
- [A view of a join on `OR` served rows where its query fails](or-join-swallowed-errors.md)
- [A view on `localtime - column` was wrong for part of each day](time-of-day-wrapped-around.md)
- [A view that ended with `interval(0) '1 day'` could not be read](view-lost-its-last-literal.md)
- [A view that failed on a row was shown as healthy](unreadable-view-shown-healthy.md)
- [A view that repeats an expression broke when its table was renamed](repeated-expression-missed-a-rename.md)
- [A view that trailed for its plan was never built again with another](trailing-view-kept-its-outgrown-plan.md)
- [A view that trailed worked through changes that had cancelled out, or kept a plan that it had outgrown](trailing-view-never-came-back.md)
- [A view that turned costly in a flood held a slow machine's epoch for 6 s](costly-view-on-a-slow-machine.md)
- [A view that was replaced at the same barrier as one that it read kept that one's old rows](two-replacements-at-one-barrier.md)
- [A view was built without the rows of a record that a recovery couldn't read](unread-record-passed-for-empty.md)
- [A view was listed as ready, and then as backfilling](listed-as-ready-too-early.md)
- [A view with a broadcast join kept an error for ever](broadcast-join-keeps-an-error.md)
- [A view with a full join that its filter makes an inner one was never ready](full-join-of-a-product.md)
- [A view with a rate limit was never refused, however far it fell behind](limited-view-never-refused.md)
- [A view's reader could test the values of hidden rows](limits-told-of-hidden-rows.md)
- [A view's reader saw hidden rows in errors](errors-quoted-hidden-rows.md)
- [A view's window function could build values of any size](window-values-not-counted.md)
- [A worker that alone couldn't read an object was left out late](failed-read-looked-into-late.md)
- [A worker that alone couldn't read some objects stopped all commits for good](one-workers-throttled-reads-stopped-commits.md)
- [A worker that answered but couldn't work stopped all commits](a-worker-that-answered-but-could-not-work-stopped-all-commits.md)
- [A worker that blocked all commits was kept, and its upload had no deadline](a-blocking-worker-was-kept.md)
- [A worker that mounted the store at another path left out its share of the sources](store-mounted-at-another-path.md)
- [A worker that was back counted as gone](a-worker-that-was-back-counted-as-gone.md)
- [A worker that was left out held streams, and said that it was ready](a-worker-that-was-left-out-held-streams.md)
- [A worker that woke to a restored log served an old epoch](worker-woke-to-an-old-log.md)
- [A worker whose reads failed after their first byte stopped all commits](probe-read-only-one-byte.md)
- [A worker with another key took a database's tables down, also after it had left](password-replaced-under-another-key.md)
- [A worker with slow uploads stayed in while its epochs spilled](slow-spills-went-unmeasured.md)
- [A worker without the store was taken back during a slow commit](stranded-worker-taken-back.md)
- [Acknowledged rows went to another store](rows-in-another-store.md)
- [After `ADD COLUMN`, a dump gave aliases and whole rows other columns](dump-after-add-column.md)
- [After a move, a database's tables could have two slots, and its transactions were torn](two-slots-after-adoption.md)
- [After a recovery, a sink that was down showed as `running`](down-sink-shown-as-running.md)
- [After a rolling restart, views stayed a minute behind](rolling-restart-never-settled.md)
- [After an added column, JDBC and asyncpg failed the same query for good](stale-statement-in-a-drivers-cache.md)
- [After an upgrade, a `*` on a system view gave other columns' values](star-on-a-system-view.md)
- [After one write by another client, a sink overlooked the next](one-write-excused-the-next.md)
- [After tables were swapped back, the older Flight token won](token-after-a-swap-back.md)
- [After views were shed, epochs grew to 2.5 s](shedding-inflated-quotas.md)
- [An Iceberg sink copied a flipped bit, and overlooked a lost file](iceberg-sink-copied-damage.md)
- [An Iceberg sink deleted what it was told to keep](iceberg-sink-deleted-what-it-was-told-to-keep.md)
- [An Iceberg sink ignored others' rules for its table's files](iceberg-sink-upkeep.md)
- [An Iceberg sink never committed to a sorted table that it had taken over](iceberg-sink-could-not-take-a-sorted-table.md)
- [An Iceberg sink wrote all rows to delete one of two with the same key](iceberg-sink-rewrote-for-a-shared-key.md)
- [An Iceberg sink's first expiry would stop it on older Java catalogs](iceberg-sink-expiry-refused.md)
- [An `OFFSET` took memory for each copy of a row](offset-over-copies.md)
- [An added column was NULL where the topic had values](kafka-added-column-null.md)
- [An aggregate of an outer query's columns was computed in the subquery](aggregates-of-outer-columns.md)
- [An alias with a path gave NULL](kafka-alias-with-a-path.md)
- [An altered sink lost its owner and its comment, and a copy's logged in to the receiver](alter-sink-changed-its-owner.md)
- [An array that became large in a gap turned NULL](array-grown-in-a-gap.md)
- [An edit could be postponed for as long as others kept coming](postponed-edit-starved.md)
- [An empty select list hid an outer column named `?column?`](empty-select-hid-a-column.md)
- [An epoch lacked the rows of a partition that came and went within one check](partition-came-and-went-within-a-check.md)
- [An error in one view's work restarted the cluster for ever](one-views-error-restarts-the-cluster.md)
- [An error under a savepoint closed the portals from before it](error-closed-earlier-portals.md)
- [An export misreported its outcome](export-outcomes.md)
- [An idle stream's rows expired up to 12 hours late](idle-stream-moved-west.md)
- [An object whose reads hung after their first bytes stopped all commits](read-that-hung-halfway.md)
- [An old view with a `*` on a system view in a subquery gave another column's values](star-in-a-subquery-had-two-meanings.md)
- [An older stream that arrived late fenced the newer one](late-stream-fenced-the-newer.md)
- [An open block got back a revoked `USAGE`, or lost a right that it had](usage-came-back-by-name.md)
- [An open stream wrote to the column that once had the name](stream-mapped-once.md)
- [An overload ran as the source's user after its owner had lost the right to create](overload-left-behind.md)
- [An unlogged load passed for a truncation while another truncation was open](truncation-believed-without-evidence.md)
- [An unrelated `ALTER TABLE` changed the verdict on Debezium's arrays](alter-changed-a-rejects-verdict.md)
- [An upgrade kept an index that nothing read](an-upgrade-kept-an-unread-index.md)
- [An upgrade opened a role's earlier changes to its members](upgrade-opened-a-roles-history.md)
- [Another `start_at` doubled the rows of an attached table without a key](kafka-start-doubled-rows.md)
- [Another client's write to a sink's table stayed for twenty times as long as a scan takes](others-writes-waited-for-an-audit.md)
- [Another producer's `null` before a tab became JSON's null](tab-made-a-null-jsons.md)
- [Another program's logical message was held in memory](logical-message-in-memory.md)
- [Another user of a database could have code run as a source's or a sink's user](search-path-upstream.md)
- [Anyone who could create a view could read any table in `public`](view-read-what-its-owner-could-not.md)
- [Avro and Protobuf values changed on their way through JSON](binary-values-through-json.md)
- [Avro's floats lost digits in `numeric` columns and in unions](floats-printed-and-parsed.md)
- [Backfills on many threads took a worker past its memory](threads-added-up.md)
- [Backpressure hid an overload, so all views fell behind together](backpressure-hid-an-overload.md)
- [Backups that built on a damaged object succeeded, and couldn't be restored](backup-on-a-damaged-one.md)
- [Beside other programs, a worker without privileges never finished a backfill](background-starved-without-privileges.md)
- [Beyond loopback, anyone on a private network was an admin](open-cluster-beyond-loopback.md)
- [Broadcast joins and range joins held all the rows that a batch of keys matched](joins-held-all-matches.md)
- [Broadcast joins' rescans took a busy cluster's reserve](rescans-took-the-reserve.md)
- [Case that was changed before a followed table was named escaped its guard](case-before-the-followed-table.md)
- [Catching up on one large key took a worker past its memory](catching-up-on-a-large-key.md)
- [Chaos blamed the subscriber of a view that trailed](chaos-blamed-a-trailing-views-subscriber.md)
- [Clauses were dropped, or refused with the wrong code](clauses-dropped.md)
- [Clocks that were all behind hid a lost tombstone](all-clocks-hid-a-tombstone.md)
- [Closing a day dropped rows that had been counted](closing-a-day-dropped-late-rows.md)
- [Commits resumed 13 to 18 s after the bucket was well again](timeouts-outlasted-the-fault.md)
- [Compaction left a Debezium table with an old large value](kafka-compacted-large-value.md)
- [Corners in which a statement silently meant something else than in PostgreSQL](corners-of-statements-and-portals.md)
- [Costly updates added up in one epoch, and a random condition scanned its table there](a-limit-for-each-edit.md)
- [Credentials, compactions and parts](three-assumptions-about-services.md)
- [Cursors and portals outlived a rollback to a savepoint](cursor-outlived-its-savepoint.md)
- [Debezium's arrays of bits and of domains were always NULL](debezium-arrays-never-sent.md)
- [Debezium's bytes in hex were read as base 64](debezium-bytes-in-hex.md)
- [Debezium's deletions removed the wrong rows](debezium-wrong-row-deleted.md)
- [Debezium's times were read in the wrong units](debezium-units.md)
- [Deleted rows stayed where nothing dated a gap](kafka-tombstones-unproven.md)
- [Deleting the row with key 0 blocked its table](debezium-deletion-of-key-zero.md)
- [Deletions that hung in a folder stopped all commits](hanging-deletions-stopped-commits.md)
- [Dropping a followed table that was locked could fail a write upstream](publication-dropped-under-a-locked-table.md)
- [Dropping the publication could fail a write upstream](dropped-publication-failed-a-write.md)
- [Dumps whose scripts failed, or left things out](dumps-that-failed-or-omitted.md)
- [Each bound had its own copy of what many wide rows began with](bounds-repeated-their-beginnings.md)
- [Each step of a recursion computed a volatile `WITH` query again](volatile-with-query-in-a-recursion.md)
- [Epochs lacked the rows of a partition that came and went between two checks](partition-came-and-went.md)
- [Epochs lacked the rows of an inheriting child that came and went, or of a partition whose detachment was pending](child-came-and-went.md)
- [Every generation stopped all second homes](a-generation-stopped-all-second-homes.md)
- [Failover slowed with each day on a versioned bucket](failover-behind-delete-markers.md)
- [Faults got views refused, or put their refusal off for ever](faults-and-a-views-clock.md)
- [Floods that began together overfilled an intake](floods-that-began-together.md)
- [Following a table could make its updates fail on PostgreSQL 18](generated-column-in-a-full-identity.md)
- [Following a table made upstream refuse the updates of one of its partitions](partition-without-a-primary-key.md)
- [Freed memory took a small worker past its `--memory`](freed-memory-stayed-resident.md)
- [From Debezium, `interval[]` was always NULL, and a point had Java's digits](debezium-intervals-and-points.md)
- [From its second execution, a query ignored `LIMIT try_cast($2 AS int)`](kept-plan-ignored-a-limit.md)
- [Functions of bytes were refused beside a database in `SQL_ASCII`](bytes-of-sql-ascii-refused.md)
- [Geometry, letters and floats at their edges](functions-at-their-edges.md)
- [Grouping sets blanked out the wrong columns](grouping-keys.md)
- [Idle blocks kept all other large statements out](idle-blocks-kept-statements-out.md)
- [In a flood, a pause or a `DROP` waited for two data epochs](drop-waited-for-two-epochs.md)
- [In an overload, views returned out of rank, and a new one waited for minutes](overload-kept-no-order.md)
- [Incremental readers of an Iceberg sink missed inserted rows](iceberg-sink-hid-inserts-from-incremental-readers.md)
- [Inserts that a pipeline called skipped were written](skipped-inserts-were-written.md)
- [JDBC's time zone was passed over](zone-of-jdbc-passed-over.md)
- [Kafka tables beyond 512 stayed empty, and said `running`](more-than-512-kafka-tables.md)
- [Kafka tables of the first release kept its unsafe defaults](kafka-first-release-defaults.md)
- [Keys, widths and casts went by UTF-8 in a database of another encoding](keys-and-casts-in-another-encoding.md)
- [Large objects never got through a narrow link, and dead connections were waited for](timeouts-for-whole-requests.md)
- [Large transactions in a row delayed the other tables of their slot](backpressure-held-a-whole-slot.md)
- [Loads ignored what a Parquet file says of its columns](parquet-annotations-were-ignored.md)
- [Manifests doubled whenever partitions moved](manifests-doubled-at-each-restart.md)
- [Many Kafka tables took a worker past its memory](kafka-tables-added-up.md)
- [Many backfills took a worker to twice its memory](many-backfills-passed-memory.md)
- [Many costly views, or one that waited for the store, held an epoch for any length of time](a-limit-for-each-costly-view.md)
- [Many pipelines at once took a worker past its memory](pipelines-took-no-turn.md)
- [Many readers made every view late, and slow ones stopped all backfills](readers-held-up-epochs.md)
- [Many streams expanded their dictionaries at once](dictionaries-on-many-streams.md)
- [Many views, or many flows, took a worker past its memory in one epoch](views-output-added-up.md)
- [Merges and backfills took the epochs' cores](background-work-shared-the-epochs-cores.md)
- [Names that were swapped between two checks gave a table wrong values](names-swapped-between-checks.md)
- [New views waited for an index whose builder waited for a trailing view](index-awaited-behind-a-trailing-view.md)
- [No garbage was deleted from a bucket that answers `DeleteObjects` with 404](bulk-deletes-answered-with-404.md)
- [No garbage was deleted while listings failed, or on a bucket without `DeleteObjects`](garbage-was-never-deleted.md)
- [Of two workers, a broken one stayed in during the other's probation](no-witness-during-a-probation.md)
- [Old Kafka tables were served where new ones weren't](kafka-exceptions-for-old-tables.md)
- [On a full cluster, a paused view's backlog had no bound](a-paused-views-backlog-had-no-bound.md)
- [On a full cluster, damage failed a view for good](repair-refused-on-a-full-cluster.md)
- [On a full store, only a bare `DROP` got through](only-a-bare-drop-got-through.md)
- [One Kafka batch took a worker past its memory, at each restart](kafka-batch-unpacked-whole.md)
- [One `INSERT` of narrow rows held all commits for seconds](large-insert-in-one-epoch.md)
- [One batch of a query's cross join kept a core beyond `--threads`](long-poll-took-a-core.md)
- [One byte without a form in UTF-8 stopped all tables of a database for good](unsendable-row-upstream.md)
- [One damaged manifest, catalog or built-in row cost all tables](vital-objects.md)
- [One damaged object cost a recovery for each of its views](recovery-for-each-damaged-view.md)
- [One file whose reads hang stopped unrelated views and reads](hung-file-took-all-threads.md)
- [One high key used up a serial column](high-key-used-up-a-serial.md)
- [One machine's clock hid a lost tombstone](one-clock-hid-a-tombstone.md)
- [One machine's fast clock reached a sound worker's writes during a drain](fast-machine-during-a-drain.md)
- [One node that restarted with a newer binary stopped the running cluster](newer-node-upgraded-the-log.md)
- [One object whose reads hung stopped all commits](an-object-that-hung-stopped-all-commits.md)
- [One row of a view could be larger than memory](huge-row-of-a-view.md)
- [One slow read stopped a retention for twenty times as long](retention-paused-by-a-hiccup.md)
- [One spare whose read hung ended all mending of spares](hung-spare-ended-the-scrub.md)
- [One table's overload shed another's views, and had tiny views refused](overload-reached-other-tables.md)
- [One table's writes made every view late](epoch-bounded-in-bytes.md)
- [One unreadable object stopped all commits](unreadable-object.md)
- [One unreadable snapshot ended all of an Iceberg sink's deletions](iceberg-sink-stopped-deleting.md)
- [One user could fill the catalog, or take nodes past their memory](one-user-used-up-the-leader.md)
- [One user could take a group's grants, another's replacement, or a table's numbers](one-user-took-from-others.md)
- [One view that was shed had every new view refused](shed-view-refused-new-ones.md)
- [One wrong clock deleted rows](one-wrong-clock-deleted-rows.md)
- [Other rows under an old Flight offset passed for a repeat, and a true repeat was refused](digest-of-another-form.md)
- [Others could reach uncommitted and temporary rows](staging-tables-had-names.md)
- [Overlapping changes of a retention brought the old one back](overlapping-changes-of-a-retention.md)
- [Parsing could not be stopped](parsing-could-not-be-stopped.md)
- [Plans, savepoints, buffers and windows took a worker far past its memory](uncounted-memory-of-clients.md)
- [Readers that waited for the disk were not charged for the blocks that they held](waiting-readers-not-charged.md)
- [Refreshing a table that had stopped before a move stopped all tables of its database](stopped-table-was-not-adopted.md)
- [Renaming a table broke the stored queries that read it through `TUMBLE` or `HOP`](rename-under-time-windows.md)
- [Replacing a view with many readers stalled the leader, and coordinators deposed each other](replacement-with-many-readers.md)
- [Replacing one wide row again and again took a worker past its memory](versions-of-a-wide-row.md)
- [Rights were checked in an old catalog, or on too little](rights-of-an-old-catalog.md)
- [Rows of an unlogged partition never arrived if it then moved to another tablespace](move-taken-for-a-truncation.md)
- [Rows of an unlogged partition never arrived if it then passed through a tablespace that was dropped](move-out-of-a-dropped-tablespace.md)
- [Rows still came after a `REVOKE`](rows-after-revoke.md)
- [Rows that turned costly in a flood made two long epochs in a row](quotas-lagged-by-two-epochs.md)
- [Rows that were loaded into an unlogged partition never arrived](unlogged-partition.md)
- [Runs of wide rows came faster than they were merged](wide-runs-outran-their-merges.md)
- [Seamline confirmed upstream's commits in place of its standby](synchronous-standby.md)
- [Serializable strings had torn reads and write skew](strings-were-not-isolated.md)
- [Serializable transactions committed write skew through a view that had become unreadable](write-skew-through-an-unreadable-view.md)
- [Serializable updates with `RETURNING` were not serializable](write-skew-with-returning.md)
- [Settings were accepted and ignored](settings-ignored.md)
- [Sinks sent withheld columns, and stopped for columns that they did not send](sinks-checked-the-wrong-columns.md)
- [Small writes unpacked to gigabytes](writes-that-unpack.md)
- [Some functions and inputs differed from PostgreSQL at their edges](corners-of-functions.md)
- [Some functions lost their arguments' collation](functions-lost-a-collation.md)
- [Some of Debezium's false values were served](debezium-values-that-looked-right.md)
- [Some short texts took exponential time to parse](parsing-took-exponential-time.md)
- [Some valid SQL that is lacking was called a mistake](lacking-syntax-called-wrong.md)
- [Some valid statements got errors](valid-statements-with-wrong-errors.md)
- [Sound objects were called unreadable while new connections to the bucket stalled](stalled-connections-taken-for-damage.md)
- [Sound workers were left out in a cascade](cascade-of-suspicion.md)
- [Stalled commits were not explained](stalled-commits-were-not-explained.md)
- [Statements that timed out in an outage of the bucket filled a worker's memory](statements-in-an-outage.md)
- [Strangers on all of a port's connections took a worker past its memory](strangers-on-all-connections.md)
- [Subtotals were wrong where two keys were one value in other words](keys-in-other-words.md)
- [TRUNCATE of a small table with many views stopped all commits](truncate-under-many-views.md)
- [Tables said `running` behind a replication stream that had fallen silent](silent-replication-stream.md)
- [Temporary tables outlived a drain, and others saw their names](temporary-tables-outlived-a-drain.md)
- [Text in `C` was taken for text that can be sorted, and the other way round](whose-c-a-text-is-in.md)
- [Text of a followed database that isn't in UTF-8 was sorted otherwise than upstream](order-of-another-encoding.md)
- [Text of another encoding was hashed and measured as UTF-8](bytes-of-another-encoding.md)
- [Text that was made of other types sorted in C, whatever upstream's default collation](default-collation-upstream.md)
- [The alert on staleness cleared while a table fell further behind](alert-cleared-by-a-new-generation.md)
- [The alert on staleness ended when the leader changed in a stall](alert-ended-with-its-leader.md)
- [The alert was silent while a followed table lagged](alert-ignored-a-sources-lag.md)
- [The benchmark found wrong rows in right views after it went on from kept tables](bench-misjudged-kept-tables.md)
- [The benchmark took a cluster that never caught up for merely late](bench-excused-a-stuck-cluster.md)
- [The case of ASCII text was changed as in `C`, though upstream's collation differs there](case-of-ascii-upstream.md)
- [The catalog could outgrow a smaller worker that was down](catalog-outgrew-a-worker-that-was-down.md)
- [The catalog's names weren't in the collation `C`](catalog-names-lacked-a-collation.md)
- [The check after an upgrade left some of Debezium's false values readable](upgrade-check-had-exceptions.md)
- [The check at an upgrade missed flattened events that only a header marks](upgrade-check-ignored-headers.md)
- [The check that a key is free depended on the path](delete-dropped-a-key-check.md)
- [The closing recipe left rows out](closing-recipe.md)
- [The columns that a view reads through `TUMBLE` or `HOP` could be dropped under it](time-column-dropped.md)
- [The console's chart omitted views that had trailed before the page was opened](chart-forgot-trailing-views.md)
- [The default of an added column took workers past their memory, at every start](default-of-an-added-column.md)
- [The documented alert was silent while etcd was down](alert-silent-without-the-log.md)
- [The drill with sources failed once, and its log was lost](a-drill-that-failed-once.md)
- [The leader of a large cluster spun for ever, and no standby took over](leader-spins-on-slow-links.md)
- [The leader's wrong clock changed `now()` in views](leaders-clock-changed-views.md)
- [The ledger refused reads that fitted](ledger-charged-too-much.md)
- [The loss of the newest file in `commits/` stopped a cluster, and the way on lost a write](lost-copy-of-the-latest-entry.md)
- [The mark of a known issue excused any failure](known-issues-excused-anything.md)
- [The oldest new view waited for a step of its own that had no priority](urgent-view-waited-for-its-own-turn.md)
- [The parser read some of PostgreSQL's syntax as something else](misread-syntax.md)
- [The places of wide rows were kept whole, by runs and by backfills](places-as-large-as-rows.md)
- [The planner's sample refused a view that fits](sample-refused-a-view.md)
- [The planner's samples took a small worker past its memory](samples-of-wide-rows.md)
- [The proxy of `seamline chaos` held up nodes that were not cut off](chaos-proxy-held-up-sound-nodes.md)
- [The read set forgot reads at a new index, and missed a swap](read-set-missed-names-and-indexes.md)
- [The rebuild of an outgrown view waited behind the work that it was to end](shadow-waited-behind-its-own-view.md)
- [The schema in `live.orders.id` was ignored](schema-before-a-column.md)
- [The scrubber put back objects that were being collected](scrubber-restored-collected-objects.md)
- [The search of a DELETE ran a costly condition inside epochs, and stopped all commits](search-held-up-epochs.md)
- [The shares of memory added up to more than the whole](shares-added-up-to-more-than-the-memory.md)
- [The status gave `57P03` if the store failed just after DDL](status-after-ddl-in-an-outage.md)
- [The test of warm handovers failed one time in three](warm-handover-test-raced.md)
- [The token of a replaced table fenced the newer producer](token-of-a-replaced-table.md)
- [Three collations were not PostgreSQL's](arguments-kept-their-own-collations.md)
- [Three more corners of types and zones differed from PostgreSQL](names-in-lists-and-zones-after-a-colon.md)
- [Totals silently lacked the rejected messages of a table without a key](kafka-keyless-rejects.md)
- [True NULLs blocked a table that was upgraded or attached](debezium-true-nulls-in-older-tables.md)
- [Twenty short statements made the catalog too large to start from](catalog-without-a-bound.md)
- [Two behaviours of Kafka tables were lost together with their tests](kafka-checks-that-were-lost.md)
- [Two clusters on one store deleted each other's objects](two-logs-on-one-store.md)
- [Two expressions that print alike were taken for one](expressions-that-print-alike.md)
- [Two keys upstream with one form in UTF-8 became one row](two-keys-with-one-form.md)
- [Two of four workers that lost the store stopped commits for 21 s](half-of-the-workers-stopped-commits.md)
- [Two races in the tests' harness failed sound tests](tests-that-failed-by-chance.md)
- [Two sinks with records in different schemas took turns at one table](sinks-took-turns-across-schemas.md)
- [Two sinks wrote to one table](two-sinks-to-one-table.md)
- [Two views that rejoined in turn were never readable together](views-rejoined-in-turn.md)
- [Under a recursive `UNION`, a view had `1.0` and its query `1.00`](recursive-union-showed-another-look.md)
- [Updating large rows put them into every manifest](bounds-as-long-as-rows.md)
- [Values changed on their way from Parquet into a column](parquet-values-printed-and-parsed.md)
- [Values leaked through a reject's error, `ADD COLUMN` and `EXPLAIN`](values-leaked-past-grants.md)
- [Views kept wrong plans through an upgrade](upgrade-kept-wrong-plans.md)
- [Views that began to trail at different epochs made the commit record too large for the log](commit-record-outgrew-the-log.md)
- [Views that didn't fit were let in, and a backfill was never stopped](views-that-did-not-fit.md)
- [Views that fitted at a fast moment overloaded the cluster afterwards](views-admitted-at-a-fast-moment.md)
- [Views that trailed took a worker past its memory, with their scan positions alone](scan-positions-for-every-partition.md)
- [Views whose state didn't fit could keep a cluster from starting](mended-one-view-at-a-time.md)
- [Views with known damage were shown as healthy](damaged-views-shown-healthy.md)
- [While the log was down, `/metrics` gave a series without a password](metric-without-a-password.md)
- [With `allow_stale_reads`, a `READ ONLY` block read two epochs](stale-read-in-a-block.md)
- [Without a secret, the passwords of sources and sinks were stored in the clear](passwords-in-the-clear.md)
- [Without either copy of a manifest, not even a `DROP` got through](lost-manifest-stopped-drops.md)
- [`(SELECT ... LIMIT 2) OFFSET 1` gave other rows](clauses-after-parentheses.md)
- [`/api/sql` counted only the rows of a write that it showed](count-of-a-write-cut-short.md)
- [`57P03` asked for a retry after a part of the request had been committed](retry-code-after-a-committed-part.md)
- [`= ANY (array)` compared in the wrong type](any-compared-as-in.md)
- [`ADOPT SOURCES` in a moved copy dropped its original's slot](adopted-an-earlier-originals-sources.md)
- [`ADOPT SOURCES` succeeded, and adopted only some of many sources](only-some-sources-adopted.md)
- [`CASE` didn't guard a subquery by an outer join's pairs, or late in a chain](guards-by-pairs-and-in-chains.md)
- [`CASE` didn't guard the joins within a subquery](guards-missed-join-keys.md)
- [`COLLATE "C"` sorted the text of another encoding otherwise than upstream](collate-c-in-another-encoding.md)
- [`COPY` called a Delta Lake table damaged if a partition column had been widened](copy-refused-a-widened-partition-column.md)
- [`COPY` could misread CSV beneath a partition's folder](csv-in-partitions-misread.md)
- [`COPY` gave a number to a NULL in a `serial` column](copy-numbered-a-null.md)
- [`COPY` loaded an Iceberg metadata file that was later than the folder's hint](copy-ignored-the-version-hint.md)
- [`COPY` loaded the dead files of Delta Lake and Iceberg tables](copy-loaded-dead-files.md)
- [`COPY` loaded the files that Spark had not committed](copy-loaded-sparks-uncommitted-files.md)
- [`COPY` of an Iceberg folder could load an uncommitted or an old snapshot](copy-guessed-an-iceberg-folders-metadata.md)
- [`COPY` refused a Parquet file with many columns](copy-refused-wide-parquet.md)
- [`COPY` shifted the dates in Spark's legacy calendar](copy-shifted-julian-dates.md)
- [`COPY` skipped a compressed file, or doubled a file's rows](copy-skipped-or-doubled-rows.md)
- [`CREATE ... IF NOT EXISTS` returned while its view could not be read](if-not-exists-returned-early.md)
- [`CREATE TABLE AS` left its staging table if its worker had no partitions, and died](load-outlived-its-scanner.md)
- [`DECLARE` and `FETCH` failed in one query string](cursor-in-a-string.md)
- [`DEFAULT VALUES` failed if the first column was serial](default-values-refused-a-serial.md)
- [`DISTINCT` in an aggregate went by something other than its arguments](distinct-by-the-wrong-value.md)
- [`FILTER` guarded only an aggregate's first argument](filter-guarded-one-argument.md)
- [`FROM` was dropped after a column named `leading`, `trailing` or `both`](from-dropped-after-a-word-of-trim.md)
- [`GRANT UPDATE` didn't reach an open stream](grant-missed-an-open-stream.md)
- [`IF NOT EXISTS` didn't wait in a block with another change](if-not-exists-in-a-block.md)
- [`IS NULL` of a followed composite value ignored its fields](null-test-of-a-composite.md)
- [`REFRESH TABLE` succeeded, but the old table was still followed](refresh-table-undone.md)
- [`REINDEX CONCURRENTLY` had a table copied again](reindex-caused-a-second-copy.md)
- [`RESTART IDENTITY` was ignored](restart-identity-ignored.md)
- [`REVOKE USAGE` missed what was open on a renamed schema](usage-went-by-an-old-name.md)
- [`SHOW CREATE` gave a view another function](show-create-called-a-later-function.md)
- [`SUBSCRIBE ... SINCE` gave rows that were gone before the grant](since-reached-behind-a-grant.md)
- [`SlowDown` multiplied deletions, and `InternalError` passed for damage](slow-down-multiplied-deletes.md)
- [`VERIFY` quoted a rejected value, and `/api/sql` ignored the time zone](verify-quoted-a-reject.md)
- [`WINDOW` was taken for a column's alias](window-taken-for-an-alias.md)
- [`age(date)` was an hour off where the zone skipped midnight](age-of-a-skipped-midnight.md)
- [`ascii` and `chr` were refused beside a database in `LATIN1`](codes-of-latin1.md)
- [`json_agg(DISTINCT ...)` listed a followed enum or collated text in another order](order-of-distinct-followed-values.md)
- [`json_agg` dropped the spaces before its first element](json-agg-trimmed-its-first-element.md)
- [`lag_seconds` was lower than the age of a missing row](lag-that-was-too-low.md)
- [`pg_dump --table` and `pg_dump -Fc` failed](pg-dump-of-one-table.md)
- [`rebuild-log` and `restore` refused the certificates of `deploy/`](commands-refused-the-nodes-certificates.md)
- [`rebuild-log` let a paused site serve old rows, if the new log had the old one's address](paused-site-at-the-same-address.md)
- [`rebuild-log` overwrote another cluster's log, or made a second one](rebuild-of-the-wrong-log.md)
- [`rebuild-log` took a copy for the original, and refused stores that it could have mended](store-behind-its-log.md)
- [`restore` and `rebuild-log` failed without etcd's first member, hung, or refused an old log](log-commands-and-etcd.md)
- [`seamline up` failed beneath a folder that it may not list](parent-that-cannot-be-listed.md)
- [`seamline up` waited for TLS from its own nodes](up-waited-for-tls.md)
- [`serial` repeated or skipped numbers after `ROLLBACK TO`](serials-after-a-rollback.md)
- [`set_config('search_path', 'Big', false)` found the wrong schema](search-path-case.md)
- [`status --dir` showed another cluster](status-of-another-cluster.md)
- [`truncated_at` brought back the rows of an incremental snapshot](truncated-at-kept-a-snapshot.md)
- [`up` gave a node up after one failed start](up-gave-a-node-up.md)
- [`upper('Montréal')` was `MONTRéAL`, and `ILIKE` missed it](letters-outside-ascii.md)

## Open

The [known issues](../../docs/known-issues.md) say what to do about each.

- [Tables that Debezium routes to one topic lose rows](routed-tables-shared-a-key.md)
- [An older Flight stream outlasted a newer one](older-stream-outlasted-a-cut.md)
- [Nodes stay with one slow member of etcd](slow-member-of-etcd.md)
- [Views that have had a subscriber take a worker past its memory](changelog-entries-outgrow-the-memory.md)
- [One role's `view_cpu_limit` blocks all large writes to a shared table](owners-limit-blocks-writers.md)
- [`now()` in a recursive term makes a view unreadable for a minute](now-in-a-recursive-term.md)
- [Bands and as-of joins form all pairs in common spellings](bands-in-other-spellings.md)
- [`view_cpu_limit` is hardly enforced for rows that SQL writes](owners-limit-misses-statements.md)
- [`SELECT` and `VERIFY` form all pairs for as-of, band and `OR` joins](reads-form-all-pairs.md)
- [Three kinds of read get `53200` in place of spilling](reads-that-do-not-spill.md)
- [A `LIMIT` doesn't end an endless recursion that is joined](endless-recursion-under-a-join.md)
- [A load into a keyed table is thrown away if a worker leaves at its end](keyed-load-lost-at-its-end.md)
- [An update of an expired row makes a Debezium table unreadable](update-of-an-expired-row.md)
- [Damage to what an interrupted backup has copied fails all later backups](damage-in-an-interrupted-backup.md)
- [A coordinator with a wrong store is ready](ready-with-a-wrong-store.md)
- [A dump can't restore a `TABLESAMPLE` view once its table has gained a column](dump-of-a-sample.md)
- [A dump can't restore a Kafka table whose option names a dropped column](dump-names-a-dropped-column.md)
- [`SHOW FAILING ROWS` misses a recursion's rows, and repeats others](failing-rows-missed-or-repeated.md)
- [A view with a reader can be replaced with other columns only so often](replacements-use-up-columns.md)
- [The Helm chart's waits and guards fail in common set-ups](faults-of-the-chart.md)
- [The documents disagree in some corners](documents-that-disagree.md)
