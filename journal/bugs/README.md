# Bugs

One page for each bug: who found it, how it showed, its cause, the fix, what that cost, and its test. `make bug-lists` writes the table from their titles and states.
They come from the reviews of 101206c, 50b7ed17 and 392500eb, and from attacks on the fixes. To find a bug's test, look on its page, or search the tests' comments for its id: `git grep -w K2 '*_test.go'`.
Tests of a Y or a Z that has no page mostly guard against fixes that were tried and did harm.

| state | means |
| --- | --- |
| fixed | Its test passes. Some pages name, under "Left", a narrow case that remains and has no test. |
| a limit | All or part of it stays, and the manual says so, mostly among [the limits](../../docs/promises.md#the-limits). |
| gone | It needed a link with a release that this one no longer links with. |
| open, partly fixed | It is in [the known issues](../../docs/known-issues.md), with its lines "You see", "When" and "What to do". Each has a test that is expected to fail ([isolate](../../internal/lab/isolate/isolate.go)). With `TWINBOX_KNOWN_BUGS=fail`, that fails as any other does. |

| id | state | |
| --- | --- | --- |
| [A1](A1-an-alias-with-two-owners.md) | fixed | in a fleet, an alias that two accounts had went to either |
| [A2](A2-a-move-back-blamed-the-directory.md) | fixed | a move that a late disk held up blamed the directory, and named no way on |
| [A3](A3-a-move-run-again-never-ended.md) | fixed | `account move` that was run again never ended, or left partners waiting |
| [A4](A4-a-plan-split-a-chain.md) | fixed | `rebalance` and `pair drain` parted accounts that share folders |
| [AC1](AC1-the-last-master-stays.md) | fixed | a master user whose line was deleted still opened every mailbox |
| [AC2](AC2-a-hold-lifts-once-ids-are-dropped.md) | fixed | once the query had no ids, a name's next owner opened the last one's mail |
| [AC3](AC3-an-alias-for-a-shared-mailbox-bounces.md) | fixed | a database's alias for a shared mailbox bounced |
| [AC4](AC4-a-paused-side-misses-a-lock.md) | fixed | a side that was paused let a locked user in |
| [AC5](AC5-a-lock-behind-many-changes.md) | fixed | a restarted side let a locked user in while other changes were crossing |
| [AC6](AC6-commands-at-once-undo-each-other.md) | fixed | commands on both linked sides at once undid each other |
| [AC7](AC7-a-detail-after-a-name-with-a-plus.md) | fixed | mail for `smith+jones+Lists@` went to Smith |
| [AC8](AC8-waiting-redirects-bounced-a-domains-mail.md) | fixed | one user's waiting redirects made their domain's mail bounce |
| [AC9](AC9-a-new-machine-and-a-reused-name.md) | fixed | a new machine filed a reused name's mail with its earlier owner |
| [AC10](AC10-old-commands-undid-an-edit.md) | fixed | a new machine took a `lock` out of its own file |
| [AC11](AC11-a-hash-takes-all-memory.md) | fixed | one Argon2 hash ended both servers |
| [AC12](AC12-a-hash-takes-days.md) | fixed | one slow hash kept others from logging in |
| [AC13](AC13-status-named-accounts-without-a-token.md) | fixed | `/api/status` named accounts to a caller with no token |
| [AC14](AC14-a-side-ignores-its-peers-hold.md) | fixed | a side without the database ignored its peer's hold |
| [AC15](AC15-a-fleets-side-starts-with-old-locks.md) | fixed | a fleet's side started with its old locks and passwords |
| [AC16](AC16-a-member-with-only-app-passwords.md) | fixed | in a fleet, a member who had only app passwords couldn't open a shared mailbox |
| [AC17](AC17-no-quota-warning-when-both-sides-took-mail.md) | fixed | no quota warning came if both sides took mail as the account passed the level |
| [AC18](AC18-a-lock-missed-a-file-that-was-cut-short.md) | fixed | `account lock` silently missed a side whose file was cut short |
| [AC19](AC19-a-tokens-session-outlasted-a-new-password.md) | fixed | a token's session outlasted a new password |
| [AC20](AC20-an-accept-let-the-next-owner-in.md) | fixed | a repeated `account accept --keep-mail` let the name's next owner in |
| [AC21](AC21-a-name-just-written-in-was-denied-to-the-peer.md) | fixed | a side told its peer that a name with a `+`, just written into its file, was nobody's |
| [admit](admit-drops-acknowledged-changes.md) | fixed | admitting a machine undid its deletions, flags, revocations and locks |
| [AH1](AH1-two-lists-of-holds-in-one-file.md) | fixed | with a database, a legal hold kept both servers from starting again |
| [AT1](AT1-a-snapshot-that-outruns-its-first-run.md) | fixed | a snapshot with its memory lost APPENDs, and revived deleted mail |
| [AT2](AT2-an-admitted-machine-loses-its-own-mail.md) | fixed | an admitted machine lost the mail that it had handed over |
| [AV1](AV1-a-second-copy-passed-the-operators-redirect.md) | fixed | a second copy got past the operator's redirect to a quarantine |
| [AV2](AV2-a-routers-restart-cut-an-upload.md) | fixed | a router's restart cut an APPEND half way through the drain |
| [AV3](AV3-a-side-that-had-shown-no-public-folders-reused-their-numbers.md) | fixed | a side that had shown no public folders showed a new public account under the old one's numbers |
| [AV4](AV4-a-move-lifted-a-stopgap-lock.md) | fixed | a move lifted a lock that was set while etcd was away |
| [AV5](AV5-a-late-rename-undid-one-made-on-the-last-release.md) | fixed | after a stay on a pair with 1.3.0, a late disk's RENAME undid a later one |
| [AV6](AV6-expired-tokens-slowed-a-webmails-logins.md) | fixed | a few expired tokens slowed all of a webmail server's logins |
| [AV7](AV7-a-survivor-shut-public-folders-for-an-old-change.md) | fixed | a survivor shut the public folders for a change of account that was long done |
| [AV8](AV8-with-sharing-off-an-own-folder-took-a-shared-ones-numbers.md) | fixed | with sharing off, a user's own folder took a shared folder's name and numbers |
| [AV9](AV9-a-late-delete-took-later-rights.md) | fixed | a late disk's DELETE, made again after a move, took away rights that were given later |
| [B1](B1-quit-deletes-unsent-mail.md) | fixed | a pipelined POP3 QUIT deleted mail that had not left the server |
| [B2](B2-managesieve-no-for-a-change.md) | fixed | ManageSieve said NO to a change that was made |
| [B3](B3-saved-result-misses-promoted-mail.md) | fixed | a change to `$` said OK, and passed over promoted or hidden mail |
| [B4](B4-vanished-left-out.md) | fixed | UID FETCH with VANISHED left out mail that the session had never listed |
| [B5](B5-no-for-a-move-between-accounts.md) | fixed | a MOVE to another account was refused after the mail had left |
| [B6](B6-lagging-side-bounces.md) | fixed | a side that lagged bounced mail for an account that had room |
| [B7](B7-mail-text-in-the-log.md) | fixed | a folder's name that a script made from a message was logged |
| [B8](B8-close-of-a-renamed-folder.md) | fixed | CLOSE said OK, and the mail that was marked lived on |
| [B9](B9-no-for-a-change-that-was-cut-off.md) | fixed | a change that was cut off while it waited for the peer could get NO |
| [B10](B10-token-for-a-lookalike.md) | fixed | a token for a lookalike address opened an account whose name is not ASCII |
| [B11](B11-a-redirect-asked-for-smtputf8.md) | fixed | Postfix bounced a redirect with UTF-8 in its header |
| [B12](B12-a-move-to-another-account-drops-flags.md) | fixed | a MOVE to another account dropped the peer's flag changes, an undeletion too |
| [B13](B13-compressed-commands-were-not-queued.md) | fixed | with COMPRESS, queued UID commands missed their messages after a promotion |
| [B14](B14-a-session-kept-its-quota.md) | fixed | an open IMAP session kept the quota that it had at login |
| [B15](B15-a-uidl-changed-in-another-account.md) | fixed | a MOVE to another account and back changes the POP3 UIDL |
| [B16](B16-a-bounce-by-an-old-quota.md) | fixed | just after a partition, a side bounced mail by a quota that had been raised |
| [B20](B20-nginx-drops-the-mailbox.md) | a limit | through nginx, a member who names a shared mailbox gets their own |
| [B21](B21-a-name-that-an-account-had-left.md) | fixed | a pair knew an account by a name that it had left |
| [B22](B22-one-slow-redirect.md) | fixed | one redirect that the relay was slow over held up all others |
| [B23](B23-patterns-taken-for-plain-characters.md) | fixed | parts of a regular expression were taken for plain characters |
| [B24](B24-an-alias-hid-a-public-folder.md) | fixed | mail to an alias let a script hide a public folder |
| [B25](B25-a-rename-hid-public-folders.md) | fixed | a RENAME to "Public" or "Shared" hid other accounts' folders |
| [B26](B26-first-mail-without-the-script.md) | fixed | a side that started on an old disk took its first mail without the user's script |
| [B30](B30-status-hid-an-unserved-account.md) | fixed | status did not name an account that an import had left unserved |
| [B70](B70-a-compacted-shelf-hid-a-log.md) | fixed | a compacted shelf made a recovery without the manifest pass over a log |
| [B80](B80-quoted-strings-were-read-byte-by-byte.md) | fixed | long quoted strings kept the server busy after their senders had gone |
| [backups](backups-rot-in-a-shared-file-goes-unseen.md) | fixed | rot in a backup's shared file could go unseen for 60 runs, in silence |
| [BH1](BH1-keep-removed-erases-a-held-accounts-other-copy.md) | fixed | `keep_removed` erases a held account's mail on a pair that doesn't own it |
| [BH2](BH2-releasing-a-copy-releases-the-owners-hold.md) | fixed | `--release-legal-hold --pair` lifts the owner's hold |
| [BH3](BH3-restore-account-puts-private-mail-in-a-shared-folder.md) | fixed | `restore account` puts private mail in a shared folder that has taken its name |
| [BH4](BH4-giving-an-account-to-its-real-pair-lifts-its-hold.md) | fixed | `pair reclaim` lifts an account's legal hold, and says nothing |
| [BH5](BH5-undelete-alone-puts-private-mail-in-a-shared-folder.md) | fixed | `undelete --alone` puts private mail in a folder that the other side has shared |
| [BH6](BH6-a-fleet-cannot-hold-a-renamed-and-removed-account.md) | fixed | a fleet refuses a hold on a listed account that was renamed and removed before its pair joined |
| [BH7](BH7-a-backup-lacked-held-mail.md) | fixed | a backup from a rebuild counted as whole, though it lacked the held mail |
| [BH8](BH8-an-export-blamed-the-relay.md) | fixed | an export said that mail in quarantine waits for the relay |
| [BK1](BK1-an-older-copy-revived-deleted-mail.md) | fixed | a restored pair had deleted mail again, from the side whose copy was older |
| [BK2](BK2-restored-mail-stayed-hidden.md) | fixed | `restore account --alone` restored mail that stayed hidden |
| [BK3](BK3-a-replaced-machines-backup.md) | fixed | the backup of a replaced machine counted as the newest |
| [BK4](BK4-a-damaged-pack-lost-its-catalog.md) | fixed | mending one bad byte took a whole pack out of the history |
| [BK5](BK5-a-backup-from-early-in-a-rebuild.md) | fixed | a backup from early in a rebuild was restored as if it were whole |
| [BK6](BK6-lost-mail-was-restored-twice.md) | fixed | `restore account` from off-site brought hidden mail back twice |
| [BK7](BK7-a-missing-point-was-not-mended.md) | fixed | the follower went on after a missing point that the check had found |
| [BK8](BK8-scripts-without-mail.md) | fixed | the scripts of an account with no mail couldn't be restored |
| [BK9](BK9-a-retry-doubled-restored-mail.md) | fixed | an MTA's retry doubled a message that had been restored |
| [BK10](BK10-the-copy-kept-an-old-account-file.md) | fixed | the off-site copy kept the old account file once its link was replaced |
| [BK11](BK11-restarts-kept-dead-packs.md) | fixed | frequent restarts kept erased mail in the off-site copy for good |
| [BK12](BK12-a-restore-doubled-the-volumes.md) | fixed | `restore server` from off-site wrote all mail to the volumes again |
| [BK13](BK13-a-last-point-passed-for-in-step.md) | fixed | `restore account` ignored mail that only a dead side's copy had |
| [BU1](BU1-an-upgrade-takes-a-stop-back.md) | fixed | `fleet upgrade` and `fleet restart` take an operator's `host stop` back |
| [BU2](BU2-an-unfinished-upgrade-restarts-a-side-for-ever.md) | fixed | after a `fleet upgrade` that stopped, the agent restarts a healthy side for ever |
| [BU3](BU3-a-seed-without-its-volume-is-restored-as-whole.md) | fixed | restoring a seed whose volume is mounted elsewhere deletes all its mail, and exits with 0 |
| [BU4](BU4-mail-deleted-during-a-round-is-missing-from-its-point.md) | fixed | an off-site point lacks the mail that is deleted before its round has fetched the bodies |
| [BU5](BU5-a-seed-is-taken-from-a-side-that-is-being-rebuilt.md) | fixed | `twinbox seed` takes a side that is 7% rebuilt for whole, and so does the restore of that seed |
| [BU6](BU6-after-a-change-of-recipients-a-dead-sides-copy-is-passed-over.md) | fixed | after a change of `--encrypt-to`, `restore account` passed over a dead side's copy |
| [BU7](BU7-an-upgrade-leaves-a-seed-on-the-old-release.md) | fixed | `fleet upgrade` passes over a running seed |
| [BV2](BV2-a-restored-machine-refused-new-folders.md) | fixed | a machine whose witness was a copy refused CREATE and RENAME until it met its peer |
| [BV3](BV3-a-frozen-stand-in-was-never-read.md) | fixed | a stand-in that was lost while frozen was never read |
| [BV4](BV4-a-host-that-was-lost-before-the-upgrade-got-no-key.md) | fixed | a host that was lost before the upgrade got no new key |
| [BV6](BV6-a-lost-stand-ins-streams-are-locked-by-a-change-of-keys.md) | partly fixed | a change of keys locks the streams of a stand-in that is lost |
| [BW1](BW1-a-pause-held-bodies-back-for-good.md) | fixed | after a pause in mid-burst, bodies gave way until the next burst |
| [C1](C1-import-misses-part-of-a-namespace.md) | fixed | an import left out a public namespace's root, and any namespace with `list = no`, with exit 0 |
| [C2](C2-inbox-imported-twice.md) | fixed | an import brought the inbox twice from a Dovecot with `prefix = Mail/` |
| [C10](C10-status-showed-the-unknown-as-well.md) | fixed | The console and status showed what they did not know as well |
| [C11](C11-no-warning-before-a-full-disk.md) | fixed | Nothing warned before a disk was full |
| [C12](C12-remote-backup-needed-a-configuration.md) | fixed | A backup from another machine needed a server's configuration |
| [C13](C13-btrfs-and-large-sectors.md) | fixed | Reserved blocks did not hold on Btrfs, and direct writes failed on large sectors |
| [C14](C14-memory-limit-ignored.md) | fixed | A container's limit on memory was ignored |
| [C30](C30-renumbering-in-a-long-stream.md) | fixed | a disk lost in mid-stream renumbered mail whose bodies had long crossed |
| [C31](C31-operator-waited-for-the-stream.md) | fixed | an operator's change waited for every other account's bodies |
| [C32](C32-countdown-stood-still.md) | fixed | the sender's count of mail on one disk stood still during a stream |
| [C33](C33-whole-backlog-counted-as-lacking.md) | fixed | a side that was cut off in mid-stream said that it lacked the whole backlog |
| [C34](C34-left-the-queue-before-it-was-safe.md) | fixed | an account could leave the queue before its mail was recorded as safe |
| [CK1](CK1-a-retry-of-lost-mail-stayed-hidden.md) | fixed | a retry of lost mail got 250, and the message stayed hidden for a while |
| [CK2](CK2-a-first-listing-apart-syncs-for-each-folder.md) | fixed | the first listing with STATUS while apart syncs once for each folder |
| [CK3](CK3-a-folder-with-lost-mail-cannot-be-deleted.md) | partly fixed | DELETE of a folder with lost mail gets OK, and the folder stays |
| [CL1](CL1-many-field-names-took-every-core.md) | fixed | a FETCH of many header fields kept every core busy after its client had gone |
| [CL2](CL2-a-short-utf-32-body.md) | fixed | a body of three bytes broke every search and preview of its folder |
| [CL3](CL3-begun-sections-held-uncounted-memory.md) | fixed | one short FETCH held 100 MB that no allowance counted |
| [CL4](CL4-a-waiting-store-held-uncounted-memory.md) | fixed | a pipelined STORE waited in its run, and counted against no allowance |
| [CL5](CL5-a-catenate-waited-for-any-upload.md) | fixed | a tiny CATENATE waited 30 s for any other upload of its account |
| [CL6](CL6-a-stop-reset-a-client-that-pipelined.md) | fixed | a planned stop reset a client that pipelined, and marked mail that it never got |
| [CL7](CL7-a-summary-held-up-a-stop.md) | fixed | SIGTERM failed while a side prepared summaries of one stranger's message |
| [CL8](CL8-a-rename-changed-the-mailboxid.md) | fixed | while the peer was away, renaming a new folder changed its MAILBOXID |
| [CL9](CL9-a-move-between-accounts-shuffled-mail.md) | fixed | a MOVE to another account filed its mail in random order, and could skip the owner's quota warning |
| [CL10](CL10-a-large-move-lost-its-copyuid.md) | fixed | a large UID MOVE gave no COPYUID if another session had expunged one of its parts |
| [CL11](CL11-unlisted-differences-from-dovecot.md) | fixed | SEARCH FROM missed an address with its quotes, and a part labelled `base64;` was not decoded |
| [CL12](CL12-list-waited-for-another-account.md) | fixed | every LIST waited 15 s for each other account that could not be served |
| [CL13](CL13-message-global-in-rev2.md) | fixed | in IMAP4rev2 a `message/global` part had a structure outside the grammar, and empty sections |
| [CL14](CL14-the-index-rebuilt-without-end.md) | fixed | one message kept the search index rebuilding for good |
| [CL15](CL15-a-catenate-went-by-old-room.md) | fixed | a CATENATE was invited to send a part for which the quota had no room |
| [CN1](CN1-an-alias-that-was-turned-took-no-mail.md) | fixed | an alias that was turned to a shared mailbox took no mail for 7 days |
| [CN2](CN2-an-outage-gave-a-plus-alias-to-another.md) | fixed | while the database was away, mail for an alias with a `+` went to another person |
| [CN3](CN3-a-wrong-database-bounced-indirect-aliases.md) | fixed | a wrong database bounced the aliases of shared mailboxes, and aliases of aliases |
| [CN4](CN4-a-new-app-password-in-sql-ended-all-sessions.md) | fixed | a change of app passwords or switches in the database ended all sessions on one side |
| [CN5](CN5-guesses-locked-an-ldap-account-for-good.md) | fixed | with the manual's filter, a few guesses locked an LDAP account for good |
| [CN6](CN6-one-wrong-ldap-password-ended-sessions.md) | partly fixed | one wrong password ended an LDAP user's sessions, and counted twice |
| [CN7](CN7-a-restart-in-an-outage-let-an-old-password-in.md) | fixed | after a restart in a database's outage, a linked side took an old password |
| [CN8](CN8-the-old-owners-token-opened-the-new-owners-mail.md) | fixed | the old owner's token opened the mail of a name's new owner |
| [CN9](CN9-behind-haproxy-guesses-made-postfix-refuse-others.md) | fixed | behind HAProxy's port, a stranger's guesses made Postfix refuse other senders |
| [CN10](CN10-a-fleet-sent-an-aliass-mail-to-the-wrong-pair.md) | fixed | a fleet sent the mail of a shared mailbox's alias to the wrong pair |
| [CN11](CN11-a-list-reached-only-one-member.md) | fixed | a list in the table of aliases got 250, and reached only one member |
| [CN12](CN12-a-frozen-side-stopped-postfix-for-a-minute.md) | partly fixed | behind HAProxy, a frozen side stopped Postfix for a minute |
| [CN13](CN13-a-side-without-ldap-took-a-changed-password.md) | fixed | with `login_by_bind`, a linked side that had lost LDAP took a password that was changed |
| [CN14](CN14-a-slow-database-deferred-tagged-mail.md) | fixed | a slow database deferred a known account's mail, if the address had a `+` |
| [CN15](CN15-unlocking-a-domain-locked-an-account.md) | fixed | after an upgrade, unlocking a domain locked an account on one side |
| [CN16](CN16-a-wrong-replica-ended-the-peers-sessions.md) | fixed | a wrong replica on one side ended the sessions on the other |
| [CO1](CO1-mail-moved-back-kept-its-uid.md) | fixed | mail that was moved back after a RENAME of INBOX returned under its old UID |
| [CO2](CO2-imported-folders-shared-a-uidvalidity.md) | fixed | two imported folders brought one UIDVALIDITY to one name |
| [CO3](CO3-a-move-overtook-its-folder.md) | fixed | a MOVE to another account's new folder was filed in that account's INBOX |
| [CO4](CO4-a-second-rescue-was-lost.md) | fixed | mail that was sent again was not rescued, if its first copy had been |
| [CO5](CO5-an-undone-move-revived-mail.md) | fixed | a move that ended where it began brought back mail that was deleted by way of Trash |
| [CO6](CO6-two-aliases-shared-one-memo.md) | fixed | a retry was filed again, if each side had taken it for another alias |
| [CO7](CO7-a-copy-passed-over-expunged-mail.md) | fixed | a COPY by sequence numbers said OK without mail that was expunged meanwhile |
| [CO8](CO8-a-large-copy-brought-back-a-deleted-folder.md) | fixed | a folder that was deleted during a large COPY came back, with a part of the copies |
| [CO9](CO9-an-old-disk-dropped-new-mail.md) | fixed | a restored side dropped new mail as a retry |
| [CO10](CO10-a-forwarded-flag-hid-an-earlier-one.md) | fixed | a flag that had followed a message made its next MOVE drop an earlier one |
| [CR1](CR1-mail-that-a-lost-disks-rename-saved-lost-its-flags.md) | fixed | mail that a lost disk's RENAME saved lost that disk's flag changes |
| [CR2](CR2-a-lost-deleters-mail-returned-in-the-renamed-folder.md) | fixed | mail that a lost disk had got and deleted returned in the folder that its peer had renamed |
| [CR5](CR5-a-partition-revived-a-copy-that-its-side-had-deleted.md) | fixed | a partition revived a copy that its side had deleted, and a folder that both had |
| [CR6](CR6-mail-deleted-in-an-outage-took-the-survivor-past-its-memory.md) | partly fixed | mail that was deleted while a disk was dead took the survivor past its memory in the rebuild |
| [CR7](CR7-a-client-on-a-cut-off-new-disk-stopped-an-accounts-mail.md) | fixed | a client on a new disk that was cut off stopped a large account's mail there |
| [CR8](CR8-a-survivors-poll-took-a-round-trip-for-each-thousand-messages.md) | fixed | after a lost machine, a poll of a large, busy folder lasted most of the rebuild |
| [CT1](CT1-a-filtered-repeat-was-lost-after-a-long-partition.md) | fixed | a repeat that a script had filed was lost after a long partition |
| [CT2](CT2-a-repeat-is-lost-after-a-long-partition.md) | fixed | a repeat was lost if the sides were apart for over a retry window |
| [CV1](CV1-a-late-grant-took-old-restored-mail-out-of-its-folder.md) | fixed | a lost disk's grant took mail that had been restored long ago out of its shared folder |
| [CV2](CV2-the-new-command-restored-nothing-to-the-last-release.md) | fixed | the new command could restore no account to a server of 1.3.0 |
| [CV3](CV3-an-undo-by-folder-took-nothing.md) | fixed | `--folder A --undo` took nothing once another folder had been restored from a later backup |
| [CV4](CV4-a-late-stream-revives-mail-that-went-to-a-shared-folder-and-back.md) | open | a late stream revives mail that went to a shared folder and back |
| [CV5](CV5-a-returned-volume-was-not-read-while-the-peers-was-missing.md) | fixed | a dead volume that was back was never read while the peer's was missing |
| [CV6](CV6-one-large-delivery-dropped-anothers-deleted-mail.md) | fixed | one large delivery dropped another user's deleted mail, on a disk that was nearly empty |
| [CV7](CV7-a-deletion-on-the-new-disk-takes-what-the-lost-one-had-filed.md) | partly fixed | a new disk's moves pass for knowledge of the lost disk's |
| [CV8](CV8-a-stream-read-apart-revived-mail-where-it-only-passed.md) | fixed | a stream that was read apart revived expunged mail, in a folder that it had only passed through |
| [CV9](CV9-a-volume-that-came-back-read-only-stayed-missing.md) | fixed | a missing volume that was mounted again read-only stayed missing |
| [CV10](CV10-a-second-lost-disk-took-restored-mail-out-of-its-folder.md) | fixed | after a second lost disk, a late grant took restored mail out of its folder |
| [CV11](CV11-a-compressed-client-deleted-behind-a-refused-copy.md) | fixed | a client with COMPRESS, or a DELETE, still deleted behind a refused COPY |
| [CV12](CV12-a-second-new-disk-let-a-late-grant-pass-the-shield.md) | fixed | a second new disk let a late grant pass the shield |
| [CW1](CW1-a-new-disk-was-current-too-soon.md) | partly fixed | a new disk was "current", and yet could not serve alone |
| [CY1](CY1-a-missing-folders-flags-marked-the-inbox.md) | fixed | flags for a missing folder marked the copy in INBOX |
| [CY2](CY2-a-repeated-move-revives-mail-deleted-by-way-of-trash.md) | fixed | the same MOVE on both sides revives mail that was then deleted by way of Trash |
| [CY3](CY3-a-quick-retry-was-forwarded-twice.md) | fixed | a quick retry was forwarded twice by a linked pair |
| [CY4](CY4-a-remembered-sort-left-out-promoted-mail.md) | fixed | a remembered SORT left out promoted mail |
| [CY5](CY5-a-sound-copy-was-the-duplicate-of-lost-mail.md) | fixed | a sound copy was discarded as the duplicate of lost mail |
| [CY6](CY6-ok-to-a-change-by-the-peers-old-uid.md) | fixed | a side says OK to a change by a promoted UID that only its peer showed |
| [CY7](CY7-renaming-a-new-folder-apart-takes-memory-for-all-its-mail.md) | open | in an outage, renaming a large new folder takes memory for all its mail, and holds up the account |
| [CY8](CY8-mail-that-came-back-by-an-alias-was-forwarded-again.md) | fixed | mail that came back under another of the account's addresses was forwarded again |
| [CY9](CY9-three-differences-from-pigeonhole.md) | fixed | three unlisted differences from Pigeonhole |
| [CY10](CY10-after-a-crash-a-move-there-and-back-revived-mail.md) | fixed | after a crash, a move there and back revived deleted mail |
| [CY11](CY11-a-deletion-by-a-dropped-doubles-uid-did-nothing.md) | fixed | a deletion by a dropped double's UID said OK, and the message stayed |
| [D70](D70-a-recovery-forgot-the-mail-on-the-volumes.md) | fixed | a recovery forgot the mail on the volumes |
| [D71](D71-a-lost-body-passed-for-a-torn-one.md) | fixed | a lost body passed for a torn one |
| [D72](D72-a-restore-trusted-a-volumes-files-by-name.md) | fixed | a restore trusted a volume's files by name |
| [D73](D73-a-running-server-took-an-older-copy-for-its-volume.md) | fixed | large mail was written to a disk that hid a volume |
| [D80](D80-a-retried-upload-shared-its-body.md) | fixed | a retried upload shared its body with the attempt before |
| [D81](D81-a-listing-could-wait-for-ever.md) | fixed | a listing of a bucket could wait for ever |
| [D82](D82-missing-volumes-were-called-a-full-disk.md) | fixed | missing volumes were called a full disk |
| [D83](D83-a-backup-placed-by-hand-was-trusted.md) | fixed | a backup that was put in place by hand was trusted |
| [D84](D84-two-quick-restores-shared-a-uidvalidity.md) | fixed | two quick restores shared a UIDVALIDITY |
| [D85](D85-a-fleets-copy-silently-lacked-the-accounts.md) | fixed | a fleet's off-site copy lacked the accounts, and only the manual said so |
| [D90](D90-status-said-standing-by-before-mail-was-deferred.md) | fixed | status said that a spare stood by before it deferred mail |
| [DA1](DA1-a-fleet-took-the-old-owners-token.md) | fixed | in a fleet, the old owner's token opened the mail of a name's new owner |
| [DA2](DA2-an-upgrade-tied-an-alias-for-good.md) | fixed | in a fleet's upgrade, an alias was tied to its old mailbox for good |
| [DA3](DA3-a-rename-shut-tokens-out.md) | fixed | a rename shut tokens with no `iat` out for a day |
| [DA4](DA4-one-leftover-date-kept-old-sessions.md) | fixed | one leftover date in LDAP kept the sessions of everybody's old passwords |
| [DA5](DA5-a-replaced-machine-brings-purged-mail-back.md) | fixed | A replaced machine brought purged mail back |
| [DA6](DA6-an-older-listing-counted-as-the-later.md) | fixed | after a restart in an outage, an older listing counted as the later one |
| [DA7](DA7-an-upgrade-forgot-undated-passwords.md) | fixed | an upgrade forgot the LDAP passwords that were older than the directory's policy |
| [DA8](DA8-a-second-owners-token-opened-a-restored-account.md) | fixed | a name's second owner's token opened the first owner's restored account |
| [DA9](DA9-a-list-skipped-a-member-who-waited.md) | fixed | a list got 250, and skipped a member who waited for `account accept` |
| [DB1](DB1-status-counted-records-without-bodies.md) | fixed | status stayed at WARNING while deleted mail was on one disk for minutes |
| [DB2](DB2-expired-mail-came-as-records-without-bodies.md) | fixed | mail that had expired came to the returning side as records without bodies |
| [DB3](DB3-the-line-for-joins-slowed-a-narrow-link.md) | fixed | the line for joins made clients wait four times as long on a full link |
| [DB4](DB4-a-late-streams-deleted-mail-stayed-on-one-disk.md) | fixed | deleted mail from a stand-in stayed on one disk, and status said OK |
| [DC1](DC1-a-bounded-gap-deferred-honest-mail.md) | fixed | One pattern with a bounded gap deferred an honest message for good |
| [DC1](DC1-a-second-stream-skipped-records-that-were-taken-back.md) | fixed | a stand-in's second stream skipped deleted mail whose records had been taken back |
| [DC2](DC2-an-offer-during-a-pass-was-lost.md) | fixed | a large bin that was offered again during a pass was not read again |
| [DC2](DC2-an-upgrade-leaves-two-mailboxids-for-a-folder.md) | fixed | after an upgrade the sides gave a folder two MAILBOXIDs |
| [DC3](DC3-a-disk-that-is-put-back-keeps-its-deleted-mail.md) | fixed | deleted mail on a disk that was put back stayed on that disk, and status said OK |
| [DC3](DC3-a-repeats-deletion-puts-the-other-message-in-trash.md) | fixed | new mail went to Trash, where another delivery of the same bytes had been deleted |
| [DC4](DC4-beside-1.1.0-a-moved-repeat-is-doubled.md) | gone | beside 1.1.0, a repeat that was moved was doubled |
| [DC4](DC4-records-without-bodies-escaped-to-a-new-disk.md) | fixed | a new disk copied records whose bodies had gone with the old one |
| [DC5](DC5-a-list-id-voided-the-operators-script.md) | fixed | A sender's List-Id voided the operator's script |
| [DC6](DC6-patterns-with-a-variable-deferred-a-circular.md) | fixed | Ten patterns with a variable deferred a small message to 500 people |
| [DD1](DD1-retries-kept-a-large-account-from-healing.md) | fixed | retried deliveries kept a large account from being healed |
| [DD2](DD2-a-crowd-waits-for-its-joins.md) | partly fixed | a crowd on the returning side waits over 3 s for its accounts to join |
| [DD5](DD5-each-delivery-did-a-slice-of-the-rebuild.md) | fixed | in a rebuild, each delivery to a large account did a slice of that work |
| [DF1](DF1-redoing-a-rename-gave-anothers-mail.md) | fixed | redoing a rename after a restore of etcd gave a user another's mail |
| [DF2](DF2-a-lost-plus-accounts-mail-went-to-another.md) | fixed | after a restore of etcd, a lost `+` account's mail went to another person |
| [DF3](DF3-an-old-restore-held-up-an-upgrade.md) | fixed | a restore of etcd from long ago held up an upgrade |
| [DF4](DF4-a-removal-during-an-upgrade-could-not-be-undone.md) | fixed | an account that was removed during a fleet's upgrade couldn't be restored |
| [DF5](DF5-a-move-from-1-1-failed.md) | fixed | no account could move from a pair with 1.1.0 to an upgraded one |
| [DF6](DF6-a-vanished-name-could-not-be-settled.md) | fixed | the advice for a vanished name was refused |
| [DF7](DF7-a-restore-gives-a-held-name-to-its-new-owner.md) | fixed | a restore of etcd gives a name's new owner the first one's mail |
| [DP1](DP1-a-dense-sides-queue-adds-to-the-lease.md) | open | When its peer dies, a dense side's queue adds to the lease |
| [DR1](DR1-a-rollback-in-an-outage-reuses-a-uid.md) | a limit | a machine that is rolled back within its peer's outage uses a UID again |
| [DR2](DR2-a-snapshot-with-its-memory.md) | fixed | a snapshot with its memory dropped the mail that it took |
| [DR3](DR3-a-real-side-refused-after-half-a-meeting.md) | fixed | a real side was refused after one start without its disk |
| [DS1](DS1-a-second-restart-on-a-full-disk-opens-no-port.md) | fixed | a second restart on a full disk opens no port |
| [DS2](DS2-a-backup-made-apart-brings-purged-mail-back.md) | gone | a backup that was made apart brings purged mail back, once the purge has lapsed |
| [DS3](DS3-one-lapsed-purge-makes-a-restore-drop-other-deleted-mail.md) | gone | one lapsed purge makes a restore drop other deleted mail, even today's |
| [DS4](DS4-an-unwritable-volume-empties-the-bin.md) | fixed | a volume that was unwritable for a few seconds emptied the bin |
| [DS5](DS5-a-hung-volume-that-nobody-uses-stops-its-side.md) | fixed | a hung volume that nobody used stopped its whole side |
| [DS6](DS6-erased-scripts-stay-in-the-outboxs-spare.md) | fixed | an erased account's scripts stay in the outbox's spare |
| [DS7](DS7-verify-calls-mail-lost-that-the-peer-has.md) | fixed | on a full side, `verify` calls mail lost that the peer has |
| [DS8](DS8-a-replaced-machine-brings-back-mail-whose-purge-has-lapsed.md) | gone | a replaced machine brings back mail whose purge has lapsed |
| [DS9](DS9-an-old-volume-passed-beside-a-lost-roster.md) | fixed | With a lost `volumes.json`, an old copy of a volume passed as safe |
| [DV1](DV1-a-retry-with-one-copy-destroyed-one-of-several.md) | fixed | a retry that made one copy destroyed a copy of an attempt that made several |
| [DV2](DV2-a-retry-with-one-copy-revived-a-deleted-one.md) | fixed | a retry that made one copy brought back one that was expunged |
| [DV3](DV3-an-overtaken-slip-showed-private-mail-to-a-guest.md) | fixed | a slip that later lines had overtaken showed private mail to a guest |
| [DV4](DV4-an-overtaken-slip-brought-back-a-deleted-folder.md) | fixed | a slip that later lines had overtaken brought back a deleted folder |
| [DV5](DV5-a-refused-redirect-was-dropped-for-another-alias.md) | fixed | a refused redirect was dropped if another alias's copy had been deleted |
| [DW1](DW1-the-operators-patterns-defer-an-honest-message-for-good.md) | fixed | five of the operator's patterns deferred an honest message for good |
| [DW2](DW2-an-honest-table-voids-a-users-redirect.md) | fixed | an honest table voided a user's script, and its redirect was lost |
| [DW3](DW3-a-spoilt-name-marks-the-inboxs-copy.md) | fixed | A spoilt folder name marked new mail in INBOX as read |
| [E1](E1-move-drops-a-copy.md) | fixed | moving an account deleted one of two copies that a client had put in one folder |
| [E2](E2-flag-behind-a-lost-deletion.md) | fixed | a restored disk's mail or flag change was skipped, though the peer never had it |
| [E3](E3-drop-of-the-last-copy.md) | fixed | a double was dropped for a copy that the peer's user was deleting, and both went |
| [E4](E4-default-validity-in-a-move.md) | fixed | a crash of the new pair's home in a move gave the copy other UIDVALIDITYs |
| [E5](E5-double-after-a-long-outage.md) | fixed | a folder kept one delivery twice if the sides had been apart for over the retry window |
| [E6](E6-revocation-in-a-merged-folder.md) | fixed | a revocation was lost if the peer had just merged or renamed its folder |
| [E7](E7-half-a-batch-imported-twice.md) | fixed | an import that was run again after a lost disk doubled part of a batch |
| [E8](E8-import-passed-over-lost-bodies.md) | fixed | an import that was run again after a lost disk passed over that disk's mail, and exited with 0 |
| [E9](E9-a-drop-that-a-lost-disk-never-stored.md) | fixed | the last copy of a delivery was lost with the disk that was to rescue it |
| [E10](E10-validity-fell-after-a-cut-join.md) | fixed | a name's UIDVALIDITY went down on one server after a join that was cut short |
| [E11](E11-a-lost-disks-import-numbers-reused.md) | fixed | an import that was run again after a lost disk gave that disk's UIDs to other mail |
| [E12](E12-own-uids-among-an-imports.md) | fixed | a side that was alone issued UIDs which an import had given to other mail |
| [E13](E13-a-drop-fell-behind-a-deletion.md) | fixed | a deleted message came back as the last copy of a double |
| [E14](E14-a-poured-delivery-beside-its-double.md) | fixed | a side showed a delivery beside its double, and both could go |
| [E15](E15-a-shifted-double-was-not-rescued.md) | fixed | a double that had left its folder without a MOVE was not rescued |
| [E16](E16-three-seeds-undo-a-change.md) | fixed | in three seeds, the simulator's judge said that a change was undone |
| [E20](E20-two-jumps-to-one-place.md) | fixed | one UID named two messages after the pair went back to a replaced machine |
| [E21](E21-a-lease-outlasted-a-suspend.md) | fixed | a side that woke from a suspend trusted its old lease |
| [E22](E22-a-snapshot-refused-its-rebuilt-peer.md) | fixed | a snapshot refused its real peer over an idle sync |
| [E23](E23-a-snapshot-refuses-its-peer.md) | fixed | a machine that was rolled back took its real peer for a spare |
| [E24](E24-the-judge-and-a-spares-tombstone.md) | fixed | the simulator's judge did not know that a spare's mail is pinned |
| [E25](E25-a-run-that-never-ended.md) | fixed | after half a meeting, a spare could pass for the peer's present disk |
| [E26](E26-a-drill-outlasted-a-lost-disk.md) | fixed | a spare's deletions counted if production lost disks after the drill |
| [E40](E40-a-clone-of-a-stopped-side.md) | fixed | a used clone of a stopped side deleted mail once it had lost its witness |
| [EA1](EA1-conditional-stores-used-up-uids.md) | fixed | conditional STOREs used up UIDs, so a rolled-back machine gave one out again |
| [EA2](EA2-a-repeat-goes-to-trash-after-an-upgrade.md) | fixed | DC3 still showed, if 1.1.0 had made the deletion |
| [EB1](EB1-a-second-data-folder-drops-the-gap-that-kept-the-bodies.md) | fixed | a second restore drops the gap that kept a volume's bodies |
| [EB2](EB2-an-import-shares-a-default-folders-private-mail.md) | fixed | an import shares the private mail of a folder that began as a default one |
| [EB3](EB3-an-import-withholds-rights-after-a-new-uidvalidity.md) | fixed | after a new UIDVALIDITY, an import withholds the rights to a folder that has only the source's mail |
| [EB4](EB4-a-whole-restore-beside-volumes-is-critical.md) | fixed | beside volumes, a restore that loses nothing leaves the pair critical |
| [EB5](EB5-a-lone-side-reads-no-mail-after-a-second-restart-on-a-full-disk.md) | fixed | after a second restart on a full disk, a lone side opens no INBOX |
| [EC1](EC1-a-database-with-no-spare-connection-defers-details.md) | fixed | a database with no spare connection deferred mail with a `+` |
| [EC2](EC2-a-move-back-puts-an-account-on-hold.md) | fixed | after a restore of etcd, a plain move back put an account on hold |
| [EC3](EC3-a-returning-side-undoes-accept.md) | fixed | a side that was down in a restore of etcd undid `account accept --keep-mail` |
| [EC4](EC4-a-guest-cannot-be-revoked-by-name-while-etcd-is-away.md) | open | while etcd is away, a guest on another pair cannot be revoked by name |
| [EC5](EC5-an-old-owners-token-opens-the-other-form.md) | fixed | a leaver's token opened the next owner's mail under the domain's other form |
| [EC6](EC6-a-rename-cannot-be-redone-after-a-restore.md) | fixed | after a restore of etcd a rename can't be redone, and new mail goes to a double |
| [EC7](EC7-a-detail-waits-over-three-seconds.md) | fixed | a delivery with a `+` waited 3.6 s for a database that fails slowly |
| [ED1](ED1-a-move-within-a-domain-stopped-its-mail.md) | fixed | a MOVE within a domain stopped the domain's mail |
| [ED2](ED2-a-quota-warning-was-still-missed.md) | fixed | a quota warning was still missed on a linked pair |
| [EE1](EE1-a-slow-database-gives-a-new-alias-mail-to-another.md) | fixed | beside a slow database, a new alias's mail went to another person |
| [EE2](EE2-a-revocation-takes-another-guests-right.md) | fixed | a revocation took another guest's right |
| [EE3](EE3-a-boot-with-no-disks-drops-the-gap.md) | fixed | a boot with no disk mounted dropped the gap that kept a volume's bodies |
| [EE4](EE4-a-pair-can-have-anothers-account-put-on-hold.md) | fixed | a pair that is broken into can have another's account put on hold |
| [EL1](EL1-a-backlog-let-an-undone-move-revive-mail.md) | fixed | behind a backlog, a move that was taken back revived deleted mail |
| [EL2](EL2-a-trip-by-a-shared-folder-revived-mail.md) | fixed | a move by way of another folder and a shared one, and back, revived deleted mail |
| [EL3](EL3-a-backlog-let-a-deletion-take-filed-mail.md) | fixed | behind a backlog, a deletion in INBOX took mail that the other side had filed |
| [EL4](EL4-a-linked-pair-dropped-one-aliass-copy.md) | fixed | a linked, healthy pair dropped the copy for one of two aliases |
| [EL5](EL5-deleting-one-aliass-copy-deleted-the-other.md) | fixed | deleting one alias's copy deleted the other's, which that side never saw |
| [EL6](EL6-a-conditional-store-was-carried-out-again.md) | fixed | a conditional STORE was carried out a second time, late, and undid a later change |
| [EL7](EL7-a-retry-for-one-alias-removed-the-others-copy.md) | fixed | a retry for one alias removed the copy that the other alias had |
| [EL8](EL8-an-undone-mark-turned-round-who-wins.md) | fixed | a `\Deleted` that was set and cleared turned round who wins, a move or a deletion |
| [ET1](ET1-a-silent-member-kept-locks-from-servers.md) | fixed | one silent member of etcd kept a lock from the servers for 40 s |
| [ET2](ET2-a-member-with-a-hung-disk-left-a-side-behind.md) | fixed | a member of etcd with a hung disk left a side with old accounts |
| [ET3](ET3-the-fleet-waited-for-a-retired-pair.md) | fixed | after a restore of etcd, the fleet waited for a retired pair |
| [ET4](ET4-roles-denied-a-servers-own-commands.md) | fixed | with the manual's roles, a server's commands couldn't find its own accounts |
| [ET5](ET5-a-compaction-in-a-freeze-passed-for-a-restore.md) | fixed | a compaction in a freeze passed for a restore |
| [ET6](ET6-a-key-change-while-etcd-was-full.md) | fixed | a change of a pair's key while etcd was full shut all logins out |
| [ET7](ET7-a-silent-member-prolonged-a-freeze.md) | fixed | one silent member of etcd made a move defer mail for half a minute |
| [ET8](ET8-a-routers-cache-lacked-a-plus-account.md) | fixed | a router that restarted from its cache gave one account's mail to another |
| [ET9](ET9-a-new-authority-for-etcd-was-never-read.md) | fixed | a new authority for etcd was never read |
| [ET10](ET10-etcd-went-again-as-it-returned.md) | fixed | if etcd went again just as it returned, a side deferred all mail for 15 s |
| [ET11](ET11-with-roles-a-leftover-never-fell-due.md) | fixed | with etcd's roles, `keep_removed` never erased a move's leftover copy |
| [EV1](EV1-mail-for-two-who-forward-to-each-other-vanished.md) | fixed | mail for two users who forward to each other ended in no mailbox |
| [EV2](EV2-a-routers-restart-cuts-a-busy-clients-command.md) | open | a router that stops goes on passing a busy client's commands, and then cuts one |
| [EV3](EV3-the-operators-forward-dropped-a-second-alert.md) | fixed | the operator's redirect dropped a second message that only looked the same |
| [EV4](EV4-a-ring-of-the-operators-forwards-lost-mail.md) | fixed | a ring of the operator's forwards lost mail |
| [F1](F1-key-of-a-renamed-account.md) | fixed | in a fleet, `account add` could give out a key that a renamed account had |
| [F2](F2-keys-after-joining-a-fleet.md) | fixed | after a lone pair had joined a fleet, a name's next owner got the former owner's mail or rights |
| [F3](F3-aliases-in-a-fleet.md) | fixed | in a fleet, aliases got 550 or NOTFOUND |
| [F4](F4-revocation-after-a-move.md) | fixed | after a move away and back, a restored side gave a revoked right back |
| [F5](F5-import-deletes-public-folders.md) | fixed | the last import of all accounts deleted the public folders, and said "0 changes" |
| [F6](F6-folder-name-with-controls.md) | fixed | an imported folder with a control character in its name could not be opened |
| [F7](F7-twins-after-a-move.md) | fixed | after a move, folders of one name no longer merged |
| [F8](F8-line-without-its-key.md) | fixed | a renamed account whose line lost its `key=` had mail filed under an orphan key |
| [F9](F9-restore-of-a-forged-record.md) | fixed | a pair that was broken into reached other pairs through `account restore` |
| [F10](F10-aliases-of-a-missing-line.md) | fixed | in a lone pair, the aliases of a missing line got 550 |
| [F11](F11-import-undoes-unsubscribe.md) | fixed | the second repeat of an import undid an UNSUBSCRIBE |
| [F12](F12-move-discards-new-mail.md) | fixed | a directory that was restored to the middle of a move discarded what the new owner had taken |
| [F13](F13-bounce-just-after-a-start.md) | fixed | a side that had just started answered 550 for an account that its peer knew |
| [F14](F14-plus-in-a-name.md) | fixed | adding `smith@x` took all mail of the account `smith+jones@x` |
| [FB1](FB1-a-dead-sides-copy-with-the-only-bodies-is-left-out.md) | fixed | `restore server` leaves out a dead side's copy that has the only bodies |
| [FB2](FB2-a-side-with-volumes-cannot-start-after-its-restore.md) | fixed | a side with volumes can't start after its restore from off-site |
| [FB3](FB3-a-restore-drops-a-sides-lock-and-new-password.md) | fixed | a restore from off-site drops a side's lock and new password |
| [FB4](FB4-an-import-takes-a-real-folder-for-a-virtual-one.md) | fixed | an import takes a real folder for a virtual one, and leaves out mail that is nowhere else |
| [FB5](FB5-an-import-gives-the-master-users-rights-to-a-namesake.md) | fixed | an import gives the master user's rights to an ordinary account of that name |
| [FB6](FB6-a-filter-that-dies-on-every-call-loses-them-all.md) | fixed | a filter that dies on every call for a moment loses them all |
| [FD1](FD1-the-other-form-of-a-domain-had-no-transport.md) | fixed | in a fleet, mail to the other form of an international domain was accepted, and never delivered |
| [FD2](FD2-a-name-that-left-dns-bounced-mail.md) | fixed | with the shipped Postfix lines, mail bounced once a dead side's name was gone from DNS |
| [FD3](FD3-a-token-with-no-name-fails-while-any-pair-is-down.md) | fixed | a token with no name fails at random while any pair of the fleet doesn't run |
| [FD4](FD4-an-account-with-no-domain-stopped-outgoing-mail.md) | fixed | one account with no domain stopped all outgoing mail while etcd was away |
| [FD5](FD5-a-router-multiplies-guesses-at-a-masters-password.md) | fixed | a router multiplies the guesses at a master's password by the number of sides |
| [FD6](FD6-a-router-keeps-sending-logins-to-a-side-that-has-lost-etcd.md) | fixed | a router goes on giving logins to a side that has lost etcd, beside a peer that has not |
| [FD7](FD7-pop3-through-a-router-to-an-old-server.md) | gone | with `--trust-old-servers`, POP3 deleted mail that had only reached the router |
| [FD8](FD8-a-routers-restart-fails-senders-logins.md) | fixed | replacing a router fails one sender's login for each running smtpd |
| [FD9](FD9-a-new-disk-filed-mail-without-its-script.md) | fixed | a new disk beside a healthy peer took a large account's mail without its script |
| [FF1](FF1-a-new-pairs-first-side-stopped-all-new-accounts.md) | fixed | in a fleet that was ever restored, a new pair's first side stopped all new accounts |
| [FF2](FF2-a-repeated-assume-lifted-a-hold.md) | fixed | after a restore of etcd, a repeated `--assume` lifted a legal hold |
| [FF3](FF3-after-a-move-undelete-kept-mail-from-its-guests.md) | fixed | after a move to another pair, `undelete` put a shared folder's mail in a private one |
| [FF4](FF4-a-missing-name-was-taken-for-its-other-form.md) | fixed | `account remove` of a name whose line is missing removed the account with its other form |
| [FF5](FF5-alone-mail-returns-to-a-folder-that-the-peer-has-shared.md) | fixed | with `--alone`, deleted mail returns to a folder that the peer has shared meanwhile |
| [FF6](FF6-a-restore-did-not-say-how-to-get-an-abandoned-sides-mail.md) | fixed | `restore account` did not say how to get an abandoned side's mail |
| [FF7](FF7-presumed-deletions-returned-to-a-shared-folder.md) | fixed | mail whose deletion a rebuild had presumed returned to a folder that was shared since |
| [FG1](FG1-a-flapping-link-refused-mail-and-logins.md) | fixed | a healthy side refused mail and logins while its link flapped |
| [FH1](FH1-a-dead-disks-folder-was-named-by-nobody.md) | fixed | on hosts, nothing read the stand-in folder of a side whose disk had died |
| [FH2](FH2-host-stop-takes-the-only-side-with-room.md) | fixed | `host stop` takes the only side that has room |
| [FH3](FH3-a-restore-of-etcd-forgets-the-stand-in.md) | fixed | a restore of etcd takes the real stand-in away from the survivor |
| [FH4](FH4-pair-remove-gave-up-an-unread-stand-in.md) | fixed | on hosts, `pair remove` gave up a stand-in that was known to be unread |
| [FH5](FH5-a-hung-side-is-never-replaced.md) | fixed | a side whose disk hangs is never replaced |
| [FH6](FH6-an-old-stand-in-stopped-every-move.md) | fixed | a stand-in from before a change of keys stopped every move of a pair |
| [FH7](FH7-host-stop-takes-a-parted-pairs-stand-in.md) | fixed | `host stop` takes the stand-in of a pair that is apart |
| [FH8](FH8-a-side-is-started-on-the-empty-mount-point.md) | fixed | with `--runner children`, a side is started again on the empty mount point |
| [FH9](FH9-side-move-leaves-a-failing-seed.md) | fixed | `side move --to` doesn't take a failing seed elsewhere |
| [FH10](FH10-a-full-host-cannot-be-drained.md) | fixed | a full host can't be drained once its link has broken |
| [FH11](FH11-a-rebooting-host-is-never-replaced.md) | fixed | a host that reboots more often than the grace is never replaced, and nothing pages |
| [FH12](FH12-a-silent-site-with-a-stopped-host-is-replaced.md) | fixed | a silent site is replaced if one of its hosts had been stopped |
| [FH13](FH13-idle-hosts-stay-away-after-a-restore.md) | fixed | after a quick restore of etcd, idle hosts are "away" for good |
| [FH14](FH14-a-drain-wiped-a-kept-seed.md) | fixed | a drain wiped a kept seed, which had the only copy of the pair's mail |
| [FH15](FH15-a-seed-with-the-only-copy-is-wiped.md) | fixed | the healer has a seed wiped that has the only copy of some mail |
| [FH16](FH16-side-move-renumbers-mail.md) | fixed | `side move` makes UIDs jump, and renumbers mail |
| [FH17](FH17-a-lost-host-with-an-old-key-was-silent.md) | fixed | after `rotate-keys`, a lost host that came back could not hand over, and nothing said so |
| [FH18](FH18-keys-changed-beside-a-stopped-stand-in.md) | fixed | a change of keys beside a stopped stand-in stopped every move of a pair |
| [FL0](FL0-a-rolled-back-pair-got-the-wrong-advice.md) | fixed | a move whose new pair was rolled back said that the pair had lost both disks |
| [FL1](FL1-a-move-in-a-rebuild-parted-sharers.md) | fixed | a move during a rebuild left behind the owner of a guest's shared folders |
| [FL2](FL2-a-joining-pair-forgot-its-removed-accounts.md) | fixed | a pair that joined a fleet forgot its removed accounts |
| [FL3](FL3-an-account-with-no-live-mail-counted-as-empty.md) | fixed | an account with no live message counted as empty |
| [FL4](FL4-erase-passed-a-hold-on-another-pair.md) | fixed | `account erase` on another pair's server passed a legal hold |
| [FL5](FL5-a-side-waited-for-a-pair-newer-than-the-restore.md) | fixed | a side that slept through a restore of etcd waited for good for a pair that was added since |
| [FL6](FL6-a-side-that-served-nobody-said-ready.md) | fixed | after a restore of etcd, a side that served nobody said that it was ready |
| [FL7](FL7-mail-deleted-during-a-move-was-destroyed.md) | fixed | mail that was deleted during a move was destroyed |
| [FL8](FL8-old-passwords-after-a-compaction.md) | fixed | after etcd's compaction, a restarted side obeyed old passwords for a second |
| [FL9](FL9-a-move-held-a-whole-account-in-memory.md) | fixed | a move held all of an account's records in memory at once |
| [FL10](FL10-rebalance-gave-a-new-pair-nothing.md) | fixed | if one pair kept a large domain, `rebalance` gave a new pair nothing |
| [FL11](FL11-erase-missed-a-copy-after-a-restore.md) | fixed | after a restore of etcd, `account erase` missed the copy of a forgotten move |
| [FL12](FL12-a-renamed-guest-on-another-pair.md) | fixed | a renamed guest on another pair was listed under their old name |
| [FL13](FL13-a-replaced-machine-claimed-moved-accounts.md) | fixed | after a restore of etcd, a replaced machine claimed the accounts that had left its pair |
| [FP1](FP1-a-range-that-waited-marked-moved-mail.md) | fixed | a range that had waited put `\Deleted` on mail that the peer had moved |
| [FR1](FR1-a-router-deferred-a-lists-mail-for-good.md) | fixed | in a fleet with a database, a list whose members are rows of their own never got mail |
| [FR2](FR2-a-withdrawn-key-opened-mail-on-a-quiet-side.md) | fixed | a signing key that the provider had withdrawn still opened mail on a quiet side |
| [FR3](FR3-a-doubted-stream-was-never-counted-again.md) | fixed | a former machine's stream was doubted once the survivor had moved, and stayed critical after its hand-over |
| [FR4](FR4-a-routers-sasl-port-tells-who-exists.md) | fixed | a router's SASL port tells a sender who exists |
| [FR5](FR5-a-new-router-fails-logins-by-its-old-copy.md) | fixed | a router that replaces another fails logins by its old copy |
| [FR6](FR6-a-rolling-restart-outruns-the-routers.md) | fixed | `fleet rotate-keys` and `fleet restart` outrun the routers |
| [FR7](FR7-an-old-disk-from-the-outage-jumps-by-millions.md) | fixed | a data disk that goes back to a snapshot from an outage makes UIDs jump by 17 million, beside a registrar |
| [FR8](FR8-a-stand-in-is-given-up-while-a-former-machine-lodges.md) | fixed | the healer gives up a stand-in at which a former machine still lodges |
| [FR9](FR9-a-router-keeps-a-polling-client-on-a-replaced-side.md) | fixed | a router keeps a polling client on a side that has been replaced |
| [G1](G1-stop-waits-for-room.md) | fixed | a stop never ended while a command waited for room on the disk |
| [G2](G2-a-long-hello.md) | fixed | after very many starts, the sides never linked again on a narrow link |
| [G3](G3-own-disk-blamed-on-the-peer.md) | fixed | a disk that couldn't read back a large message called it lost on both sides |
| [G4](G4-one-failed-read-of-a-body.md) | fixed | one read of a body that failed cost its message the UID |
| [G5](G5-hidden-for-good.md) | fixed | a message with a sound copy stayed hidden for good, and status said OK |
| [G6](G6-failed-write-hung-the-server.md) | fixed | a failed write of the metadata's log could hang the server, in place of stopping it |
| [G7](G7-status-crashed-as-the-link-came-up.md) | fixed | asking for the status just as the link came up could crash the server |
| [G8](G8-a-recovery-made-the-backlog-young.md) | fixed | after a recovery, status gave mail on one disk too young an age |
| [G9](G9-scrub-chased-its-repairs.md) | fixed | `verify` chased its own repairs on a disk that can't read |
| [G10](G10-idle-server-listed-every-segment.md) | fixed | an idle server listed every segment each second |
| [G11](G11-a-scrub-took-months.md) | fixed | a scrub of a large store took months |
| [G12](G12-the-reserve-did-not-grow.md) | fixed | the reserve was 512 MiB for any store |
| [G13](G13-collection-had-no-budget.md) | fixed | collection rewrote a whole store at once |
| [G40](G40-a-rebuild-warned-users-again.md) | fixed | a rebuild sent users their quota warnings again |
| [G41](G41-kept-domains-that-share-folders.md) | fixed | a move between kept domains that share folders held up every plan |
| [G42](G42-unlocking-a-domain-lifts-every-lock.md) | fixed | unlocking a domain lifted locks that had other reasons |
| [G43](G43-counting-domains-pushed-accounts-out-of-memory.md) | fixed | counting the domains pushed clients' accounts out of memory |
| [G50](G50-a-machine-out-of-service-let-senders-in.md) | fixed | a machine that is out of service let locked users send |
| [G51](G51-a-line-with-a-mistake-missed-a-lock.md) | fixed | a line with a mistake missed a lock for good |
| [GK1](GK1-a-host-without-a-report-cannot-be-revoked.md) | fixed | a host that has joined and not reported can't be listed, revoked or removed |
| [GK2](GK2-a-host-that-deletes-its-report-cannot-be-revoked.md) | fixed | a stolen host that deletes its report can't be revoked |
| [GK3](GK3-a-removed-pairs-certificate-opens-its-successor.md) | fixed | a removed pair's certificate opens a new pair of the same name |
| [GK4](GK4-a-stand-in-keeps-account-names-in-clear-text.md) | fixed | the stand-in has accounts' names in clear text |
| [GK5](GK5-status-names-an-account-without-a-token.md) | fixed | without a token, status names an account that has no domain |
| [GK6](GK6-one-pair-fills-a-stand-in-past-its-quota.md) | fixed | one pair can fill a stand-in's disk past its quota |
| [GK7](GK7-enrolling-again-does-not-bring-the-old-key-back.md) | fixed | enrolling a pair again does nothing if it has gone back to its old key |
| [GK8](GK8-a-stray-entry-stops-a-change-of-keys.md) | fixed | a stray entry under a pair's keys stops `rotate-keys` |
| [GK9](GK9-a-quick-change-of-keys-locked-a-stream.md) | fixed | a quick change of keys locked a lost machine's mail in the stand-in |
| [GK10](GK10-a-pair-named-with-a-dot-never-starts.md) | fixed | a pair whose name begins with a dot is accepted, and never starts |
| [GK11](GK11-replace-peer-gives-the-new-machine-the-survivors-address.md) | fixed | `replace-peer` gives the new machine the survivor's `host_address` |
| [GK12](GK12-entries-below-a-host-pass-for-another.md) | fixed | entries below a host's name pass for another host, and outlast its revocation |
| [GR1](GR1-a-restored-machine-quarantines-deleted-mail.md) | fixed | a machine that is restored from an outage quarantines deleted mail, if its peer no longer keeps that |
| [GV1](GV1-the-guard-stuck-after-the-stream-was-dropped.md) | fixed | the guard stuck on a new disk whose peer had already read and dropped the stream |
| [GV2](GV2-verify-said-whole-beside-an-unread-stand-in.md) | fixed | `verify` said "both copies are whole" beside an unread stand-in |
| [GV3](GV3-a-planned-disk-swap-raised-the-guard.md) | fixed | with the stand-in down, a planned change of disk deferred forwarded mail for a day |
| [GV4](GV4-the-survivor-passed-a-missing-stream.md) | fixed | the survivor lifted its guard, though its peer's witness knew of a missing stream |
| [GV5](GV5-an-expunge-passed-the-guard.md) | fixed | with `keep_deleted = 0`, an expunge destroyed mail whose legal hold lay unread |
| [GV6](GV6-host-lost-did-not-end-the-guard.md) | fixed | `host lost` did not end the guard if no host was left to stand in |
| [GX1](GX1-a-full-stand-in-raised-a-false-loss.md) | fixed | a full stand-in raised a false loss and the guard, though the folder had brought everything |
| [GX2](GX2-a-refused-copy-let-a-pipelined-expunge-take-the-mail.md) | fixed | a COPY that a full disk refused let the STORE and EXPUNGE behind it take the mail |
| [GX3](GX3-a-side-that-was-not-full-refused-every-change.md) | fixed | with volumes and a small data disk, a side that was not full refused every flag, move and APPEND |
| [GX4](GX4-discarded-mail-under-a-hold-was-kept-twice.md) | fixed | under a legal hold, the peer kept a discarded message twice among its deleted mail |
| [GX5](GX5-the-peers-question-outlasted-the-store.md) | fixed | a side that was stopping could panic, if its peer asked about its stand-ins just then |
| [GX6](GX6-an-answer-wrote-to-a-closed-witness.md) | fixed | an answer that outlasted its store wrote to the closed witness |
| [H1](H1-late-move-after-a-round-trip.md) | fixed | a late disk's move was dropped if the account had been on another pair meanwhile |
| [H2](H2-replaced-machine-without-its-disk.md) | fixed | a replaced machine that had booted without its disk said to switch it off |
| [H3](H3-double-in-a-parted-twin.md) | fixed | a merge that was taken back showed a double, and deleting one copy took both |
| [H4](H4-cache-that-crossed-while-apart.md) | fixed | a QRESYNC cache that crossed while the sides were apart kept the other side's UIDs for good |
| [H5](H5-scripts-misread-untidy-mail.md) | fixed | a script discarded or rejected untidy mail that it keeps in Pigeonhole |
| [H6](H6-a-reset-just-after-a-start.md) | fixed | on a long link, a reset just after a start made that side serve alone |
| [H7](H7-two-moves-to-two-accounts.md) | fixed | a message that both sides move at once, to different accounts, ends in both folders |
| [HL1](HL1-a-survivor-that-dies-in-the-rebuild-loses-its-flags.md) | fixed | a survivor that dies in the rebuild loses the flags and deletions that it took alone |
| [HL2](HL2-a-blip-of-etcd-makes-a-healing-jump-by-millions.md) | a limit | a blip of etcd makes a healing jump by millions |
| [HL3](HL3-going-on-from-a-side-that-was-declared-gone-jumps-by-millions.md) | open | going on from a side that the healer had declared gone makes UIDs jump by millions |
| [HL4](HL4-an-old-disk-waits-five-minutes-for-a-silent-directory.md) | open | on a fleet's hosts, an old disk waits five minutes for a silent directory |
| [HL5](HL5-a-restart-hid-an-unread-stand-in.md) | fixed | after a restart, status said OK while a stand-in with a lost disk's mail was unread |
| [HL6](HL6-status-is-ok-though-the-survivor-never-heard-of-a-stand-in.md) | fixed | status says OK though the survivor has never heard of the stand-in that has its peer's mail |
| [HL7](HL7-a-former-stand-in-keeps-a-pairs-streams.md) | fixed | a former stand-in keeps a pair's streams for good |
| [HL8](HL8-a-side-and-its-stand-in-could-be-stopped-together.md) | fixed | `host stop` allowed a side and its stand-in together |
| [HL9](HL9-a-successor-inherits-a-bad-network.md) | fixed | a successor's link is given up for its predecessor's bad network, and UIDs then jump by millions |
| [HS1](HS1-any-user-could-make-status-warn.md) | fixed | any user could turn a fleet's status to WARNING, and its headline was false |
| [HS2](HS2-status-was-ok-while-failover-was-broken.md) | fixed | status was OK while the directory had a replaced machine's address |
| [HS3](HS3-replace-dropped-the-ports-not-repeated.md) | fixed | `pair add --replace` dropped the ports that were not repeated |
| [HV1](HV1-a-drain-unseats-the-side-with-the-only-copy.md) | fixed | a drain unseats a full side that has the only copy of some mail |
| [HV2](HV2-a-restart-stops-at-a-pair-that-it-would-cure.md) | fixed | `fleet restart` stops half way when it is to raise a full pair's budget |
| [HV3](HV3-a-pair-that-is-full-on-both-sides-cannot-be-drained.md) | fixed | a pair that is full on both sides can't be drained |
| [HV4](HV4-an-empty-host-stops-every-change-of-settings.md) | fixed | one spare host that lacks a file stops every change of settings, and every restart |
| [I1](I1-strangers-who-do-not-read.md) | fixed | a stranger who didn't read escaped the limits on strangers, and could take every connection and file |
| [I2](I2-seen-but-unsent.md) | fixed | FETCH marked mail `\Seen`, and then failed to send it |
| [I3](I3-second-alias.md) | fixed | a second alias passed for a retry |
| [I4](I4-uid-not-heard-of.md) | fixed | UID COPY passed over mail that the session had not heard of |
| [I5](I5-queued-commands.md) | fixed | queued UID commands said OK and did nothing after a promotion |
| [I6](I6-ended-sessions-went-on.md) | fixed | `sessions end` and a new password didn't stop a download that was under way |
| [I20](I20-one-odd-answer.md) | fixed | one odd keyword, name or message stopped an account's import |
| [I21](I21-imported-scripts.md) | fixed | imported Sieve rules stopped working, with exit 0 |
| [I22](I22-forged-sent-mail.md) | fixed | a stranger could file mail in Sent |
| [I23](I23-quota-advice.md) | fixed | the import's advice on quotas was wrong |
| [I24](I24-charsets.md) | fixed | SEARCH and Sieve missed text in some charsets |
| [I25](I25-unlike-pigeonhole.md) | fixed | three kinds of Sieve rule worked otherwise than in Pigeonhole |
| [I30](I30-fetch-layouts.md) | fixed | an import lost flags, or a message's end, at an odd FETCH |
| [I31](I31-withheld-mail-stopped-its-folder.md) | fixed | mail that the source withheld kept the rest of its folder out |
| [I32](I32-scripts-listed-names.md) | fixed | an imported rule missed a folder that had got an odd name |
| [I33](I33-idle-survey.md) | fixed | an idle server read every account's scripts each hour |
| [I34](I34-more-charsets.md) | fixed | SEARCH and Sieve missed text in some more charsets |
| [I35](I35-dovecots-other-fields.md) | fixed | some of Dovecot's quota and login fields were passed over |
| [I36](I36-sent-in-other-languages.md) | fixed | a stranger could file mail in a Sent folder of another language |
| [I40](I40-a-domain-was-changed-one-edit-at-a-time.md) | fixed | `account set`, `lock` and `unlock` took minutes for a domain |
| [I41](I41-a-restore-added-one-message-at-a-time.md) | fixed | `restore account` added one message at a time |
| [I42](I42-acl-remove-failed-at-the-users-own-account.md) | fixed | `acl remove -A` failed at the user's own account |
| [I43](I43-subscribe-read-every-folder.md) | fixed | each SUBSCRIBE read and sorted every folder |
| [import](import-one-uid-names-two-messages.md) | fixed | while both servers took mail, one UID named two messages |
| [J1](J1-two-exports-at-once.md) | fixed | two runs of `export --all` left an account short, and marked it whole |
| [J2](J2-two-restores-at-once.md) | fixed | two runs of `restore account` at once doubled every message |
| [J3](J3-conditions-passed-over.md) | fixed | `twinbox mail` passed over some conditions, and expunged more than they name |
| [J4](J4-junk-hook-without-the-body.md) | fixed | the Junk hook never heard of mail whose bytes only the peer had |
| [J5](J5-export-garbled-far-dates.md) | fixed | an export garbled dates after 2262 or before 1678 |
| [J6](J6-junk-hook-between-accounts.md) | fixed | the Junk hook never heard of a move between two accounts |
| [J7](J7-import-hid-why-it-failed.md) | fixed | an import blamed a closed connection for a date that it couldn't read |
| [J8](J8-panic-at-a-failing-start.md) | fixed | a start whose disk fails can end in a panic, not in its error |
| [J9](J9-keywords-stopped-a-restore.md) | fixed | one message with many keywords stopped a restore for good |
| [J10](J10-a-year-of-five-digits.md) | fixed | an imported date could break FETCH's syntax |
| [J11](J11-restored-out-of-reach.md) | fixed | a restore could put mail where no client or export found it |
| [J12](J12-a-redirect-hid-deleted-mail.md) | fixed | a restore passed over deleted mail whose redirect was still waiting |
| [J13](J13-a-broken-connection-asked-for-replace.md) | fixed | a broken connection made an import ask for `--replace` |
| [J14](J14-a-lost-disk-put-folders-in-use.md) | fixed | after a lost disk, imports took every folder for one that is in use |
| [J15](J15-an-import-destroyed-single-messages.md) | fixed | an import destroyed a message that the source had lost |
| [J16](J16-a-source-that-came-back-doubled-mail.md) | fixed | a source that came back to its old mail doubled what had been moved here |
| [J17](J17-an-import-counted-mail-that-it-then-deleted.md) | fixed | an import left out mail as being here already, and then deleted it here |
| [J18](J18-a-forgotten-gap-kept-a-machine-in-service.md) | fixed | after a second loss of both disks, a replaced machine was never told so |
| [J19](J19-a-repeated-restore-left-out-copies.md) | fixed | `restore account` that was run again left out a folder of copies |
| [J20](J20-two-gaps-in-a-query.md) | fixed | `twinbox mail` passed over empty messages, and folders that begin like INBOX |
| [J21](J21-a-mark-took-restored-mail.md) | fixed | an old `\Deleted` took mail that `restore account` had brought back |
| [J22](J22-a-new-machines-first-backup.md) | fixed | the first backup of a new machine was empty, and passed for whole |
| [J25](J25-the-later-gap-dismissed-the-only-side.md) | fixed | a machine with the later gap dismissed the only machine of the other side |
| [J26](J26-a-successor-was-dismissed.md) | fixed | a machine that came back dismissed its peer's successor |
| [J27](J27-a-machine-from-a-branch-that-was-left.md) | fixed | a machine with a gap that the pair never had is not told that it was replaced |
| [J30](J30-a-worker-filed-first.md) | fixed | the Junk hook and the mail log missed a move between accounts that a worker had filed |
| [J31](J31-a-restore-drill-deleted-mail.md) | fixed | a restore drill deleted production mail |
| [J32](J32-a-delivery-behind-the-hand-over.md) | fixed | a machine that stood by acknowledged a delivery |
| [J33](J33-a-clone-of-an-idle-side.md) | fixed | a clone of an idle side deleted production mail |
| [J34](J34-a-clone-forgot-its-use.md) | fixed | a clone forgot that it had been used |
| [J35](J35-a-spare-spoke-to-the-directory.md) | fixed | a spare made a fleet's directory call the real side old |
| [J36](J36-an-unused-snapshot-was-refused.md) | fixed | a snapshot that nobody had used was refused |
| [J37](J37-a-damaged-witness-and-a-command.md) | fixed | a side with a damaged witness was refused |
| [J38](J38-half-a-meeting-made-a-spare.md) | fixed | a side that alone had stored a meeting was refused as a spare |
| [J39](J39-a-spare-filled-from-a-clone.md) | fixed | a spare that was filled from a clone of the other side got in |
| [K1](K1-late-disk-dropped.md) | fixed | a disk that turned up late had its mail confirmed and dropped |
| [K2](K2-move-on-an-old-disk.md) | a limit | damaged metadata destroyed mail that was moved away from a deletion |
| [K3](K3-torn-log-after-a-power-cut.md) | fixed | a power cut that tore the log's end lost a change that the outbox held |
| [K4](K4-stale-script.md) | a limit | a side that was behind discarded mail by a script that the user had replaced |
| [K5](K5-copies-by-rank.md) | fixed | deleting the INBOX copy of a filtered message destroyed the Archive copy, and INBOX's came back |
| [K6](K6-damaged-manifest.md) | fixed | one flipped bit while the other disk was being replaced destroyed all mail, in silence |
| [K7](K7-bounce-while-apart.md) | fixed | a side that was apart answered 550 for an account that existed |
| [K8](K8-served-as-empty.md) | fixed | after the directory was restored, one UID named two messages |
| [K9](K9-withdrawn-uid-returns.md) | a limit | a withdrawn UID came back below UIDNEXT |
| [K10](K10-rebuild-forgets-too-soon.md) | fixed | a rebuild forgot its own disk's mail before the peer's had come |
| [K11](K11-repeat-swallowed.md) | fixed | a repeat after the retry window was swallowed |
| [K12](K12-stop-waits-for-no-body.md) | fixed | A planned stop waited for no body, so new mail was hidden and renumbered |
| [K13](K13-rename-undoes-a-password.md) | fixed | a rename on one side undid a new password on the other |
| [K60](K60-damage-off-site-cost-sound-mail.md) | fixed | damage to one object of the off-site copy cost mail that was sound |
| [K70](K70-a-restore-replaced-the-link-to-the-accounts.md) | fixed | a restore replaced the link to the account file |
| [K71](K71-pruning-deleted-other-peoples-files.md) | fixed | pruning deleted other people's files |
| [K72](K72-another-pairs-follower-pruned-the-history.md) | fixed | another pair's follower pruned the history |
| [K73](K73-status-overlooked-a-side-that-was-never-copied.md) | fixed | status overlooked a side that was never copied |
| [K74](K74-a-lost-sides-copy-was-ignored.md) | fixed | `restore account` ignored the copy of a side that had been lost |
| [K75](K75-a-refused-deletion-was-taken-for-a-lock.md) | fixed | a refused deletion was taken for a lock |
| [K76](K76-a-second-restore-undid-a-rollback.md) | fixed | restoring the second side undid a rollback |
| [K77](K77-pruning-took-an-account-file.md) | fixed | pruning took an account file, and no side could be restored |
| [K78](K78-an-erased-account-could-not-be-restored.md) | fixed | an erased account could be restored only with the whole pair |
| [K80](K80-the-judge-kept-a-move-that-a-spare-drops.md) | fixed | the judge counted on a move that an admitted spare drops |
| [K81](K81-a-rescued-copys-tombstone-was-taken-for-a-leak.md) | fixed | the simulator took a rescued copy's tombstone for a leak |
| [K82](K82-the-judge-wanted-a-proposal-from-a-backup.md) | fixed | a rebuild dropped mail that a backup held only as a proposal |
| [K83](K83-an-admitted-snapshot-revives-mail.md) | fixed | admitting a snapshot brought back deleted mail |
| [K84](K84-the-simulator-collected-a-waiting-proposals-body.md) | fixed | the simulator collected the body of a proposal that waited for its turn |
| [K85](K85-a-blank-name-was-charged.md) | fixed | a name with a blank fact was charged to the quota |
| [K86](K86-a-stale-bid-was-ceded-the-lead.md) | fixed | an account that had bid as stale was ceded the lead, and never joined |
| [K87](K87-a-resumed-side-keeps-tombstones.md) | fixed | a resumed side kept some tombstones for good |
| [K88](K88-an-admitted-machine-trusts-an-old-copy.md) | fixed | a machine that had just been admitted took an old copy of its peer for sound |
| [K101](K101-a-peer-that-lagged-got-no-second-copy.md) | a limit | a linked peer that lagged got no second copy |
| [K102](K102-what-a-stand-in-cannot-cover.md) | a limit | a stand-in that is away covers nothing, and one that is unread shows nothing |
| [K106](K106-a-folder-outgrows-its-allowance-apart.md) | open | a quiet folder that outgrows its allowance in an outage gets a new UIDVALIDITY |
| [K107](K107-a-rollback-outruns-the-small-skip.md) | partly fixed | a rolled-back machine uses UIDs again after far less mail than in 1.2.0 |
| [K111](K111-a-drills-deletion-counts.md) | open | a drill's deletion counts if its clone has the pair's key |
| [K112](K112-a-lost-disk-between-imports-renumbers.md) | a limit | a machine that is replaced between two imports renumbers the later mail |
| [K114](K114-rival-moves-apart-double-a-message.md) | a limit | rival moves apart double a message |
| [K115](K115-a-folders-name-stood-for-the-databases-word.md) | fixed | with the database away, mail for a new `smith+jones@` went to Smith |
| [K125](K125-a-fleet-cannot-lock-while-etcd-is-away.md) | fixed | a fleet can't lock an account while etcd is away |
| [K126](K126-a-lying-host-drew-every-new-side.md) | fixed | a stolen host could draw every new side, by lying about its room |
| [K130](K130-an-etcd-without-tls-or-roles-was-followed.md) | fixed | an etcd without TLS or roles only got a warning |
| [K131](K131-a-plain-backup-needs-no-key.md) | open | a backup is unencrypted unless that is asked for |
| [K133](K133-a-world-readable-key-starts.md) | open | a server serves with a key that every local user can read |
| [K139](K139-an-import-lowers-a-uidvalidity.md) | open | an import lowers a folder's UIDVALIDITY |
| [K167](K167-admit-took-only-a-streams-mail.md) | fixed | after a rollback, the flags, moves and deletions in a stand-in's stream could not be had |
| [K168](K168-a-large-copy-fills-the-stand-in.md) | fixed | one user's COPY fills the stand-in, and others' new mail is lost with the disk |
| [K170](K170-a-recovery-dropped-the-slips.md) | fixed | a recovery of damaged metadata dropped the slips |
| [K171](K171-an-export-omits-deleted-mail-when-the-link-ends.md) | fixed | `export --deleted` writes nothing, and exits with 0, if the link ends as it starts |
| [K174](K174-ok-to-stop-goes-by-reports.md) | a limit | `host ok-to-stop` knows nothing of a death in the last seconds |
| [K178](K178-admit-on-the-snapshot-drops-the-pairs-deletions.md) | fixed | `admit` on an old snapshot undoes the pair's deletions and flags |
| [K179](K179-admit-drops-changes-that-another-peer-has.md) | fixed | `admit --keep-changes` drops the changes that a machine has given to another peer |
| [K180](K180-an-acknowledgement-gave-up-what-an-import-could-fetch.md) | fixed | `loss acknowledge` gave up mail that an import could have fetched again |
| [K183](K183-the-off-site-copy-takes-nothing-from-an-old-side.md) | open | the off-site copy takes no mail from an old side whose peer is down |
| [K184](K184-damaged-deleted-mail-is-neither-repaired-nor-reported.md) | fixed | damage to deleted mail passes `verify`, and is then lost |
| [K190](K190-an-imported-rule-began-to-discard.md) | fixed | an imported Sieve rule began to discard mail |
| [K191](K191-mail-that-a-script-cannot-get-through-bounces.md) | a limit | mail that a script can't get through is deferred until it bounces |
| [K194](K194-a-locked-account-goes-on-forwarding.md) | fixed | a locked account goes on forwarding and sharing |
| [K195](K195-in-a-container-every-client-was-loopback.md) | fixed | in a container with forwarded ports, every client passed for loopback |
| [K196](K196-a-hosts-certificate-opened-etcds-own-port.md) | fixed | a host's certificate could open the port of etcd's members |
| [K199](K199-a-link-outlives-its-key.md) | fixed | a link outlives its key |
| [K201](K201-keep-removed-starts-again-on-a-new-machine.md) | open | in a fleet, `keep_removed` starts again on a new machine |
| [K202](K202-an-old-disk-keeps-mail-that-was-moved-and-purged.md) | open | a restored side keeps mail that was moved to another account and purged |
| [K203](K203-another-public-account-reuses-uids.md) | fixed | another public account showed other messages under the same UIDs |
| [K205](K205-a-restore-of-etcd-removes-a-restored-account.md) | fixed | after a restore of etcd, an account that had been restored is erased |
| [K206](K206-a-new-machine-leaves-a-gap-of-millions.md) | open | a new machine that just turns up leaves a gap of 33 million UIDs |
| [K208](K208-a-row-that-is-renamed-apart-gets-two-mailboxes.md) | open | a row that is renamed while the sides are apart gets two mailboxes |
| [K209](K209-after-a-broken-catch-up-moved-mail-is-in-both-accounts.md) | a limit | after a broken catch-up, moved mail is in both accounts |
| [K210](K210-a-retry-that-two-scripts-filed-apart-stayed-twice.md) | fixed | a retry that two scripts filed apart stayed twice |
| [K211](K211-a-promotion-undoes-a-clients-waiting-changes.md) | open | a promotion undoes the changes that a syncing client had yet to send |
| [K237](K237-a-move-within-a-full-domain-is-refused.md) | fixed | a MOVE within a nearly full domain is refused |
| [K243](K243-new-pairs-paged-no-survivor.md) | fixed | new pairs that waited for their certificates paged `no_survivor` |
| [K280](K280-a-delete-took-a-renamed-folder.md) | fixed | a DELETE on one side took the folder that the other had renamed |
| [K282](K282-pair-remove-gone-gives-up-a-held-account.md) | fixed | `pair remove --gone` gives up a held account while a side runs |
| [K283](K283-both-flags-together-release-a-hold.md) | fixed | `--legal-hold --release-legal-hold` lifts the hold |
| [K285](K285-a-late-disks-rename-after-a-move-and-back.md) | fixed | a late disk's RENAME was dropped if the account had moved away and back |
| [K287](K287-an-emptied-account-file-is-restored-with-0.md) | fixed | an emptied account file is copied off-site, and restored with exit 0 |
| [K288](K288-a-bad-sector-in-a-folder-target-stopped-a-restore.md) | fixed | one bad sector in an off-site folder stopped a restore |
| [K289](K289-quarantine-release-shows-private-mail-to-a-new-guest.md) | fixed | `quarantine release` shows private mail to a new guest |
| [K290](K290-an-import-puts-private-mail-in-a-shared-folder.md) | fixed | an import puts private mail in a folder that is shared here |
| [K291](K291-a-spoilt-hash-locked-only-the-password.md) | fixed | a lock of the form `{SSHA}!...` stopped neither tokens nor app passwords |
| [K292](K292-a-rename-on-a-stale-side-brings-back-an-old-password.md) | fixed | a rename brings a stolen password back to the side that had the new one |
| [K295](K295-one-foreign-endpoint-was-believed.md) | fixed | one endpoint of an empty or foreign etcd was believed |
| [K297](K297-without-etcd-a-login-tells-who-exists.md) | open | while etcd is away, a login tells who exists |
| [K305](K305-an-empty-real-folder-is-left-out-of-an-import.md) | fixed | an import left out a real, empty folder with `\Flagged` |
| [K308](K308-the-only-sound-disk-keeps-every-uid.md) | fixed | in a rebuild, status says that the only sound disk "keeps every UID" |
| [K309](K309-status-forgets-the-off-site-copy.md) | fixed | status forgets the off-site copy once both disks have been replaced |
| [K310](K310-a-side-that-stores-no-mail-says-ready.md) | fixed | a side that can store no mail says that it is ready |
| [K317](K317-accounts-that-forward-to-each-other-multiply-mail.md) | fixed | accounts that forward to each other multiply one message |
| [K318](K318-discarded-mail-defers-other-users-mail.md) | open | discarded mail defers other users' mail |
| [KC1](KC1-discarded-mail-under-a-hold-fills-both-disks-for-good.md) | fixed | discarded mail under a legal hold filled both disks for good |
| [KC2](KC2-discarded-mail-fills-a-lone-sides-disk.md) | fixed | discarded mail filled a lone side's disk, whatever the quota |
| [KC3](KC3-a-healthy-side-refuses-moves-to-a-shared-folder.md) | fixed | a healthy side refused moves to a shared folder while its peer was filled |
| [KC4](KC4-a-move-to-a-shared-folder-and-back-revives-deleted-mail.md) | partly fixed | a move to a shared folder and back revives deleted mail |
| [KC5](KC5-rescued-mail-loses-the-deleting-sides-flags.md) | fixed | rescued mail loses the flags that the deleting side gave it |
| [KC6](KC6-a-folders-mailboxid-changes-under-one-uidvalidity.md) | fixed | a folder's MAILBOXID changed under one UIDVALIDITY |
| [KC7](KC7-refused-mail-pushes-out-deleted-mail.md) | fixed | refused mail pushed deleted mail off both disks |
| [KL1](KL1-held-mail-expired-while-its-hold-lay-unread.md) | fixed | deleted mail expired while its legal hold lay in a stand-in |
| [KL2](KL2-a-restart-let-a-survivor-retire.md) | fixed | a restart let a survivor retire beside an unread stand-in |
| [KL3](KL3-deleted-mail-went-with-the-disk-that-read-it.md) | fixed | a lost machine's deleted mail went with the disk that had read it |
| [KL4](KL4-erase-and-purge-passed-an-unread-hold.md) | fixed | `account erase` and `--purge` passed a legal hold that lay in a stand-in |
| [KL5](KL5-a-proxys-receipt-passed-for-the-clients.md) | fixed | through HAProxy, a pipelined POP3 QUIT deleted mail that the client never got |
| [KL6](KL6-a-sender-voids-the-operators-script-by-an-address.md) | fixed | a sender fails the operator's script through an address |
| [KL7](KL7-an-unmarked-virtual-folder-doubles-the-account.md) | fixed | an unmarked virtual folder doubled an account |
| [KL8](KL8-undelete-doubles-mail-that-was-marked-before-a-move.md) | fixed | `undelete` doubles filed mail that was marked before a move |
| [KL9](KL9-a-purge-misses-mail-that-its-user-moves.md) | fixed | a purge exits with 0, and leaves mail that its user moved meanwhile |
| [KL10](KL10-a-second-stay-revived-deleted-mail.md) | fixed | after a one-way cut, a move there and back revived deleted mail |
| [KL11](KL11-without-etcd-a-new-plus-account-was-a-detail.md) | fixed | a site without etcd gave a new `+` account's mail to another |
| [KL12](KL12-a-restore-puts-private-mail-in-a-folder-that-is-shared-meanwhile.md) | fixed | `restore account` puts private mail in a folder that is shared while it runs |
| [KL13](KL13-erased-mail-stayed-in-the-last-stand-in.md) | fixed | erased mail stayed in the last stand-in |
| [KL14](KL14-a-pair-was-drained-beside-an-unread-stand-in.md) | fixed | a pair was drained and removed beside an unread stand-in |
| [KN1](KN1-a-new-quota-brings-a-member-back.md) | fixed | a new quota, set while apart, brought back a member whom the other side had removed |
| [KN2](KN2-a-retry-bounced-at-rcpt.md) | fixed | with `at_rcpt` and 552, the retry of a message that had arrived bounced |
| [KN3](KN3-an-old-ldap-password-in-an-outage.md) | fixed | a changed LDAP password worked again as soon as LDAP was down |
| [KN4](KN4-a-new-ldap-password-ended-no-session.md) | fixed | with `login_by_bind`, a new password ended no session |
| [KN5](KN5-a-fleet-bounced-while-its-database-listed-nobody.md) | fixed | a fleet bounced a new account while its database listed nobody |
| [KN6](KN6-a-restored-etcd-bounced-an-account-with-mail.md) | fixed | after a restore of etcd, an account that was added since bounced |
| [KN7](KN7-a-refused-etcd-was-followed-once-it-overtook.md) | fixed | an etcd that was restored without a bump was followed once it had overtaken the copy |
| [KN8](KN8-nothing-noticed-a-dead-account-follow.md) | fixed | nothing noticed a dead `account follow` |
| [KN9](KN9-an-app-password-outlasted-a-lock-in-ldap.md) | fixed | an app password outlasted a lock in LDAP |
| [KN10](KN10-a-server-could-not-start-on-a-full-disk.md) | fixed | a server that was restarted on a full disk opened no port |
| [KN11](KN11-a-retry-ended-in-two-folders.md) | fixed | a retry that only one side had filtered ended in two folders |
| [KN12](KN12-a-retried-messages-date-changed.md) | fixed | a retried message's INTERNALDATE changed when it was moved, undeleted or restored |
| [KN13](KN13-backups-lacked-a-returned-volumes-mail.md) | fixed | after a volume had been away, a lone side's backups lacked its mail |
| [KN14](KN14-a-retry-ended-twice-in-a-renamed-twin.md) | fixed | a retry ended twice in a twin that was renamed there and back |
| [KN15](KN15-a-deleted-retry-came-back.md) | fixed | a deleted retry came back as its own first attempt |
| [KN16](KN16-status-was-ok-without-the-directory.md) | fixed | status said OK while a pair couldn't follow the directory |
| [KN17](KN17-erased-mail-stayed-readable.md) | fixed | erased mail stayed readable in the data folder |
| [KN18](KN18-a-restore-lifted-a-hold.md) | fixed | a restore from before a legal hold lifted it |
| [KN19](KN19-a-rollback-beside-a-lost-disk-was-silent.md) | fixed | a rolled-back machine beside a new disk had lost mail, and status said OK |
| [KN20](KN20-a-server-without-the-database-bounced.md) | fixed | a fleet's server without `database` bounced a new account until the next listing |
| [L1](L1-source-behind.md) | fixed | one run against a source that was behind deleted mail for good |
| [L2](L2-renamed-folder-autoexpunge.md) | fixed | a folder that a client moved to Trash was emptied at once |
| [L3](L3-accept-removes-a-renamed-account.md) | fixed | following status's first advice removed a renamed account's mailbox |
| [L4](L4-restore-many-keywords.md) | fixed | `restore account` failed for good at a folder with over 512 keywords |
| [L5](L5-late-mail-of-a-moved-account.md) | partly fixed | a late disk's mail for an account that had moved landed where nobody saw it |
| [L6](L6-replaced-machine-waits.md) | fixed | a replaced machine waited for ever if one of its accounts had moved or been removed |
| [L7](L7-one-cancel.md) | fixed | one `--cancel` left all the mail on the old pair |
| [L8](L8-refused-directory-erases.md) | fixed | a directory that the servers had refused still erased a live account |
| [L9](L9-bind-to-a-reused-dn.md) | fixed | With `login_by_bind`, a name's new owner opened the old owner's mail |
| [L10](L10-stale-replica-after-accept.md) | fixed | After `account accept`, a stale replica let the old owner into the new mailbox |
| [L11](L11-new-uidvalidity-doubles.md) | fixed | a new UIDVALIDITY at the source doubled a folder that was in use here |
| [L12](L12-backup-shares-a-rotten-file.md) | fixed | `backup` exited with 0 after linking to a rotten file |
| [L13](L13-name-reused-while-apart.md) | fixed | a name was reused while the sides were apart, and the new owner's mail went astray in silence |
| [L14](L14-condition-loses-spaces.md) | fixed | `mail expunge --subject ' ad '` also took "Road works" |
| [L15](L15-unsolicited-fetch.md) | fixed | news of a flag from the source deleted a message here |
| [L16](L16-late-disk-doubles-an-import.md) | fixed | a late disk doubled an import's batch |
| [L17](L17-row-without-an-id.md) | fixed | A row whose id was NULL opened the former owner's mail |
| [L18](L18-all-misses-a-moving-account.md) | fixed | `--all` passed over an account that moved meanwhile, and exited with 0 |
| [L19](L19-uidvalidity-after-a-rename.md) | fixed | after a rename, a name's new owner could get the old owner's UIDVALIDITY |
| [L20](L20-import-shares-another-folder.md) | fixed | a repeated import shared a folder that it never brought |
| [L21](L21-remembered-password-of-a-member.md) | fixed | A remembered LDAP password outlived its name's owner |
| [L22](L22-freeze-meets-a-stop.md) | fixed | a stop in a move's freeze panicked a handler |
| [L40](L40-quota-of-zero.md) | fixed | A quota of 0 became the default, and mail bounced |
| [L41](L41-row-made-again.md) | fixed | A row that was deleted and made again opened the old owner's mail |
| [L42](L42-ldap-answers.md) | fixed | LDAP's referrals, smtp: aliases, order of values and undefined filters were misread |
| [L43](L43-who-gets-in.md) | fixed | Dovecot's locks, ID tokens and a proxy's loopback let people in, and mixed crypt hashes kept them out |
| [L44](L44-config-check-passed.md) | fixed | config check passed what the server then refused |
| [L45](L45-second-postgres-host.md) | fixed | PostgreSQL's second host was never tried while the first was silent |
| [L46](L46-start-before-link.md) | fixed | a side that restarts holds deliveries until it has linked |
| [L47](L47-uncounted-guesses.md) | fixed | guesses at a remembered login escape the throttle |
| [L48](L48-rush-after-the-lease.md) | fixed | deliveries wait behind a crowd's first commands |
| [L49](L49-evicted-before-it-spoke.md) | fixed | near the limit on files, a client is evicted before it has spoken |
| [L50](L50-haproxy-cuts-the-stop-short.md) | fixed | the shipped HAProxy undoes a gradual stop |
| [L51](L51-secrets-told-to-visitors.md) | fixed | a machine that is refused a link can ask for ticket keys and proofs |
| [L52](L52-rush-behind-a-catch-up.md) | fixed | a crowd's commands wait behind those that wait for a catch-up |
| [L60](L60-a-one-way-flap-passed-for-a-stuck-connection.md) | partly fixed | a one-way flap passed for one stuck connection, and held commands for 4 s |
| [L70](L70-a-clone-of-a-replaced-machine.md) | fixed | a used clone's deletions destroyed mail |
| [L71](L71-a-hurried-body-waited-as-backlog.md) | fixed | on a narrow link, a FETCH waited for the backlog's turn |
| [L72](L72-a-slow-peer-in-a-catch-up.md) | fixed | a slow peer that was catching up held up accounts that had not changed |
| [L73](L73-a-promotion-rewrites-keywords.md) | open | a promotion writes each message's keywords many times |
| [LC1](LC1-an-unread-bulletin-counted-as-a-no.md) | fixed | An unread bulletin counted as "no such account" |
| [LF1](LF1-an-add-with-the-current-password-locks-the-account.md) | fixed | an account that both sides had with one password was locked, if one side's first password was another |
| [LF2](LF2-a-cut-in-a-rebuild-gives-old-mail-to-a-names-new-owner.md) | fixed | a cut in a restored pair's rebuild gave the old owner's mail to a name's new owner |
| [LG1](LG1-discarded-mail-was-in-no-stream.md) | fixed | mail that a script discarded on a lone side was lost with its disk, even under a legal hold |
| [LG2](LG2-admit-did-not-take-a-streams-locks.md) | fixed | `admit` said that it took a stream's locks, and did not |
| [LG3](LG3-lodged-commands-stopped-a-new-machine.md) | fixed | one command for 3,000 accounts, in a stream, stopped IMAP on the new machine for minutes |
| [LG4](LG4-admit-dropped-a-streams-held-mail.md) | fixed | `admit` dropped a stream's deleted mail, even under a legal hold |
| [LG5](LG5-declare-gone-sent-redirects-again.md) | fixed | `declare-gone` sent redirects again that the lost side had sent |
| [LG6](LG6-a-restart-in-a-catch-up-raises-a-false-alarm.md) | fixed | a restart in a catch-up makes a lost disk critical, though the stand-in brings everything back |
| [LG7](LG7-accounts-added-after-a-wide-jump-begin-at-33-million.md) | open | after one wide jump, every account that is added begins at UID 33 million |
| [LG8](LG8-a-new-accounts-mail-bounced-beside-an-unread-stand-in.md) | fixed | a new account's mail bounced while its `account add` lay in a stand-in |
| [LG9](LG9-an-old-script-forwarded-beside-an-unread-stand-in.md) | fixed | scripts that had been switched off forwarded and rejected mail while a stand-in was read |
| [LG10](LG10-loss-acknowledge-destroyed-what-a-stand-in-had.md) | fixed | `loss acknowledge` destroyed mail whose bodies a stand-in had |
| [LG11](LG11-an-account-was-erased-while-its-hold-lay-unread.md) | fixed | an account was erased while its legal hold lay in a stand-in |
| [LG12](LG12-a-reloaded-stand-in-stops-being-the-registrar.md) | fixed | a stand-in whose address is reloaded stops being the registrar at the next restart of one side |
| [LG13](LG13-discarded-mail-was-answered-from-one-disk.md) | fixed | a linked side answered for discarded mail from one disk |
| [LG14](LG14-a-lost-system-disk-undid-lodged-commands.md) | fixed | a lost system disk undid account commands that a third machine had |
| [LG15](LG15-a-rollback-undid-lodged-commands.md) | fixed | a rollback undid lodged account commands, if no mail had changed since the snapshot |
| [LG16](LG16-a-replaced-machine-did-not-name-its-folder.md) | fixed | a replaced machine whose disk had died did not hand over the changes in its stand-in folder |
| [LG17](LG17-declare-gone-does-nothing-beside-a-retired-peer.md) | fixed | beside a retired peer `declare-gone` says "has noted that", and does nothing |
| [limit3](limit3-a-rolled-back-machine-reused-a-uid.md) | fixed | a machine that was rolled back, or a copy that was resumed, used a UID again |
| [LK1](LK1-one-move-on-both-sides-makes-two-copies.md) | partly fixed | one MOVE to another account, made on both sides, makes two copies |
| [LM1](LM1-a-retry-was-dropped-after-a-loss.md) | fixed | after `loss acknowledge`, the MTA's retry got 250 and was thrown away |
| [LM2](LM2-a-forwarded-warning-lost-its-from.md) | fixed | a quota warning that a script forwarded lost its From field |
| [LM3](LM3-duplicate-and-vacation-raced.md) | fixed | on a healthy pair, `duplicate` kept both copies, and `vacation` answered twice |
| [LM4](LM4-a-rejection-logged-the-subject.md) | fixed | the mail log held a subject that a script's `reject` had quoted |
| [LM5](LM5-one-message-stopped-the-junk-hook.md) | fixed | one message on which the spam filter hung up stopped the Junk hook for good |
| [LM6](LM6-an-attachment-voided-a-script.md) | fixed | one ordinary `body :regex` rule failed on a message of 6 MB |
| [LM7](LM7-a-long-header-hid-fields-from-scripts.md) | fixed | a sender who padded the header to 1 MiB hid From and the spam score from all scripts |
| [LM8](LM8-setactive-took-gigabytes.md) | fixed | SETACTIVE commands in an outage took gigabytes at the catch-up |
| [LM9](LM9-a-refused-redirect-was-lost.md) | fixed | a refused redirect's deletion crossed ahead of the user's copy |
| [LM10](LM10-a-relay-with-few-connections-got-a-trickle.md) | fixed | a relay that allows fewer than eight connections got three redirects each 15 s |
| [LM11](LM11-an-export-left-out-queued-mail.md) | fixed | an export left out mail that waited for the relay, and exited with 0 |
| [LM12](LM12-a-script-took-25-s-to-compile.md) | fixed | a script within the limits took 25 s to compile |
| [LO1](LO1-an-old-line-took-later-changes-along.md) | fixed | a line from before the upgrade took later changes along |
| [LO2](LO2-a-handoff-outlived-a-revocation.md) | fixed | after a lost disk, a handoff was filed where a revoked guest read it |
| [LO3](LO3-a-long-script-overtook-a-revocation.md) | fixed | a script of over 32 KiB overtook a revocation |
| [LO4](LO4-a-quit-that-nobody-awaited-deleted-nothing.md) | fixed | a POP3 client that left without awaiting its QUIT had nothing deleted |
| [LO5](LO5-a-fetch-and-a-pipelined-append-wait-for-each-other.md) | fixed | A FETCH that sets \Seen and a large APPEND behind it wait for each other |
| [LO6](LO6-a-leading-zero-was-plain-text.md) | fixed | a Sieve repeat with a leading zero was read as plain text |
| [LO7](LO7-an-old-peer-rescued-at-the-first-move.md) | fixed | a peer on 1.1.0 rescued a backup's mail at its first move |
| [LO8](LO8-an-old-copy-crossed-marked.md) | fixed | a copy from before the upgrade crossed marked `\Deleted` |
| [LO9](LO9-a-backups-mail-went-back-a-folder.md) | fixed | a backup's mail returned to a folder that it had left |
| [LR1](LR1-mail-that-both-sides-restored-met-a-guest.md) | fixed | mail that both sides had restored could come into a folder that one of them had shared |
| [LR2](LR2-a-folder-wiped-while-it-is-read-ends-the-alarm.md) | fixed | the alarm about a lost disk ended if its stand-in's folder was wiped while the peer read it |
| [LR3](LR3-shielded-mail-was-deleted-or-shared.md) | fixed | restored mail that had to leave a shared folder could be deleted, or shared again |
| [LW1](LW1-a-deferred-recipient-held-up-the-others.md) | fixed | mail for INBOX waited 3 s for another recipient who had to be deferred |
| [LX1](LX1-a-start-held-a-whole-backlog.md) | fixed | each start held one account's whole backlog in memory |
| [LX2](LX2-a-stream-larger-than-the-disk-was-never-read.md) | fixed | a stream with more mail than the survivor had room for was never read, though nearly all was deleted |
| [LX3](LX3-a-full-stand-in-vouched-for-a-rollback.md) | fixed | a full stand-in vouched for a machine that had been rolled back |
| [LX4](LX4-a-rebuild-loaded-every-tombstone.md) | fixed | the end of a rebuild loaded every tombstone of an account in one step |
| [LX5](LX5-a-raise-waits-behind-the-stand-ins-mail.md) | fixed | a raise waits behind the side's own appends, so a folder takes a new UIDVALIDITY beside a healthy registrar |
| [LX6](LX6-an-outages-changes-took-the-reserve.md) | fixed | in an outage, users' changes took a full disk's reserve, and the side then refused the link that would free it |
| [LX7](LX7-copies-took-a-full-pairs-reserves.md) | fixed | on a full pair, COPY took the reserves, and the sides parted for good |
| [LX8](LX8-an-old-disk-loads-a-whole-account.md) | fixed | an old disk loaded a whole account in one step, and took none of its mail for half a minute |
| [LX9](LX9-passing-the-allowance-stops-an-accounts-mail.md) | open | a folder that passes its allowance is numbered again in one step, which stops the account's mail |
| [LX10](LX10-a-cut-stream-passed-for-whole.md) | fixed | a stream that a full stand-in had cut short passed for whole |
| [LX11](LX11-the-stand-ins-folder-fills-the-data-disk.md) | fixed | a stand-in's folder on the data's own disk fills it, and mail is deferred for the rest of the outage |
| [M1](M1-clock-behind-autoexpunge.md) | fixed | a clock that was behind made autoexpunge destroy fresh mail |
| [M2](M2-old-disk-keeps-deleted-mail.md) | fixed | an old disk that lacked a body kept deleted mail |
| [M3](M3-copies-by-rank.md) | fixed | a retry that Sieve filed differently lost a copy to a deletion in another folder |
| [M4](M4-undeletion-undone.md) | fixed | a MOVE on one side undid an undeletion on the other |
| [M5](M5-import-loses-uidvalidity.md) | fixed | a crash of home in an import's first batch lost the source's UIDVALIDITY |
| [M6](M6-revocation-after-a-move.md) | fixed | after a move away and back, a restored side gave a revoked right back |
| [M7](M7-old-disk-replays-a-move.md) | fixed | a disk that was put back replayed a move's "empty this account" |
| [M60](M60-an-unmounted-bodies-folder-cost-its-messages-their-uids.md) | fixed | an unmounted `bodies` folder cost its messages their UIDs |
| [MF1](MF1-a-recalled-spare-was-lost.md) | fixed | a MOVE that took back its spare was lost to the peer's deletion of that spare |
| [MF2](MF2-a-missing-folder-took-the-keeps-flags.md) | fixed | a missing folder took the keep's flags too |
| [MF3](MF3-deleting-a-spare-takes-the-moved-mail.md) | fixed | deleting a spare takes the mail that the other side moved beside it |
| [MF4](MF4-a-dead-peers-move-blocked-moves.md) | fixed | a dead peer's half-crossed move blocked a MOVE, even after `declare-gone` |
| [MR1](MR1-a-restored-side-drops-the-retry-of-lost-mail.md) | fixed | A restored side gives 250 for the retry of mail that was given up, and the rebuild drops it |
| [MR2](MR2-a-fleets-snapshot-drops-its-mail-after-a-restart.md) | fixed | a fleet's snapshot with its memory dropped its mail after a restart |
| [MR3](MR3-a-replaced-snapshot-says-switch-off-and-keeps-its-mail.md) | fixed | a replaced machine's snapshot said that it had handed over mail which the pair passed over |
| [MR4](MR4-a-clones-move-to-trash-escapes-the-quarantine.md) | fixed | what a clone deleted by way of another account's Trash escaped the quarantine |
| [MR5](MR5-a-stopped-sides-command-acts-on-its-peer-unsaid.md) | fixed | a stopped side's command acted on its peer, and didn't say so |
| [MR6](MR6-a-retry-doubles-mail-that-was-given-up-and-restored.md) | partly fixed | A retry doubles a message that was given up and then restored |
| [MU1](MU1-mail-without-its-body-in-a-one-way-cut.md) | partly fixed | a side that isn't heard lists mail whose body it can't get |
| [MU2](MU2-a-deaf-peers-backlog-passes-for-a-queue.md) | open | a peer that hears nothing is found silent late, if it sends backlog |
| [MV1](MV1-a-lost-disks-rename-revived-mail.md) | fixed | a lost disk's RENAME revived mail that both sides had deleted |
| [MV2](MV2-a-retry-for-a-new-tag-outlived-its-deletion.md) | fixed | with one script on both sides, a retry for a new tag outlived its deletion or move |
| [MV3](MV3-a-move-that-was-undone-dropped-another-copy.md) | fixed | a move that was undone dropped a delivery's other copy |
| [MV4](MV4-beside-1.3.0-a-scripts-retry-came-back.md) | fixed | beside 1.3.0, a retry that one script filed came back after its deletion or move |
| [MV5](MV5-a-parents-rename-revived-a-folder.md) | fixed | a parent's RENAME revived a folder that the other side had deleted |
| [MV6](MV6-a-followers-conditional-store-failed-for-no-reason.md) | fixed | a follower's conditional STORE got MODIFIED though its condition held |
| [MV7](MV7-a-new-disk-beside-the-last-release-defers-plain-mail.md) | open | beside 1.3.0, a new disk defers all of a large account's mail, though it has no script |
| [MV8](MV8-a-lost-disk-revived-returned-mail.md) | fixed | a lost disk revived mail that had gone to a shared folder and back |
| [MV9](MV9-beside-1.3.0-an-aliass-retry-comes-back.md) | open | beside 1.3.0, an alias's retry that a script filed comes back after its deletion |
| [MW1](MW1-may-wipe-beside-a-snapshot.md) | fixed | a former machine could be wiped with the only copy of mail that a snapshot lacked |
| [MW2](MW2-may-wipe-with-unread-mail.md) | fixed | a former machine could be wiped with mail that it could not read just then |
| [MW3](MW3-deleted-mail-handed-over-only-once.md) | fixed | a former machine did not hand its deleted mail to a pair that had been restored |
| [MW4](MW4-a-seed-followed-a-rolled-back-survivor.md) | fixed | a seed was given up for a survivor that had gone back to a snapshot |
| [MW5](MW5-an-early-successor-was-refused-after-a-retirement.md) | fixed | a new machine that was started too early stayed refused after the retirement |
| [MW6](MW6-a-new-disk-blamed-the-record.md) | fixed | with the directory away, a new disk said that its machine had no seat |
| [MW7](MW7-a-former-machine-exited-on-its-successors-word.md) | fixed | a former machine exited when the directory came back |
| [MW8](MW8-may-wipe-on-an-older-folder-in-a-fleet.md) | fixed | in a fleet, a former machine could be wiped while it ran on an older data folder |
| [MX1](MX1-a-renamed-inbox-took-the-peers-guests.md) | fixed | a RENAME of INBOX took the guests of the peer's folder of that name |
| [MX2](MX2-an-undo-took-an-earlier-restore-that-broke-off.md) | fixed | `restore account --undo` also took an earlier restore that broke off, from another backup |
| [MX3](MX3-a-lost-disks-rename-revives-mail-that-it-never-had.md) | fixed | after a lost disk, a RENAME revives mail that its side never had |
| [MX4](MX4-a-long-stream-acts-on-steps-that-were-undone.md) | fixed | a long stream acts on steps that were undone later in it |
| [N1](N1-a-huge-promotion-misses-the-minute.md) | fixed | a huge account's promotion misses the 60 s |
| [N2](N2-a-busy-host-catches-up.md) | partly fixed | clients wait while all of a busy host's servers catch up |
| [N3](N3-others-miss-their-100-ms.md) | fixed | under `spray`, `botnet` and `renames` other users missed their 100 ms, and `copies` worked on after its client had gone |
| [N4](N4-release-with-a-flawed-go.md) | fixed | A release could be built with a Go whose library has known flaws |
| [N5](N5-aliases.md) | fixed | F14 and F3 each had a sibling in aliases |
| [N5](N5-drained-account-cannot-move.md) | fixed | an empty account with 400,000 recent deletions could not be moved |
| [N6](N6-copies-of-copies.md) | fixed | COPY and EXPUNGE twice, or between accounts, lost old mail with one disk |
| [N7](N7-stuck-redirects-and-forged-loops.md) | fixed | a redirect that always got 4xx was never given up, and a forged X-Sieve-Redirected-From skipped all later scripts |
| [N8](N8-files-and-empty-backups.md) | fixed | Pebble panicked when files ran out, a nearly empty backup became "the newest", and a side with no room was "ready" |
| [N9](N9-three-uids-behind-a-backlog.md) | fixed | behind a backlog on a flapping link, much of a busy folder's mail gets three UIDs |
| [N10](N10-a-burst-ends-a-narrow-link.md) | fixed | at 16 KB/s a backlog sometimes ended the link |
| [N11](N11-a-stale-open-and-a-redirect-sent-twice.md) | fixed | one stale open in a full catch-up, and one redirect that was sent twice |
| [N20](N20-a-crowd-never-logged-in.md) | fixed | After a failover at peak, almost nobody could log in |
| [N21](N21-eight-hashes-at-a-time.md) | fixed | A failover's logins were hashed eight at a time, on any machine |
| [N22](N22-sessions-used-up-the-files.md) | fixed | Ordinary sessions used up the open files, and the server exited |
| [N23](N23-stalled-downloads-refused-every-read.md) | fixed | One account's stalled downloads had every read refused |
| [N24](N24-stalled-uploads-used-up-the-files.md) | fixed | Stalled uploads used up the open files |
| [N40](N40-deferred-for-the-mail-of-others.md) | fixed | ordinary mail was deferred for other accounts' burst |
| [O1](O1-source-lost-in-a-rebuild.md) | fixed | the only whole disk was emptied after it had been away during a rebuild |
| [O2](O2-planned-change-of-disk.md) | fixed | The planned change of a disk dropped a message that had had its 250 |
| [O3](O3-removal-by-a-slow-clock.md) | fixed | one clock that was behind had a removed account erased at once |
| [O4](O4-cut-rebuild-is-ready.md) | fixed | A side whose rebuild was cut short refused IMAP, and was "ready" |
| [O5](O5-from-dovecot.md) | fixed | `config from-dovecot` shortened autoexpunge, and enforced a quota that Dovecot only counted |
| [O6](O6-backup-from-the-future.md) | fixed | one backup by a clock that was ahead stayed "the newest" |
| [O7](O7-replaced-beside-a-restored-peer.md) | fixed | a replaced machine took the link from a restored peer, and deleted mail came back |
| [O8](O8-hung-disk-is-ready.md) | fixed | A side whose disk hung stayed "ready", so nobody was failed over |
| [O9](O9-right-disks-emptied.md) | fixed | both right disks were emptied after both sides had run on older copies |
| [off-site](off-site-what-the-copy-left-out.md) | fixed | what the off-site copy left out, or kept quiet about |
| [OG1](OG1-undelete-showed-a-guest-discarded-mail.md) | fixed | `undelete` showed a guest the mail that a script had discarded |
| [OG2](OG2-into-passed-the-guard.md) | fixed | `--into` passed the guard, and a guest read private mail |
| [OG3](OG3-a-second-deletion-apart-showed-mail-to-a-guest.md) | fixed | a second deletion, apart, let `undelete` show private mail to a guest |
| [OG4](OG4-a-move-to-another-account-passed-an-unread-hold.md) | fixed | a MOVE to another account passed a legal hold that was unread |
| [OG5](OG5-three-writes-deleted-behind-a-refused-copy.md) | fixed | a client that made three writes deleted mail behind a refused COPY |
| [OG6](OG6-a-full-side-refused-to-narrow-rights.md) | fixed | a full side refused to narrow a guest's rights |
| [OG7](OG7-mail-commands-said-done-beside-an-unread-stream.md) | fixed | `mail search` and `mail expunge` said that they had done all beside an unread stand-in |
| [OG8](OG8-the-undo-of-an-empty-restore-took-an-earlier-ones-mail.md) | fixed | the undo of a restore that had brought nothing took an earlier restore's mail |
| [OG9](OG9-pop3-behind-a-proxy-with-no-header.md) | fixed | behind a proxy with no PROXY header, POP3 deleted mail that never arrived |
| [OG10](OG10-two-full-sides-hid-that-one-had-no-route.md) | fixed | two full sides hid that one had no route, and `host stop` took the other |
| [OG11](OG11-an-import-shared-mail-that-the-source-had-taken-out.md) | fixed | a repeated import gave a new guest the mail that the source had taken out first |
| [OG12](OG12-a-stand-in-that-only-the-lost-side-lists.md) | fixed | a stand-in that only the lost side listed was never read, and status said OK |
| [OG13](OG13-a-stand-in-that-was-taken-out-left-a-warning.md) | fixed | a stand-in that a reload had taken out left a warning until both sides restarted |
| [OG14](OG14-a-late-grant-passed-the-shield.md) | fixed | a grant that came late from a stand-in passed the shield of `undelete --alone` |
| [OM1](OM1-a-rebuild-got-the-sound-side-killed.md) | fixed | in a container of 512 MiB, a rebuild got the sound side killed |
| [OP1](OP1-acl-split-a-folders-name.md) | fixed | `acl set` and `acl remove` split a folder's name at its comma |
| [OP2](OP2-an-impossible-keyword-expunged-everything.md) | fixed | `--no-flag` with an impossible keyword expunged a whole folder |
| [OP3](OP3-expunge-acted-on-an-outdated-list.md) | fixed | `mail expunge` acted on an outdated list |
| [OP4](OP4-a-second-undelete-doubled-mail-from-trash.md) | fixed | a second `undelete` doubled mail from Trash |
| [OP5](OP5-undelete-showed-private-mail-to-guests.md) | fixed | `undelete` put private mail in a shared folder |
| [OP6](OP6-an-erasure-held-the-whole-account-in-memory.md) | fixed | an erasure held the whole account in memory, on both sides |
| [OP7](OP7-a-retry-doubled-released-mail.md) | fixed | an MTA's retry doubled a message that had been released from quarantine |
| [OP8](OP8-a-removed-accounts-quarantine.md) | fixed | `twinbox quarantine` didn't know the removed account that status named |
| [OP9](OP9-purged-mail-returned-with-a-side-that-was-declared-gone.md) | fixed | purged mail returned with a side that had been declared gone |
| [OP10](OP10-a-command-reached-only-one-side.md) | fixed | a command that was run on both sides reached only one |
| [OP11](OP11-the-steps-for-a-new-machine-ran-on-its-peer.md) | fixed | the steps for two people's mail ran on the wrong side |
| [OP12](OP12-admit-doubled-undeleted-mail.md) | fixed | `admit` doubled mail that was deleted and undeleted on the admitted machine |
| [OP13](OP13-admit-left-a-hold-on-one-side.md) | fixed | `admit` left a legal hold on the admitted side only |
| [OP14](OP14-acknowledging-alone-destroyed-held-mail.md) | fixed | `loss acknowledge --alone` destroyed the peer's sound copy of held mail |
| [OS3](OS3-a-quota-that-sql-works-out.md) | fixed | a quota that SQL worked out as a float or a decimal stopped the account's logins |
| [OS4](OS4-a-snapshot-kept-erased-records.md) | fixed | an erased account's records stayed in the tables, though the log said that they were gone |
| [OS5](OS5-status-was-ok-while-etcd-refused-writes.md) | fixed | status was OK while etcd refused every write |
| [OS6](OS6-an-upload-through-a-proxy-never-finished.md) | fixed | an upload through a buffering proxy never finished, with no warning |
| [OS7](OS7-a-time-zone-changed-every-id.md) | fixed | a change of the machine's time zone changed every id that was a `timestamptz` |
| [OS8](OS8-an-idle-was-ended.md) | fixed | an IDLE that was never renewed was ended, where Dovecot keeps it |
| [OT1](OT1-a-restore-beside-a-stand-in-doubles-deleted-mail.md) | fixed | `restore account --alone` and a stand-in double a deleted message |
| [OT2](OT2-an-undo-deletes-mail-that-the-restore-never-brought.md) | fixed | `restore account --undo` deletes mail that the restore never brought |
| [OT3](OT3-a-seed-deletes-the-last-copy-of-a-missing-volumes-mail.md) | fixed | a seed deletes the last copy of a missing volume's mail, and still passes for whole |
| [OT4](OT4-a-crash-in-a-backup-keeps-erased-records.md) | fixed | a crash in a backup kept erased subjects on disk, and status said that the erasure had ended |
| [OT5](OT5-a-restore-takes-a-bare-mount-point-for-a-new-volume.md) | fixed | with new metadata, an unmounted volume passed for a new one, and its mail went to the root disk |
| [OT6](OT6-an-undelete-and-a-lost-movers-disk-double-a-message.md) | fixed | `undelete --alone` doubles a message whose mover's disk is lost |
| [OT7](OT7-a-dead-volumes-mail-is-not-taken-back-after-a-salvage.md) | fixed | after a salvage, a dead volume that returned did not bring back the lost mail |
| [OT8](OT8-a-returned-volumes-deleted-mail-stays-on-one-disk.md) | fixed | deleted mail from a returned volume stayed on one disk, and status said OK |
| [OT9](OT9-an-older-command-restores-a-newer-backup-without-its-flags.md) | fixed | an older `restore account` reads a newer backup, and drops the flags that lie in pages |
| [OY1](OY1-mail-deleted-before-a-share-reached-the-guest.md) | fixed | `undelete` and `restore account` showed guests mail that was deleted before the folder was shared |
| [OY2](OY2-a-dead-sides-copy-revived-purged-mail.md) | fixed | `restore account` from off-site revived mail that was purged or deleted before `--at` |
| [OY3](OY3-export-all-left-out-an-account-whose-line-is-missing.md) | fixed | `export --all` left out an account whose line is missing, and exited with 0 |
| [OY4](OY4-a-restored-side-dated-old-deletions-today.md) | fixed | a restored side dated old deletions today |
| [OY5](OY5-a-restore-alone-put-private-mail-in-a-shared-folder.md) | fixed | `restore account --alone` put private mail in a folder that the other side had shared |
| [OY6](OY6-a-restore-took-mail-from-an-abandoned-copy.md) | fixed | `restore account` took mail from an abandoned copy, even for a name's new owner |
| [OY7](OY7-a-dead-sides-restore-revives-deleted-mail.md) | partly fixed | restoring a dead side brings back mail whose restored copy was deleted |
| [OY8](OY8-a-purge-left-the-copy-in-quarantine.md) | fixed | a purge left the copy that waited in quarantine |
| [OY9](OY9-undelete-took-the-older-deletion.md) | fixed | after an upgrade, `undelete` took the older of two deletions |
| [OY10](OY10-a-restore-left-a-dead-sides-held-mail-and-scripts.md) | fixed | `restore account` left a dead side's held mail and scripts behind, and exited with 0 |
| [P1](P1-expunge-skips-hidden-mail.md) | fixed | EXPUNGE, CLOSE and QUIT said OK, and the deleted mail came back |
| [P2](P2-conditional-store.md) | fixed | a conditional STORE was carried out, and answered MODIFIED |
| [P3](P3-retry-of-hidden-mail.md) | fixed | a side went on hiding mail for which it had just given a 250 |
| [P4](P4-two-silences.md) | fixed | two silences cost a command 3.5 to 3.9 s |
| [P5](P5-folder-without-the-peers-mail.md) | fixed | a linked side showed a folder without its peer's mail |
| [P6](P6-deleting-a-folder-that-looked-empty.md) | fixed | deleting a folder that looked empty destroyed mail that the side was holding back |
| [P7](P7-rescued-message-shown-twice.md) | fixed | a rescued message was shown twice, and deleting either one destroyed both |
| [P60](P60-a-conditional-store-waits-for-a-slow-peer.md) | partly fixed | a conditional STORE waits for a slow peer |
| [P70](P70-an-early-answer-costs-mail-its-uid.md) | fixed | an early answer costs mail its UID |
| [P71](P71-a-rollback-by-one-proposal-goes-unnoticed.md) | fixed | a rollback by one proposal goes unnoticed |
| [P80](P80-a-backups-copy-of-the-log-is-overtaken.md) | fixed | a backup's copy of the log is overtaken |
| [PB1](PB1-host-stop-takes-the-only-side-that-routers-reach.md) | fixed | `host stop` takes the only side that routers can reach |
| [PB2](PB2-a-clone-leaves-the-real-host-silent.md) | fixed | a clone that ran for seconds leaves the real host "silent" for good |
| [PB3](PB3-settings-that-no-side-can-start-with.md) | fixed | settings with which no side can start are taken, and stop every side at its next start |
| [PB4](PB4-a-pairs-own-grace-is-ignored.md) | fixed | a pair's own `grace` is "in force", and ignored |
| [PB5](PB5-an-empty-settings-file-shuts-the-fleet.md) | fixed | an empty settings file shuts the whole fleet at once |
| [PB6](PB6-swapped-disks-cost-a-host-its-sides.md) | fixed | two disks that swap their mount points cost a host its sides |
| [PB7](PB7-a-router-shows-the-wrong-certificate-from-certbots-folder.md) | fixed | a router shows the wrong certificate from certbot's folder |
| [PB8](PB8-a-host-joins-on-a-disk-that-is-not-mounted.md) | fixed | a host joins on a disk that is not mounted |
| [PB9](PB9-a-token-with-a-byte-order-mark-is-not-whole.md) | fixed | a token with a byte order mark is "not a whole token" |
| [PB10](PB10-cold-volumes-that-are-both-away-are-both-given-up.md) | fixed | cold volumes that were both away were both given up, and all old mail was hidden and renumbered |
| [PB11](PB11-a-side-without-its-disk-is-never-replaced.md) | fixed | a side whose only disk is detached is never replaced |
| [PB12](PB12-a-routers-restart-cuts-a-command-that-is-under-way.md) | fixed | a router's restart cuts a command that is under way |
| [PC1](PC1-a-crash-hides-a-move-from-the-junk-hook.md) | fixed | After a crash, moves to Junk stand that the Junk hook never hears of |
| [PC2](PC2-a-power-cut-after-init-empties-the-pairs-key.md) | fixed | A power cut soon after `twinbox init` leaves the pair's key and configuration empty |
| [PC3](PC3-deleted-mail-goes-with-a-disk-in-a-catch-up.md) | fixed | deleted mail, held mail too, went with a disk that was lost in a catch-up, though a stand-in had it |
| [PC4](PC4-a-restart-keeps-the-alarm-about-a-loss-that-was-made-good.md) | fixed | status stayed critical about a loss that a stand-in had made good, if the new disk's server restarted |
| [PC5](PC5-a-move-is-repeated-before-a-stand-in-is-read.md) | partly fixed | a move between accounts can be made a second time before a stand-in has been read, which doubles the message |
| [PR1](PR1-pruning-during-an-outage.md) | fixed | a moment of 404s made the follower prune what its history needed |
| [PR2](PR2-a-slow-line-never-finished-a-pack.md) | fixed | on a line under 1.9 Mbit/s, no pack ever reached the bucket |
| [PR3](PR3-an-empty-key-meant-no-encryption.md) | fixed | `backup --encrypt-to ""` wrote all mail in clear text |
| [PR4](PR4-a-mistyped-bucket-became-a-folder.md) | fixed | `s3:BUCKET/FOLDER` became a local folder |
| [PR6](PR6-a-name-in-another-encoding.md) | fixed | an account file in Windows-1252 passed `config check`, and mail bounced |
| [PR7](PR7-an-import-kept-the-byte-order-mark.md) | fixed | `account import` put a byte order mark into the first name |
| [PR8](PR8-two-forms-of-one-domain.md) | fixed | a domain with an umlaut and its `xn--` form counted as two |
| [PR9](PR9-the-router-died-with-its-logs-reader.md) | fixed | the router died once the reader of its log had gone |
| [PR10](PR10-a-quota-that-the-userdb-overrode.md) | fixed | `config from-dovecot` carried a quota that the userdb overrode |
| [PR11](PR11-a-byte-order-mark-was-blamed-on-the-key.md) | fixed | a token, certificate or age key with a byte order mark was refused for a wrong reason |
| [PR12](PR12-a-double-slash-in-a-bucket.md) | fixed | with `s3://BUCKET//FOLDER`, all mail was sent in every round, and none could be read |
| [PR13](PR13-the-note-denied-the-index.md) | fixed | `config from-dovecot` said that there is no full-text index |
| [PR14](PR14-a-chain-lost-its-intermediate.md) | fixed | a certificate chain silently lost a block that followed a byte order mark |
| [PR15](PR15-a-guesser-cost-other-senders-a-454.md) | fixed | after a stranger's guesses, other senders got 454 from Postfix |
| [PR16](PR16-a-frozen-side-held-up-incoming-mail.md) | fixed | with our Postfix lines, a frozen side held up each RCPT for 200 s |
| [PR17](PR17-a-blocked-log-blinded-the-router.md) | fixed | a blocked log made the router send logins to a side that was down |
| [PR18](PR18-an-unwritable-target.md) | fixed | a target that can't be written was blamed on another backup |
| [PV1](PV1-an-undo-takes-back-another-restore.md) | fixed | `restore account --undo` deletes the mail of another restore |
| [PV2](PV2-after-a-move-an-undo-takes-nothing.md) | fixed | after an account's move, `--undo` takes nothing, and exits with 0 |
| [PV3](PV3-a-rewritten-script-could-not-go-back.md) | fixed | the import rewrote a Sieve script so that Pigeonhole refused all of it after going back |
| [PV4](PV4-a-mark-after-a-hash-locked-only-the-password.md) | fixed | a mark in or after a crypt string stopped the password, and not the app password |
| [PV7](PV7-a-domains-other-form-waits-while-etcd-is-away.md) | fixed | while etcd is away, mail to the other form of an international domain gets 451 |
| [PV8](PV8-a-range-over-both-cases-had-no-note.md) | fixed | an imported rule with `[A-z]` began to discard, with no note |
| [Q1](Q1-recovery-forgot-the-last-rebuild.md) | fixed | on a pair that had been rebuilt, damaged metadata still destroyed moved mail |
| [Q2](Q2-refused-when-the-link-broke.md) | fixed | a client that had waited long on a link was refused when that link broke |
| [Q3](Q3-a-snapshot-behind-many-starts.md) | fixed | snapshots of both machines, and then 65 starts of one, still had a right disk emptied |
| [Q4](Q4-a-recovery-miscounted-a-folder.md) | fixed | after damage to one side's metadata, sound folders got a new UIDVALIDITY |
| [Q5](Q5-a-cancel-left-a-partner-waiting.md) | fixed | cancelling a move left the accounts that it was taking along waiting for ever |
| [Q6](Q6-erased-while-in-use.md) | fixed | an account that was in use was erased, with its new mail and no warning |
| [Q7](Q7-a-new-machine-reused-a-key.md) | partly fixed | a new machine gave a new account the key, and so the mail, of a renamed one |
| [Q8](Q8-declared-and-then-lost.md) | fixed | UIDs were used again after the side that had run `declare-gone` was lost |
| [Q9](Q9-loss-named-another-person.md) | fixed | `loss` and `status` named the wrong person for a renamed account's lost mail |
| [Q10](Q10-an-old-line-at-a-start.md) | fixed | a side that had just started filed a new owner's mail with the name's old owner |
| [Q11](Q11-mail-for-an-unknown-account.md) | partly fixed | a replaced machine's mail for an account that only it knew was hidden in silence |
| [Q12](Q12-a-line-between-two-renames.md) | fixed | a new machine kept the line of a name that its account had left |
| [Q13](Q13-an-old-password-on-a-new-machine.md) | fixed | a new machine kept a renamed account's old password |
| [Q14](Q14-a-session-outlived-a-rename.md) | fixed | a session under an account's old name outlived the command that had ended it |
| [Q15](Q15-a-restore-let-a-member-back-in.md) | fixed | a restore let a member who had been shut out back into a shared mailbox |
| [Q16](Q16-a-line-for-a-later-name.md) | fixed | a line that was written in for a renamed account's later name got its UIDVALIDITY |
| [Q17](Q17-an-old-file-took-any-id.md) | fixed | a new machine with an old file let a name's new owner into the old owner's mail |
| [Q18](Q18-a-lost-alias-bounced.md) | fixed | a side bounced an alias or a name that had come and gone while it was down |
| [Q19](Q19-a-removed-address-became-a-detail.md) | fixed | mail for a removed or renamed account with a `+` in its name went to another person |
| [Q20](Q20-mail-under-a-forgotten-key.md) | fixed | mail under a key that both sides had forgotten was hidden in silence |
| [Q30](Q30-a-rename-undid-a-removal.md) | fixed | a rename on the other side undid a removal |
| [Q31](Q31-status-hid-side-bs-reason.md) | fixed | status didn't say why side b refused the link |
| [Q32](Q32-a-password-after-an-old-sides-rename.md) | gone | a new password that follows a rename on a side with 101206c doesn't reach the upgraded side |
| [Q40](Q40-the-account-file-needed-chown.md) | fixed | a server that could write the account file could not rewrite it |
| [Q41](Q41-cr-line-ends-hid-accounts.md) | fixed | an account file with CR line ends was read as one line |
| [Q50](Q50-a-side-declared-gone-misfiled-in-silence.md) | a limit | a side that was declared gone gave a new owner's mail to a renamed account, without a word |
| [Q51](Q51-accept-called-a-removed-account-unchanged.md) | fixed | `account accept` called an account unchanged that it had just removed |
| [QR1](QR1-a-repeats-copy-left-the-quarantine.md) | fixed | a rebuild could drop a message's copy from the quarantine |
| [R1](R1-own-view-on-a-link.md) | fixed | a linked side showed a stale folder, and that look renumbered mail |
| [R2](R2-one-burst-and-then-one-disk.md) | fixed | after one burst in a busy folder, all mail was acknowledged from one disk |
| [R3](R3-refused-long-after-a-rebuild.md) | fixed | long after a rebuild had ended, the survivor refused a busy account |
| [R4](R4-ok-for-anothers-change.md) | fixed | OK for a change that the peer knew nothing of |
| [R5](R5-conditional-store.md) | fixed | a conditional STORE was carried out, and answered MODIFIED |
| [R6](R6-a-reset-beside-a-slow-disk.md) | fixed | beside a slow disk, one TCP reset became a split brain |
| [R7](R7-a-stuck-stream.md) | partly fixed | a stream that is stuck makes clients wait |
| [R8](R8-two-silences.md) | fixed | two silences with a moment between them cost a command nearly 4 s |
| [R9](R9-flooded-accounts.md) | fixed | readers of a flooded account wait |
| [R10](R10-starved-sides-do-not-link.md) | fixed | starved sides did not link |
| [R11](R11-three-uids.md) | a limit | a delivery that is crossing at the cut gets three UIDs |
| [R12](R12-250-for-mail-on-neither-disk.md) | fixed | a 250 for mail that both sides knew to be on neither disk |
| [R13](R13-caught-up-too-soon.md) | fixed | "caught up" while the backlog's bodies were on one disk |
| [R14](R14-waiting-for-a-slow-leader.md) | fixed | the healthy side's clients waited for a slow peer's disk, and for ever if its witness hung |
| [R15](R15-an-mtu-black-hole.md) | fixed | an MTU black hole was much worse than a cut link |
| [R16](R16-one-bad-path.md) | fixed | one bad path in four kept the pair apart for minutes |
| [R17](R17-flapping-and-loss.md) | fixed | a flapping or lossy link held clients for up to 30 s |
| [R18](R18-a-search-that-could-not-end.md) | fixed | a side that had restarted served alone beside a peer that it could reach |
| [R19](R19-commands-on-a-copy-only-link.md) | fixed | two commands misjudged a copy-only link |
| [R20](R20-unbounded-pulls-on-a-copy-only-link.md) | fixed | any number of accounts pulled bodies at once on a copy-only link |
| [R21](R21-a-stop-on-a-copy-only-link.md) | fixed | a planned stop handed over no bodies on a copy-only link |
| [R22](R22-a-restart-forgot-a-bad-network.md) | partly fixed | a side that restarted forgot the bad network, and joined for 2 s |
| [R23](R23-status-for-bodies-that-are-crossing.md) | fixed | status said "bring the peer back" of bodies that were only crossing |
| [RA1](RA1-a-domains-only-account-was-not-named.md) | fixed | in a fleet, a refusal for a domain with one account didn't name it |
| [RA2](RA2-an-old-disk-repeats-a-quota-warning.md) | fixed | mail to an old disk repeats a quota warning |
| [RA3](RA3-retelling-moves-mail-that-was-shared-on-purpose.md) | fixed | a repair moves restored mail out of a folder that its user has shared on purpose |
| [RB1](RB1-a-new-metadata-disk-destroys-the-bodies-that-the-old-one-needs.md) | fixed | a new disk for the metadata destroys the bodies that the old one needs |
| [RB2](RB2-the-steps-for-an-older-copy-lose-its-mail-beside-volumes.md) | fixed | beside volumes, the steps for an older copy lose its mail |
| [RB3](RB3-status-said-ok-of-a-side-with-no-directory.md) | fixed | status said OK of a side that had no copy of the directory |
| [RB4](RB4-a-side-that-let-nobody-in-was-ready.md) | fixed | a side that let nobody in was ready, and took the clients from one that worked |
| [RB5](RB5-a-fleet-with-an-empty-etcd-was-ok.md) | fixed | the status of a fleet whose etcd had lost its data was OK |
| [RB6](RB6-mending-a-name-stranded-its-mail.md) | fixed | mending a name for the upgrade left its mail behind |
| [RB7](RB7-the-restore-drill-shut-renamed-accounts-out.md) | fixed | the restore drill shut renamed accounts out |
| [RB8](RB8-status-says-ok-of-a-loss-that-the-witness-has-counted.md) | fixed | status, `loss` and `verify` say OK of a loss that the witness has counted |
| [RB9](RB9-no-alert-fires-for-mail-in-quarantine.md) | fixed | no alert fires for mail in quarantine |
| [RB10](RB10-going-back-to-dovecot-bounces-mail.md) | fixed | after going back to Dovecot, mail for aliases and for names with capitals bounces |
| [RB11](RB11-status-says-ok-while-the-off-site-copy-lacks-old-mail.md) | fixed | status says OK while the off-site copy lacks old mail |
| [RC1](RC1-a-new-disk-filed-in-inbox.md) | fixed | on a new disk, the operator's `fileinto` put mail in INBOX |
| [RC2](RC2-a-new-disk-filed-in-a-shared-folder.md) | fixed | on a new disk, `fileinto :create` put private mail in a renamed folder |
| [RC3](RC3-a-new-disk-replaced-a-folder.md) | fixed | on a new disk, `fileinto :create` took a folder's name, UIDVALIDITY and rights |
| [RC4](RC4-a-retry-showed-one-hidden-copy.md) | fixed | a retry showed only one of a script's hidden copies again |
| [RC5](RC5-mail-went-to-a-renamed-folder.md) | fixed | after a restart, `user+Scans@` went to the folder that used to have that name |
| [RC6](RC6-deleted-mail-was-kept-on-one-disk.md) | partly fixed | mail that was deleted before it had crossed was kept on one disk |
| [RC7](RC7-a-bad-manifest-undid-a-rebuild.md) | fixed | one bad byte in the manifest undid a rebuild |
| [RC8](RC8-a-lost-log-lost-held-mail.md) | fixed | one lost file lost held mail that came and went apart |
| [RC9](RC9-declare-gone-in-a-partition-promotes-twice.md) | a limit | `declare-gone` in a partition gives a message two new UIDs |
| [RC10](RC10-after-a-move-undelete-doubled-filed-mail.md) | fixed | after a move, `undelete` brought filed mail back twice |
| [RD1](RD1-mail-that-a-late-stream-saved-lost-its-flags.md) | fixed | mail that a late stream's move saved lost the flags that the survivor had given it |
| [RD2](RD2-mail-deleted-while-it-passed-for-lost-was-not-kept.md) | fixed | mail that was expunged while it passed for lost was not kept, even under a legal hold |
| [RD3](RD3-a-delete-took-the-mail-of-a-folder-that-a-late-stream-renamed.md) | fixed | a DELETE took the mail of a folder that a late stream renamed |
| [RD4](RD4-a-late-stream-revived-mail-that-both-sides-had-moved-alike.md) | fixed | a late stream revived mail that both sides had moved alike |
| [RD5](RD5-a-late-stream-acted-on-passing-states.md) | fixed | a stream that was read after the rebuild acted on steps that were undone |
| [RD6](RD6-unacknowledged-mail-is-called-damaged.md) | open | mail that was never acknowledged is reported as damaged on both sides |
| [RD7](RD7-undelete-doubled-a-retried-delivery.md) | fixed | `undelete --alone` doubled mail that was retried on the other side |
| [RE1](RE1-a-lone-side-is-stale-after-a-pause.md) | fixed | a side that is paused while alone answers from stale records as it wakes, though it can reach its peer |
| [RE2](RE2-open-sessions-outlast-a-lock-after-a-pause.md) | fixed | on a side that was paused, a locked user's open sessions still read new mail and store a script |
| [RE3](RE3-a-new-disk-counts-its-pause-as-silence.md) | fixed | a side with a new disk counts its own pause as its peer's silence, and lets a locked user in |
| [RE4](RE4-a-removed-accounts-folders-stay-open.md) | fixed | while account changes are crossing, a guest reads a removed account's folders, and moves mail into it |
| [RE5](RE5-a-side-that-cannot-write-a-lock-ignores-it.md) | fixed | a linked side that can't write its account file lets a locked user and an old password in |
| [RE6](RE6-the-healthy-side-waits-behind-the-accounts.md) | fixed | on the side that stayed up, each recipient and login waits behind the account changes that its peer fetches |
| [RG1](RG1-a-jump-misses-a-renamed-folders-import.md) | fixed | a small jump misses the UIDs of an imported folder that was renamed |
| [RJ1](RJ1-a-restored-side-keeps-stale-records-of-deleted-mail.md) | fixed | a restored side kept deleted mail as its backup had it |
| [RJ2](RJ2-purged-mail-returns-after-a-move-there-and-back.md) | fixed | purged mail returned after a move there and back |
| [RJ3](RJ3-a-replaced-machine-keeps-its-deleted-mail.md) | partly fixed | a replaced machine didn't hand over its deleted mail |
| [RJ4](RJ4-a-new-machine-is-safe-before-it-has-the-last-logins.md) | fixed | a new machine counted as safe before it had the last logins |
| [RJ5](RJ5-a-move-blames-the-old-pair-for-the-new-pairs-recovery.md) | fixed | a move blamed the old pair for the new pair's recovery |
| [RK1](RK1-an-import-shared-a-folders-other-mail.md) | fixed | an import shared mail that the source's folder never had |
| [RK2](RK2-sides-apart-give-an-entry-two-mailboxes.md) | open | sides that are apart give one LDAP entry two mailboxes |
| [RN1](RN1-a-run-of-bodies-was-one-stray.md) | fixed | bodies that came from the peer in one run were lost when their segment could not be written |
| [RN2](RN2-a-body-that-was-read-back-was-never-synced.md) | fixed | a body that had been read back was never synced if its volume then refused a write |
| [RN3](RN3-a-ring-grew-while-it-waited-for-room.md) | fixed | the ring's file grew without bound while it waited for room |
| [RN4](RN4-bodies-that-went-with-the-ring-were-not-missed.md) | fixed | bodies that had gone with the ring were not missed until somebody read them |
| [RN5](RN5-a-bad-sector-in-the-ring-passed-for-a-torn-write.md) | fixed | a bad sector in the ring's last frame passed for a torn write |
| [RN6](RN6-changed-bytes-in-a-last-frame-pass-for-a-torn-write.md) | partly fixed | a side whose last frame is ruined, and that starts without its peer, goes back by one write |
| [RP1](RP1-a-rename-in-an-outage-split-a-copy.md) | fixed | with the peer down, a RENAME during a large COPY left the copies in two folders |
| [RP2](RP2-keywords-set-accounts-aside.md) | fixed | on a copy-only link, a backlog with keywords got its accounts set aside |
| [RP3](RP3-each-folder-reread-the-backlog.md) | fixed | in an outage, the first look at each folder read the whole backlog |
| [RP4](RP4-large-mail-started-again-on-each-link.md) | fixed | a link that was reset now and then never carried a backlog of large messages |
| [RP5](RP5-uneven-pruning-doubled-a-repeat.md) | fixed | a repeat and its retry were two messages, if only one side had pruned the last tombstone |
| [RP6](RP6-a-backup-from-mid-catch-up-renumbered-agreed-mail.md) | fixed | a backup from the middle of a catch-up cost agreed mail its UIDs |
| [RP7](RP7-a-clear-witness-still-renumbered-moved-mail.md) | fixed | a disk that died while its clients moved mail cost that mail its UIDs |
| [RP8](RP8-a-new-folder-overtook-a-rename.md) | fixed | a cut in a catch-up poured a new folder into the old one of its name |
| [RP9](RP9-mail-overtook-a-revocation.md) | fixed | mail crossed into a folder ahead of the revocation before it |
| [RP10](RP10-a-mark-overtook-the-copy.md) | fixed | `\Deleted` crossed ahead of the COPY that was made first |
| [RP11](RP11-vanished-uids-stayed-for-good.md) | fixed | a large folder that was emptied in an outage kept a record for each message |
| [RQ1](RQ1-a-move-to-a-shared-folder-ends-going-solo.md) | fixed | after a MOVE to a shared folder, a user who has clients on one side only waits out the lease |
| [RQ2](RQ2-mail-that-makes-a-folder-holds-up-its-reader.md) | fixed | after mail has made a folder, its user's next look waits out the lease |
| [RQ3](RQ3-a-lost-deleters-disk-revived-mail.md) | fixed | when the deleting side's disk was lost, mail that had been moved and moved back returned |
| [RQ4](RQ4-a-lost-movers-disk-revived-mail.md) | fixed | when the moving side's disk was lost, mail that it had moved and moved back returned |
| [RQ5](RQ5-mail-that-both-sides-expunged-returned.md) | fixed | mail that both sides had expunged returned after a lost disk |
| [RQ6](RQ6-the-same-move-saved-deleted-mail.md) | fixed | a move that both sides had made saved deleted mail after a lost disk |
| [RS1](RS1-lock-in-a-doubtful-stream.md) | fixed | a locked account opened again, with status OK, if its stream was doubtful |
| [RS2](RS2-peers-folder-never-read.md) | fixed | a side with no stand-in of its own never read its peer's folder |
| [RS3](RS3-lodged-move-without-a-bin.md) | fixed | with no bin, a lost disk's move could not rescue what the peer had deleted |
| [RS4](RS4-overruled-move-rescued-into-inbox.md) | fixed | a message that the surviving side had filed came back in INBOX |
| [RS5](RS5-deleted-folder-went-unnoticed.md) | fixed | a stand-in's folder that was deleted under its server still counted as the second copy |
| [RS6](RS6-missing-stream-ended-the-alarm.md) | fixed | status said OK though a lost disk's earlier stream was missing |
| [RS7](RS7-drill-read-by-a-new-disk.md) | fixed | a drill's deletion got in once the reader's disk was replaced |
| [RS8](RS8-a-wiped-drill-machine-brings-its-deletions.md) | fixed | a drill's deletions got in if its machine joined the pair with its witness |
| [RT2](RT2-a-rebuild-pinned-every-delivery.md) | fixed | after a rebuild, all mail of that time left a record for good when it was deleted |
| [RW1](RW1-a-copied-witness-retired-the-new-machine.md) | fixed | a witness that was copied after `twinbox retire` retired the new machine |
| [RW2](RW2-the-sides-met-in-the-middle-of-an-expunge.md) | fixed | the sides met in the middle of the `mail expunge` that lets them |
| [RX1](RX1-restored-mail-is-deleted-when-it-comes-back.md) | fixed | restored mail is deleted when it comes back from another account |
| [RX2](RX2-shielding-revives-and-doubles-restored-mail.md) | fixed | shielding restored mail from a guest revives it, doubles it, or undoes a move |
| [RX3](RX3-a-scour-bloats-the-manifest.md) | fixed | an erasure's scour grows Pebble's manifest with the number of tables |
| [RY1](RY1-a-promoted-retrys-old-uid-changed-its-date.md) | fixed | a promoted retry's old UID changed its date |
| [RY2](RY2-rival-moves-home-share-a-uidl.md) | fixed | the two copies of rival moves home share one UIDL |
| [RZ1](RZ1-a-new-app-password-is-refused-and-the-command-says-nothing.md) | fixed | In a fleet, `app-password add` named no side that had not heard |
| [RZ2](RZ2-an-account-with-many-short-messages-can-never-be-moved.md) | fixed | An account with over 1,024 short messages in a row can never be moved |
| [RZ3](RZ3-mail-that-waited-for-a-new-disks-link-skipped-the-script.md) | fixed | mail that waited for a new disk's first link skipped the user's script |
| [S1](S1-one-failed-read.md) | fixed | one failed read during a recovery lost mail for good |
| [S2](S2-endless-recovery.md) | fixed | a recovery restarted itself for ever, and deleted `meta-damaged` |
| [S3](S3-damaged-outbox.md) | fixed | a damaged outbox overruled metadata that could be read |
| [S4](S4-verify-calls-a-side-whole.md) | fixed | `verify` said "whole and the same" while one side lacked mail |
| [S5](S5-export-after-a-deletion-apart.md) | fixed | after a folder was deleted apart, export and `restore account` failed or gave wrong mail |
| [S6](S6-backup-of-a-damaged-log.md) | fixed | a backup of a damaged log "was sound", and half of it was restored with exit 0 |
| [S7](S7-export-not-synced.md) | fixed | `export` synced nothing, and a second run took empty files for done |
| [S8](S8-one-unreadable-message.md) | fixed | one unreadable message stopped a whole account's export |
| [S9](S9-revocation-after-a-move.md) | fixed | after a move away and back, a restored side gave a revoked right back |
| [S10](S10-resume-founds-a-pair.md) | fixed | `resume` on a new machine founded another pair, against its own prompt |
| [S11](S11-old-disk-keeps-deleted-mail.md) | fixed | an old disk that lacked a body kept deleted mail through its rebuild |
| [S12](S12-log-lost-a-collection.md) | fixed | a flipped bit in Pebble's log lost mail that collection had moved |
| [S13](S13-tilde-in-an-export.md) | fixed | Dovecot could not open an exported folder whose name begins with `~` |
| [S20](S20-deleted-mail-gave-way-early.md) | fixed | deleted mail gave way on a disk that was a fifth full |
| [S30](S30-filed-mail-returned-twice.md) | fixed | mail that was filed by COPY returned to every folder that it had been in |
| [S31](S31-a-replaced-machine-kept-held-mail.md) | fixed | a replaced machine did not hand over mail under a legal hold |
| [S32](S32-a-move-kept-purged-mail.md) | fixed | a move kept mail that was purged between its passes, and could drop deleted mail |
| [S33](S33-a-purge-apart-left-a-copy.md) | fixed | a purge while apart left a copy on the peer |
| [S34](S34-a-discard-ignored-a-hold.md) | fixed | `quarantine discard` destroyed mail under a legal hold |
| [S35](S35-an-old-disk-keeps-purged-mail.md) | fixed | a disk from before a purge let `undelete` bring that mail back |
| [S36](S36-a-hold-on-one-side-said-both.md) | fixed | a legal hold on one side was reported as on both |
| [S50](S50-ingested-tables-without-the-manifest.md) | fixed | a recovery without the manifest undid a snapshot |
| [S51](S51-a-snapshot-that-never-crosses.md) | fixed | a rebuild never ended on a link that kept breaking |
| [S52](S52-a-convoy-that-locked-an-account-twice.md) | fixed | a reset in a rebuild hung the new side for good |
| [S53](S53-a-backup-during-an-ingest.md) | fixed | a backup during a rebuild failed, and blamed the disk |
| [S54](S54-small-accounts-behind-a-large-snapshot.md) | fixed | small accounts waited for the largest snapshots |
| [S55](S55-a-client-waited-for-ever-after-a-snapshot.md) | fixed | a client that waited for an account's snapshot went on waiting for ever |
| [S56](S56-a-verdict-that-never-crosses.md) | fixed | a large account's verdict began again on each link |
| [S57](S57-a-rebuild-that-held-up-the-heartbeats.md) | fixed | on a very narrow link a rebuild held up the heartbeats |
| [S70](S70-pings-that-passed-for-a-long-link.md) | fixed | on a very narrow link, pings that had piled up passed for a long round trip |
| [S71](S71-binned-twice-in-a-rebuild.md) | fixed | a rebuild through the log could put one message in the bin twice |
| [S72](S72-a-snapshots-vanished-uids.md) | fixed | a snapshot's vanished UIDs were pruned late |
| [S73](S73-a-slow-start-after-a-stall.md) | fixed | a wide line that had stalled could take a third of a second longer to fill |
| [S80](S80-a-listing-that-took-memory-for-a-wide-link.md) | fixed | a listing took headers in memory for a wide link |
| [S81](S81-a-test-that-kept-a-dead-link.md) | fixed | the test of shunning left a side with a dead link |
| [S82](S82-a-late-ping-kept-a-long-line-empty.md) | fixed | pings that waited for a processor kept a long line empty |
| [S90](S90-a-rebuild-that-showed-no-progress.md) | fixed | a rebuild's percentage stood still while large accounts crossed |
| [S91](S91-an-open-that-queued-behind-the-backlogs-pauses.md) | fixed | opening a mailbox waited out a row of the backlog's pauses |
| [S92](S92-large-mail-waited-for-a-young-link.md) | fixed | deliveries of large mail waited for a young link, however wide |
| [S93](S93-deliveries-wait-for-a-snapshots-tables.md) | open | deliveries to a large account wait while the new side stores its records |
| [SA1](SA1-neither-side-serves-an-account-that-is-set-aside.md) | open | neither side serves an account that one side has set aside |
| [SB1](SB1-new-identities-doubled-mail-beside-an-old-peer.md) | fixed | beside 1.1.0, a retry doubled mail that both sides had filed alike |
| [SB2](SB2-an-upgrade-locks-accounts-that-both-sides-added.md) | fixed | an account that both sides added with one password loses that password |
| [SB3](SB3-a-broken-off-purge-left-copies.md) | fixed | a purge that broke off left deleted copies |
| [SB4](SB4-a-name-that-was-added-twice-is-locked-on-one-side-only.md) | fixed | a name that both sides added may be locked on one side only |
| [SB5](SB5-a-second-pause-makes-a-lone-side-refuse.md) | fixed | a second pause makes a lone side end sessions, and refuse logins and mail |
| [SB6](SB6-an-upgrade-forgets-the-passwords-that-ldap-accepted.md) | fixed | an upgrade forgot the passwords that LDAP had accepted |
| [SB7](SB7-after-an-upgrade-a-new-password-stops-an-account.md) | a limit | after an upgrade, a new password in a database without ids stops that account |
| [SD1](SD1-a-move-on-a-resumed-disk-lost-to-a-deletion.md) | fixed | A move on a disk that was resumed in its rebuild lost to the peer's deletion |
| [SD2](SD2-a-renamed-twins-revocation-undid-a-later-grant.md) | fixed | A revocation in a renamed twin undid its own side's later grant in the other |
| [SD3](SD3-the-pairs-time-ran-fast.md) | fixed | the pair's time ran fast or leapt, and a retry was filed twice |
| [SD4](SD4-a-lodged-deletion-is-undone-by-an-overruled-move.md) | fixed | a deletion that was read from a stand-in could leave the message in INBOX |
| [SD5](SD5-a-stream-whose-birth-was-given-out-twice-is-never-read.md) | fixed | a lost disk's stream was never read, if its birth had been given out twice |
| [SD6](SD6-a-waiting-client-kept-a-uidvalidity-through-two-old-disks.md) | fixed | a client that waited while two old disks met kept its account's UIDVALIDITY |
| [SD7](SD7-a-second-run-that-stops-where-the-first-was-last-heard.md) | open | a snapshot with its memory passes for the present disk, if it stops just where its first run was last heard |
| [SD8](SD8-a-new-disk-raised-a-uidvalidity-that-had-outlasted-a-gap.md) | fixed | a new disk changed the UIDVALIDITY of an account that had come through an earlier double loss |
| [SD9](SD9-an-overruled-move-ended-in-a-folders-earlier-identity.md) | fixed | the sides could disagree on where an overruled move had ended |
| [SD10](SD10-a-returned-messages-deletion-went-with-a-lost-disk.md) | open | mail that was moved to a shared folder and back outlives its deletion, if the mover's disk is lost just as the sides meet |
| [SF1](SF1-a-new-metadata-disk-saved-purged-mail.md) | fixed | a new metadata disk saved purged mail for good, if the pair had ever had a gap |
| [SF2](SF2-one-select-spent-the-reserve-for-starts.md) | fixed | one SELECT spent the reserve for starts on a full disk |
| [SF3](SF3-loss-names-mail-that-a-restore-brought-back.md) | fixed | `loss` names mail that a restore has brought back |
| [SH1](SH1-a-renamed-folder-took-the-peers-guests.md) | fixed | a private folder that was renamed apart took the guests of the peer's folder of that name |
| [SH2](SH2-a-grant-outlived-a-merge.md) | fixed | after a broken catch-up, a merged folder kept a right that only one of the two gave |
| [SH3](SH3-both-copies-passed-for-the-duplicate.md) | fixed | after two retries, both copies of a message counted as the duplicate |
| [SH4](SH4-an-aliass-vacation-reply-was-never-sent.md) | fixed | after one message for two aliases, the second alias's vacation reply was not sent |
| [SH5](SH5-saving-any-script-dropped-a-waiting-reply.md) | fixed | saving any script dropped a vacation reply that was queued while the peer was silent |
| [SH6](SH6-a-rename-of-inbox-doubles-a-moved-message.md) | fixed | on a linked pair, a RENAME of INBOX doubled a message that was being moved to a shared folder |
| [SH7](SH7-a-replaced-script-marked-mail-deleted.md) | fixed | a side that was catching up marked new mail `\Deleted` by a script that had been replaced |
| [SH8](SH8-a-move-to-a-shared-folder-drops-keywords.md) | fixed | a MOVE to another account's folder that had had 512 keywords dropped all of the message's |
| [SH9](SH9-an-own-folder-takes-a-public-folders-numbers.md) | fixed | a user's own folder took the name and the numbers of a public folder whose account had been removed |
| [SH10](SH10-rival-moves-by-an-old-uid-are-both-made.md) | fixed | on a linked pair, rival moves were both made if one named the message by its UID from before a promotion |
| [SJ1](SJ1-a-lost-declarers-withdrawn-uid-comes-back.md) | partly fixed | a UID that `declare-gone` withdrew comes back if that side is lost |
| [SL1](SL1-a-sealed-segment-kept-its-spare-room.md) | fixed | a segment that was sealed early kept its spare room until the next start |
| [SLP1](SLP1-a-copy-lacked-mail-that-was-only-a-slip.md) | fixed | a copy of the peer lacked mail that it had only as a slip |
| [SM1](SM1-a-refused-hello-hid-a-second-run.md) | fixed | A hello that was refused could hide that a disk had run twice |
| [SM2](SM2-no-backup-after-a-start-with-nothing-to-replay.md) | fixed | After a start that had nothing to replay, every backup failed |
| [SM3](SM3-a-returning-database-deferred-a-detail.md) | fixed | A database that had just returned deferred mail with a `+` |
| [SM4](SM4-one-side-kept-the-other-attempts-date.md) | fixed | One side kept the date of another attempt, whose move had ended where it began |
| [SM5](SM5-a-new-account-that-refused-a-snapshot-never-joined.md) | fixed | A new account that refused a snapshot never joined |
| [SM6](SM6-a-double-that-the-peer-had-poured-stayed.md) | fixed | A double that the peer had poured stayed, if the peer's disk was then lost |
| [SO1](SO1-a-side-that-went-solo-and-then-died.md) | open | a side that went solo, and died within that lease, costs a promotion that 1.2.0 spared |
| [SS1](SS1-an-erasure-waited-for-a-catch-up-that-waited-for-room.md) | fixed | on a full pair, an erasure waited for a catch-up that waited for room |
| [ST1](ST1-verify-reads-the-page-cache.md) | fixed | `verify` read large messages and tables from the page cache |
| [ST2](ST2-a-lost-volume-counted-as-safe.md) | fixed | a lost volume's mail counted as safe |
| [ST3](ST3-a-hung-volume-went-unnoticed.md) | fixed | a hung volume went unnoticed, unless small mail was being written to it |
| [ST4](ST4-held-mail-on-one-disk-counted-as-safe.md) | fixed | held mail on one disk counted as safe |
| [ST5](ST5-a-read-only-volume-counted-as-free-room.md) | fixed | a volume that had turned read-only still counted as free room |
| [ST6](ST6-a-missing-volume-emptied-the-bin.md) | fixed | a volume that was away for a moment emptied the bin |
| [ST7](ST7-damaged-metadata-lost-held-mail.md) | fixed | one damaged file lost held mail that came and went apart |
| [ST8](ST8-undelete-took-the-stale-record.md) | fixed | `undelete` took the returning side's stale record |
| [ST9](ST9-a-full-side-refused-a-move-to-trash.md) | partly fixed | a full side refused a MOVE to Trash if it lacked one of the bodies |
| [ST10](ST10-a-resumed-verify-passed-a-side-that-lacked-mail.md) | fixed | a resumed `verify` passed a side that lacked mail |
| [ST11](ST11-with-volumes-one-damaged-file-kept-a-side-down.md) | fixed | with volumes, a lost log or `volumes.json` kept a side down |
| [ST12](ST12-a-repairs-old-copy-is-never-collected.md) | fixed | after a repair and a restart, the old copies were never collected |
| [ST13](ST13-a-purge-in-a-catch-up-left-a-copy.md) | fixed | a purge during a catch-up left a deleted copy |
| [ST14](ST14-a-damaged-label-kept-a-volume-missing.md) | fixed | a damaged label made a volume missing for good, and stopped the start |
| [ST15](ST15-a-refill-is-not-counted-as-on-one-disk.md) | fixed | status doesn't count a lost volume's mail as on one disk while it is refilled |
| [SW1](SW1-a-meeting-with-a-slow-disk-takes-a-third-sync.md) | fixed | after a split brain with a slow disk, the healthy side's clients could wait for three of its syncs |
| [T1](T1-backup-shared-a-damaged-copy.md) | fixed | a backup shared a damaged copy of a file, and exited with 0 |
| [T2](T2-checksums-cleared-wrong-bytes.md) | fixed | a copy that was known to have the wrong bytes passed for sound again |
| [T3](T3-missing-file-went-unlisted.md) | fixed | mail in a file that was deleted under a running server could go unlisted |
| [T4](T4-unread-tail-was-cut.md) | fixed | the part of a file that a recovery could not read was cut off |
| [T5](T5-bad-sector-stops-backups.md) | fixed | one bad sector in a file of mail stopped every backup |
| [T6](T6-a-move-dropped-what-lost-disks-had.md) | fixed | a move dropped the last copy of mail whose owner had lost both disks |
| [T7](T7-a-restored-directory-hid-an-account.md) | fixed | after a restore of the directory, an account's latest mail could lie unseen on another pair |
| [T8](T8-two-pairs-one-uidvalidity.md) | fixed | two pairs could renumber an account under the same new UIDVALIDITY |
| [T9](T9-a-restored-directory-repeated-a-discard.md) | fixed | a restored directory repeated a `--discard`, and dropped the live account |
| [T10](T10-an-unfinished-copy-was-served.md) | fixed | a restored directory had a pair serve a move's unfinished copy |
| [T11](T11-a-better-disk-doubled-restored-mail.md) | fixed | a better disk doubled mail that `restore account` had brought back |
| [T12](T12-an-alias-took-another-pairs-mail.md) | fixed | in a fleet, a pair filed mail for another pair's account with the owner of an alias of that name |
| [T13](T13-a-new-password-lifted-nologin.md) | fixed | in a fleet, `account passwd` lifted `nologin` |
| [T14](T14-a-slow-follower-undid-a-change.md) | fixed | of two `account follow` services, the slower brought an old password back |
| [T15](T15-an-upgrade-stopped-a-move.md) | gone | a move waited for good after the new pair was upgraded in its copy |
| [T30](T30-a-second-pair-hid-mailboxes.md) | fixed | adding a second pair hid four of nine mailboxes, and every check said OK |
| [T31](T31-what-etcd-nginx-and-postfix-do.md) | fixed | five wrong assumptions about etcd, nginx and Postfix |
| [T40](T40-the-second-side-brought-an-account-too-late.md) | fixed | an account that only a pair's second side knew bounced, or opened empty, once the pair had joined a fleet |
| [T41](T41-a-move-resends-deleted-mail.md) | fixed | a move that was tried again sent all deleted mail again, and missed a purge |
| [T50](T50-a-directory-that-took-seven-seconds-to-stop.md) | fixed | the embedded directory took seven seconds to stop |
| [TA1](TA1-a-false-alarm-about-a-disk-lost-soon-after-a-start.md) | fixed | the alarm about a lost disk stayed, though its stand-in had everything |
| [TA2](TA2-a-rename-that-broke-off-left-two-folders.md) | fixed | a large RENAME that broke off left its mail in two folders |
| [TA3](TA3-a-resumed-join-could-stall-on-its-heads.md) | fixed | a join that had all crossed could still outlast each short link |
| [TB1](TB1-a-skip-outruns-a-replaced-machines-jump.md) | a limit | one restart in an outage put the pair's UIDs beyond a replaced machine's jump |
| [TB2](TB2-an-upgrade-leaves-deleted-mail-on-one-disk.md) | fixed | an upgrade left deleted mail on one disk, and status said OK |
| [TB3](TB3-a-purge-takes-a-copy-that-1-1-0-deletes-later.md) | fixed | a purge takes a copy that its user deletes later on a side with 1.1.0 |
| [TB4](TB4-each-purged-message-leaves-a-record-for-good.md) | open | each purged message leaves a record for good |
| [TB5](TB5-every-first-start-logs-an-error-about-legal-holds.md) | fixed | every first start logs an error about legal holds |
| [TB6](TB6-status-counts-no-mail-while-deleted-mail-crosses.md) | fixed | while deleted mail crosses, `restore account` refuses, and status counts no mail on one disk |
| [TB7](TB7-one-deletion-in-an-outage-sends-the-whole-bin.md) | fixed | one deletion in an outage sends the account's whole bin over the link |
| [TC1](TC1-a-resumed-disk-is-found-old-by-a-lost-disks-stream.md) | fixed | a resumed disk was found old again by a lost disk's stream |
| [TC2](TC2-a-clone-unseats-the-real-peer.md) | fixed | a clone that met an empty machine unseated the real peer |
| [TC3](TC3-a-once-restored-disks-stream-is-doubted.md) | fixed | after several restores, a sound disk's stream was taken for a copy's |
| [U1](U1-copy-by-number.md) | fixed | after a promotion, COPY, STORE and EXPUNGE destroyed another message |
| [U2](U2-second-move.md) | fixed | a MOVE between accounts said OK, and filed nothing |
| [U3](U3-merged-folders.md) | fixed | merging folders of one name dropped revocations |
| [U4](U4-withdrawn-uid.md) | fixed | STORE and MOVE by a withdrawn UID said OK, and did nothing |
| [U5](U5-large-delete.md) | fixed | a large DELETE went on emptying a folder that had been renamed |
| [U6](U6-alone-after-a-crash-loop.md) | fixed | a side that restarted after a few early crashes served alone beside a healthy peer |
| [U7](U7-half-rebuilt-side.md) | fixed | a half-rebuilt side refused accounts that it had all of |
| [U8](U8-bad-sector.md) | fixed | in a recovery, a bad sector cost the sound records before it |
| [U9](U9-both-recover.md) | fixed | after both sides had recovered, they were "caught up" with a body on one disk |
| [U10](U10-deletion-overtakes-copy.md) | fixed | a deletion overtook its own copy in a catch-up |
| [U11](U11-one-bit-drops-the-log.md) | fixed | one bit in Pebble's log made a recovery drop all logs |
| [UG1](UG1-a-hold-from-1-0-0-opens-old-mail-to-a-new-owner.md) | fixed | An account that 1.0.0 put on hold opens its old owner's mail to whoever is given that name after the upgrade |
| [UG2](UG2-an-import-deletes-scripts-unsaved-and-says-0-changes.md) | fixed | A repeated `import imap --sieve` deletes an account's scripts with no copy and no note, and says "0 changes" |
| [UL1](UL1-a-raise-waits-on-a-narrow-link.md) | partly fixed | on a narrow link, a folder at its limit waits over 3 s for its raise |
| [UP1](UP1-a-hold-was-lost-through-1-0-0.md) | fixed | a hold that had passed through 1.0.0 was not obeyed |
| [UP2](UP2-an-import-copied-the-masters-mail.md) | fixed | through nginx, `import imap --master` gave every account the master's mail |
| [UP3](UP3-a-deleted-parent-stopped-the-import.md) | fixed | a deleted folder with a subfolder failed every import of its account |
| [UP4](UP4-virtual-folders-doubled-the-mail.md) | fixed | Dovecot's virtual folders were imported as real ones |
| [UP5](UP5-a-flag-that-changed-back.md) | fixed | a CONDSTORE client kept a flag that was set and cleared between two imports |
| [UP6](UP6-global-acl-entries-were-ignored.md) | fixed | an import gave the rights that Dovecot's global ACL file takes away |
| [UP7](UP7-the-old-release-could-not-be-put-back.md) | fixed | the manual said to put the old release back, which by then refused its data folder |
| [UP8](UP8-keep-removed-erased-a-held-account.md) | fixed | `keep_removed` erased a held account after a side had run 1.0.0 |
| [US1](US1-the-off-site-copy-stops-when-both-sides-move.md) | fixed | after both sides have moved, the off-site copy stops, and status says OK |
| [US2](US2-settings-name-a-file-that-no-side-may-read.md) | fixed | settings with a file that no side may read are taken |
| [US3](US3-a-side-that-never-took-its-seat-stays-for-good.md) | fixed | a side that never took its seat is refused for good, and never wiped |
| [US4](US4-a-hosts-dead-disk-raises-no-alert.md) | fixed | a host's dead disk raises no alert |
| [US5](US5-a-pairs-own-stand-in-quota-is-ignored.md) | fixed | a pair's own `stand_in_quota` is "in force", and its stand-in fills |
| [US6](US6-a-bare-mount-point-becomes-a-volume.md) | fixed | a dead disk's bare mount point becomes a volume, because `host join` asks for it |
| [US7](US7-a-read-only-disk-stops-healings.md) | fixed | one read-only disk stops every healing that goes to its host |
| [US8](US8-a-legal-hold-cannot-be-set-where-the-runbook-says-to-work.md) | fixed | a legal hold can't be set where the runbook says to run commands |
| [US9](US9-after-a-restore-returned-hosts-keep-their-mail-unseen.md) | fixed | after a restore with no survivor, hosts that come back keep their mail, and nothing says so |
| [US10](US10-host-stop-takes-the-only-side-that-has-the-mail.md) | fixed | `host stop` takes the only side that has the mail |
| [US11](US11-a-full-host-cannot-be-drained.md) | fixed | a host whose disk is full can't be drained |
| [V1](V1-an-earlier-build-served-newer-data.md) | fixed | nothing stopped a build from before the fixes serving a data folder from after them |
| [V2](V2-a-busy-account-never-moved.md) | fixed | the move of a busy account, or an import into one, could wait for ever |
| [V3](V3-one-backup-one-uidvalidity-twice.md) | fixed | a backup that was restored twice gave one UIDVALIDITY twice |
| [V4](V4-commands-passed-over-lost-mail.md) | fixed | `mail expunge` and `restore account` passed over lost mail, with exit 0 |
| [V10](V10-a-client-overslept-a-retry.md) | fixed | a client slept past the retry of an account that was set aside |
| [V11](V11-a-drill-that-replaced-its-clone.md) | fixed | a drill that had replaced its own clone deleted production's mail |
| [V12](V12-an-imported-uid-came-back.md) | fixed | an imported UID that a client had seen go came back |
| [V13](V13-a-new-link-between-two-silences.md) | fixed | a command waited 3.7 s when a new link came between two silences |
| [V20](V20-a-backup-in-a-catch-up-was-called-whole.md) | fixed | a backup that was taken during a catch-up lacked mail, and exited with 0 |
| [V21](V21-a-full-line-with-a-short-queue.md) | fixed | a full line with a short queue is taken for a bad network |
| [VB1](VB1-held-mail-was-copied-into-an-account-that-had-left.md) | fixed | a move back waited for good, as the pair "still holds a copy" with no messages |
| [VT1](VT1-a-stand-in-had-what-a-volume-lost.md) | fixed | mail that a volume lost was given up, though a stand-in had it |
| [VT2](VT2-a-stand-in-never-got-a-missing-volumes-mail.md) | fixed | a stand-in never got the mail of a volume that had been missing |
| [VT3](VT3-a-dead-cold-volume-filled-a-hosts-fast-disk.md) | fixed | a dead cold volume's mail was sent to the fast disk that a host's sides share |
| [VT4](VT4-a-backup-that-lacked-a-file-crashed-its-check.md) | fixed | a backup that lacked a file crashed its check |
| [VT5](VT5-a-volume-dies-beside-a-peer-that-is-being-rebuilt.md) | fixed | a volume died beside a peer that was being rebuilt |
| [VT6](VT6-a-lost-metadata-disks-stream-is-not-read.md) | fixed | with volumes, a stand-in's copy of a lost metadata disk's changes is not read |
| [VT8](VT8-a-body-that-was-being-listed-passed-for-repaired.md) | fixed | a body that was just being listed as damaged passed for repaired |
| [W1](W1-burst-on-a-narrow-link.md) | partly fixed | behind a burst on a narrow link, every account's clients wait |
| [W2](W2-a-path-that-narrows.md) | a limit | a path that suddenly narrows a hundredfold can end the link |
| [WA1](WA1-a-snapshot-dropped-flags-of-rescued-mail.md) | fixed | a rebuild from a snapshot dropped an old disk's flags on rescued mail |
| [WP1](WP1-ranges-in-an-outage-cost-their-square.md) | fixed | in an outage, large STOREs on the same messages cost the square of their number |
| [WP2](WP2-a-restart-hides-a-read-only-volumes-mail.md) | fixed | a volume that had turned read-only was served until the next start, and then counted as gone |
| [WP3](WP3-ranges-fill-the-outbox-of-a-linked-pair.md) | fixed | ranges filled the outbox of a linked pair with hundreds of megabytes that the peer had confirmed |
| [WP4](WP4-mail-in-the-ring-was-called-lost.md) | fixed | after a restart, mail that only the ring had was called lost |
| [WP5](WP5-a-side-never-starts-beside-a-hung-volume.md) | fixed | a side never started beside a volume that hung |
| [WS1](WS1-status-is-ok-after-a-machine-is-lost-with-announced-mail.md) | fixed | status says OK after a machine is lost with mail that it had given notice of |
| [WS2](WS2-a-loss-is-reported-of-mail-that-was-never-acknowledged.md) | fixed | status reports the loss of mail that was never acknowledged |
| [X1](X1-uncounted-scripts.md) | fixed | a script could run for minutes without counting as slow, and hold all of the MTA's connections |
| [X2](X2-redirects-beyond-the-quota.md) | fixed | mail that was only redirected was never checked against the quota |
| [X3](X3-refused-redirects.md) | fixed | mail whose redirects were all refused was in INBOX once for each of them |
| [X4](X4-interrupted-remove-member.md) | fixed | an interrupted `--remove-member` left the member in, and could not be repeated |
| [X5](X5-restore-writes-an-account.md) | fixed | one pair could write an account by way of `account restore` |
| [X6](X6-second-alias.md) | fixed | a second alias of one account passed for a retry, so its script never ran |
| [X7](X7-scripts-memory.md) | fixed | a few large messages to many recipients took gigabytes, if those recipients ran a script |
| [X8](X8-renamed-inbox.md) | fixed | renaming a large INBOX shared it with the new parent's guests |
| [X9](X9-old-ldap-password.md) | fixed | A stranger could make an old LDAP password work |
| [X10](X10-nologin-and-members.md) | fixed | `nologin` did not keep members out of a shared mailbox |
| [X11](X11-a-race-as-ldap-began-tls.md) | fixed | a question to LDAP that timed out just as TLS began was a data race |
| [X70](X70-old-summaries-stayed-after-the-upgrade.md) | fixed | 50b7ed17's summaries stayed after the upgrade, unused |
| [X71](X71-costly-summaries-outran-their-share.md) | fixed | costly summaries took more than their eighth of a core |
| [XS1](XS1-a-frozen-member-takes-a-stop-back.md) | fixed | one frozen etcd member takes a `host stop` back |
| [XS2](XS2-a-full-etcd-leaves-old-reports-alive.md) | fixed | with etcd past its quota, hosts stay "alive" with old reports |
| [XS3](XS3-a-missing-volume-cannot-be-mounted-again.md) | fixed | a missing volume could not be mounted again |
| [XS4](XS4-elections-begin-the-grace-again.md) | fixed | each election in etcd begins a dead host's grace again, and nothing warns |
| [XS5](XS5-a-side-stays-down-after-its-volume-is-back.md) | fixed | under systemd, a side stays down for the whole grace after its volume is back |
| [XS6](XS6-host-lost-fails-for-a-large-site.md) | fixed | `host lost --site` fails for a site of over 128 hosts |
| [XS7](XS7-a-volume-that-the-agent-cannot-see.md) | fixed | a volume under /home is joined, and then never used, with no word why |
| [XS8](XS8-a-stand-in-trusted-a-failed-sync.md) | fixed | a restarted stand-in vouched for what a failed sync had left in the page cache |
| [Y4](Y4-second-renumbering.md) | a limit | hidden mail that a retry brings can get two new UIDs in one break |
| [Z12](Z12-peer-whose-reads-hang.md) | fixed | a peer whose reads hung made the healthy side's clients wait for ever |
