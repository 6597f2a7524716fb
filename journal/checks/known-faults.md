# The known faults, and their verdicts

A reading of the journal and the manual of 1.3.0 listed 411 ways in which it fails or may fail. These are that list's losses, leaks and wrong answers of rank 1 or 2, its failing seeds and loosened checks, and any other row that has since been looked at.
The groups are: A, open bugs; B, cases left on a fixed bug's page; C, limits with no proof; E, untraced sightings; F, loosened checks; G, leads. Ranks and verdicts are model-labelled.

The verdicts: no time, 93; fixed, 71; open, 30; a limit, 29; partly fixed, 26; holds, 16; fixed in part, 4; no time for real processes, 1. "No time" means that a row was not settled, and it may well stand. Where a row has a page, that has the evidence.

| id | group | rank | what was suspected | verdict | evidence |
| --- | --- | --- | --- | --- | --- |
| [HL7](../bugs/HL7-a-former-stand-in-keeps-a-pairs-streams.md) | A | 1 |  | fixed |  |
| [KC4](../bugs/KC4-a-move-to-a-shared-folder-and-back-revives-deleted-mail.md) | A | 1 |  | partly fixed |  |
| [MU1](../bugs/MU1-mail-without-its-body-in-a-one-way-cut.md) | A | 1 |  | partly fixed |  |
| [HL1](../bugs/HL1-a-survivor-that-dies-in-the-rebuild-loses-its-flags.md) | A | 2 |  | fixed |  |
| [HL6](../bugs/HL6-status-is-ok-though-the-survivor-never-heard-of-a-stand-in.md) | A | 2 |  | fixed |  |
| [HL3](../bugs/HL3-going-on-from-a-side-that-was-declared-gone-jumps-by-millions.md) | A | 2 |  | open |  |
| [LK1](../bugs/LK1-one-move-on-both-sides-makes-two-copies.md) | A | 2 |  | partly fixed |  |
| [PC5](../bugs/PC5-a-move-is-repeated-before-a-stand-in-is-read.md) | A | 2 |  | partly fixed |  |
| [RK2](../bugs/RK2-sides-apart-give-an-entry-two-mailboxes.md) | A | 2 |  | open |  |
| [RN6](../bugs/RN6-changed-bytes-in-a-last-frame-pass-for-a-torn-write.md) | A | 2 |  | partly fixed |  |
| [SJ1](../bugs/SJ1-a-lost-declarers-withdrawn-uid-comes-back.md) | A | 2 |  | partly fixed |  |
| [VT5](../bugs/VT5-a-volume-dies-beside-a-peer-that-is-being-rebuilt.md) | A | 2 |  | fixed |  |
| [EC4](../bugs/EC4-a-guest-cannot-be-revoked-by-name-while-etcd-is-away.md) | A | 3 |  | open |  |
| [CN6](../bugs/CN6-one-wrong-ldap-password-ended-sessions.md) | A | 3 |  | partly fixed |  |
| [CK1](../bugs/CK1-a-retry-of-lost-mail-stayed-hidden.md) | A | 3 |  | fixed |  |
| [SO1](../bugs/SO1-a-side-that-went-solo-and-then-died.md) | A | 3 |  | open |  |
| [R22](../bugs/R22-a-restart-forgot-a-bad-network.md) | A | 3 |  | partly fixed |  |
| [SA1](../bugs/SA1-neither-side-serves-an-account-that-is-set-aside.md) | A | 2 |  | open |  |
| [CY7](../bugs/CY7-renaming-a-new-folder-apart-takes-memory-for-all-its-mail.md) | A | 2 |  | open |  |
| [CW1](../bugs/CW1-a-new-disk-was-current-too-soon.md) | A | 2 |  | partly fixed |  |
| [HL4](../bugs/HL4-an-old-disk-waits-five-minutes-for-a-silent-directory.md) | A | 2 |  | open |  |
| [ST9](../bugs/ST9-a-full-side-refused-a-move-to-trash.md) | A | 3 |  | partly fixed |  |
| [CN12](../bugs/CN12-a-frozen-side-stopped-postfix-for-a-minute.md) | A | 3 |  | partly fixed |  |
| [DP1](../bugs/DP1-a-dense-sides-queue-adds-to-the-lease.md) | A | 3 |  | open |  |
| [L60](../bugs/L60-a-one-way-flap-passed-for-a-stuck-connection.md) | A | 3 |  | partly fixed |  |
| [L73](../bugs/L73-a-promotion-rewrites-keywords.md) | A | 3 |  | open |  |
| [MU2](../bugs/MU2-a-deaf-peers-backlog-passes-for-a-queue.md) | A | 3 |  | open |  |
| [N2](../bugs/N2-a-busy-host-catches-up.md) | A | 3 |  | partly fixed |  |
| [P60](../bugs/P60-a-conditional-store-waits-for-a-slow-peer.md) | A | 3 |  | partly fixed |  |
| [R7](../bugs/R7-a-stuck-stream.md) | A | 3 |  | partly fixed |  |
| [S93](../bugs/S93-deliveries-wait-for-a-snapshots-tables.md) | A | 3 |  | open |  |
| [TB4](../bugs/TB4-each-purged-message-leaves-a-record-for-good.md) | A | 3 |  | open |  |
| [UL1](../bugs/UL1-a-raise-waits-on-a-narrow-link.md) | A | 3 |  | partly fixed |  |
| [W1](../bugs/W1-burst-on-a-narrow-link.md) | A | 3 |  | partly fixed |  |
| [B1](../bugs/B1-quit-deletes-unsent-mail.md) | B | 1 |  | fixed | By reading: KL5 and OG9; KL5's page proves that what is left looks like a client that has waited. |
| [OP5](../bugs/OP5-undelete-showed-private-mail-to-guests.md) | B | 1 |  | fixed | By reading: KL12. |
| [DC5](../bugs/DC5-a-list-id-voided-the-operators-script.md) | B | 1 |  | fixed | By reading: KL6; the one unusable redirect is left out, and the script goes on. |
| [ET8](../bugs/ET8-a-routers-cache-lacked-a-plus-account.md) | B | 1 |  | fixed | By reading: KL11; with only the router cut off, an earlier trial held. |
| [OP3](../bugs/OP3-expunge-acted-on-an-outdated-list.md) | B | 1 |  | fixed | By reading: KL9. |
| [K4](../bugs/K4-stale-script.md) | B | 1 |  | a limit | Apart, b answered 250 and forwarded by a redirect that a had taken out. |
| [CY10](../bugs/CY10-after-a-crash-a-move-there-and-back-revived-mail.md) | B | 1 |  | fixed | By reading: KL10; with a crash, an earlier trial held. |
| [UP4](../bugs/UP4-virtual-folders-doubled-the-mail.md) | B | 1 |  | fixed | By reading: KL7, which asks a Dovecot source where the mail really is. |
| [U11](../bugs/U11-one-bit-drops-the-log.md) | B | 2 | A damaged batch of the log is dropped; if no peer has it, a delivery or deletion is gone. | no time | Only its page was read. |
| [VT1](../bugs/VT1-a-stand-in-had-what-a-volume-lost.md) | B | 2 |  | holds | A stream is read past damage: TestAStandInMendsMailThatLiesBeyondDamageToItsStream, a story on the fake clock and not real processes. |
| [PC3](../bugs/PC3-deleted-mail-goes-with-a-disk-in-a-catch-up.md) | B | 2 |  | fixed | By LG1: its page, and TestAStandInThatCatchesUpGetsTheMailThatCameAndWentMeanwhile. |
| [RC6](../bugs/RC6-deleted-mail-was-kept-on-one-disk.md) | B | 2 |  | partly fixed | Beside a side that was 78% full, status said OK, and after one lost disk `undelete` brought back 0 of 1. |
| [KC7](../bugs/KC7-refused-mail-pushes-out-deleted-mail.md) | B | 2 |  | fixed |  |
| [ST7](../bugs/ST7-damaged-metadata-lost-held-mail.md) | B | 2 |  | holds | On real processes, with held bodies yet to cross, a cut log, or a restart and deleted tables, cost none of 20 held messages (five runs). |
| [DR2](../bugs/DR2-a-snapshot-with-its-memory.md) | B | 2 | After a snapshot with its memory, a redirect that the second run had yet to send is dropped. | no time | It needs a virtual machine's snapshot with its memory; by reading, its page is unchanged. |
| [AT1](../bugs/AT1-a-snapshot-that-outruns-its-first-run.md) | B | 2 |  | fixed |  |
| [MW4](../bugs/MW4-a-seed-followed-a-rolled-back-survivor.md) | B | 2 | A snapshot with its memory passes for the original survivor, so a seed may be deleted. | no time | not run |
| [SD1](../bugs/SD1-a-move-on-a-resumed-disk-lost-to-a-deletion.md) | B | 2 | With a slow clock and a `resume`, a deletion takes mail that was moved. | no time | It needs a server with a slow clock; by reading, its page is unchanged. |
| [R12](../bugs/R12-250-for-mail-on-neither-disk.md) | B | 2 | If the peer asks for a body over 250 ms late, the 250 goes out for mail on one disk. | no time | It needs a disk that can't read back; by reading, its page calls it mail on one disk, with no proof. |
| [KN19](../bugs/KN19-a-rollback-beside-a-lost-disk-was-silent.md) | B | 2 |  | a limit | By reading: KN19's page and docs/limits.md §5; with the peer's witness lost too, nothing that is left knows. |
| [KN18](../bugs/KN18-a-restore-lifted-a-hold.md) | B | 2 |  | fixed in part; the rest no time | The answer waits for the list: its page, and `TestAHoldIsListedBeforeItIsAnswered` (a story). Two new machines still have no list. |
| [OY10](../bugs/OY10-a-restore-left-a-dead-sides-held-mail-and-scripts.md) | B | 2 | `restore account` leaves out a dead side's held mail; only `restore server` brings it. | no time | By its page, the command counts that mail and exits with 1, so it is not silent. Not run. |
| [K74](../bugs/K74-a-lost-sides-copy-was-ignored.md) | B | 2 |  | fixed in part; the rest no time | A change of keys is BU6 (page, test, script). Once the side has been rebuilt it still takes `--at`: no time. |
| [K76](../bugs/K76-a-second-restore-undid-a-rollback.md) | B | 2 | A second restore misses a rollback if the peer's admin port is unreachable. | no time | Only its page was read. |
| [L5](../bugs/L5-late-mail-of-a-moved-account.md) | B | 2 |  | partly fixed | In a fleet the late disk's message stayed on the old pair, with a warning, and never reached the user. |
| [KN6](../bugs/KN6-a-restored-etcd-bounced-an-account-with-mail.md) | B | 2 | After a restore of etcd, mail can bounce for a pair that the restore took away and that is down. | no time | its script holds on this build; the remainder in this row was not tried |
| [HL8](../bugs/HL8-a-side-and-its-stand-in-could-be-stopped-together.md) | B | 2 |  | fixed | journal/bugs/HL8-*, TestASideIsNotStoppedWhileItsStandInIsAway |
| [J33](../bugs/J33-a-clone-of-an-idle-side.md) | B | 2 |  | fixed |  |
| [E40](../bugs/E40-a-clone-of-a-stopped-side.md) | B | 2 |  | a limit | By reading: E40's page; such a clone has the same record as a backup that was made apart. |
| [TC2](../bugs/TC2-a-clone-unseats-the-real-peer.md) | B | 2 |  | a limit | By reading: TC2's page argues, in one sentence, that nobody can tell such a clone from a survivor. |
| [N6](../bugs/N6-copies-of-copies.md) | B | 2 |  | a limit | By reading: N6's page; the server can't know that an APPEND is a copy, so it is new mail on one disk (K102). |
| [SLP1](../bugs/SLP1-a-copy-lacked-mail-that-was-only-a-slip.md) | B | 2 | Behind a backlog, one side's backup or off-site point lacks confirmed mail that it has only as a slip. | no time | By reading, its page is unchanged: that mail is in the other side's copy. |
| [CT2](../bugs/CT2-a-repeat-is-lost-after-a-long-partition.md) | B | 2 |  | a limit | By reading: CT2's page; with its date inside the window, nothing says that it is no retry. |
| [Q11](../bugs/Q11-mail-for-an-unknown-account.md) | B | 2 |  | partly fixed | The former machine handed over its mail but not a new password, and only its own status warned. |
| [MW5](../bugs/MW5-an-early-successor-was-refused-after-a-retirement.md) | B | 2 | An unused drill machine that is left running takes a retired side's place. | no time | not run |
| [G50](../bugs/G50-a-machine-out-of-service-let-senders-in.md) | B | 2 |  | a limit | The proof is on its page: such a machine sees just what a side in a partition sees. By reading. |
| [FF5](../bugs/FF5-alone-mail-returns-to-a-folder-that-the-peer-has-shared.md) | B | 2 |  | fixed | By reading: FF5's fix is in 1.3.0, and this release links with nothing older. |
| [S35](../bugs/S35-an-old-disk-keeps-purged-mail.md) | B | 2 |  | fixed |  |
| [RJ3](../bugs/RJ3-a-replaced-machine-keeps-its-deleted-mail.md) | B | 2 |  | partly fixed | After the account's move, the former machine said to wipe it and its deleted mail was on no pair (1.1.0's purges were not tried). |
| [J35](../bugs/J35-a-spare-spoke-to-the-directory.md) | B | 2 | A resumed clone, or two linked spares, speak for the side in the directory. | no time | not run |
| [Q7](../bugs/Q7-a-new-machine-reused-a-key.md) | B | 2 |  | partly fixed | After `declare-gone` and a rename, one person read the other's draft with status OK (the resumed side was not tried). |
| [Q10](../bugs/Q10-an-old-line-at-a-start.md) | B | 2 |  | a limit | By reading: it is Q50 of group D, which issue 99 keeps as a limit. |
| [Q17](../bugs/Q17-an-old-file-took-any-id.md) | B | 2 | A side that has lost its files, with its peer gone, knows no ids, so a name's new owner gets the old mail. | no time | By reading, its page is unchanged, and has no proof. |
| [DA1](../bugs/DA1-a-fleet-took-the-old-owners-token.md) | B | 2 |  | holds | By reading only, not tried: the time is in the account's record, which only 1.1.0 dropped, and the oldest peer is now 1.3.0. |
| [Q19](../bugs/Q19-a-removed-address-became-a-detail.md) | B | 2 |  | fixed | By KL11: TestWithoutTheDirectoryOnlyADetailThatItHasDeniedIsOne. KL11's script holds on real processes. |
| [KN7](../bugs/KN7-a-refused-etcd-was-followed-once-it-overtook.md) | B | 2 | A side that is away until a restored etcd has compacted doesn't notice the restore, and claims none of its accounts. | no time | its script holds on this build; the remainder in this row was not tried |
| [CK3](../bugs/CK3-a-folder-with-lost-mail-cannot-be-deleted.md) | B | 2 |  | partly fixed | A lone side that hid a message said OK to DELETE, and LIST still had the folder. |
| [D84](../bugs/D84-two-quick-restores-shared-a-uidvalidity.md) | B | 2 | Two restores in quick succession, or at once, can share a UIDVALIDITY. | no time | Only its page was read. |
| [RP6](../bugs/RP6-a-backup-from-mid-catch-up-renumbered-agreed-mail.md) | B | 2 |  | holds | On real processes the leader was backed up in a catch-up of 8,000 messages and restored, and no UID changed (two runs, which may have missed the moment). |
| [limit3](../bugs/limit3-a-rolled-back-machine-reused-a-uid.md) | B | 2 |  | a limit | By reading: its page proves it for a snapshot with its memory; a clock that went back has no proof of its own, and was not tried (K107 is open). |
| [SD3](../bugs/SD3-the-pairs-time-ran-fast.md) | B | 2 | Two attempts of one delivery that first meet over a window after a rebuild are doubled. | no time | It needs a clock that is a week wrong; by reading, its page gives a cost and no proof. |
| [MR6](../bugs/MR6-a-retry-doubles-mail-that-was-given-up-and-restored.md) | B | 2 |  | partly fixed | A restore with `--alone` on a and the retry on b left two copies. |
| [OP7](../bugs/OP7-a-retry-doubled-released-mail.md) | B | 2 |  | fixed |  |
| [OY2](../bugs/OY2-a-dead-sides-copy-revived-purged-mail.md) | B | 2 | A restore revives a deletion that both sides had forgotten by the later point. | no time | By reading, its page is unchanged, and has no proof. |
| [OY7](../bugs/OY7-a-dead-sides-restore-revives-deleted-mail.md) | B | 2 |  | partly fixed | After a move to another pair and back, `restore server` revived a message whose restored copy had been deleted. |
| [RC10](../bugs/RC10-after-a-move-undelete-doubled-filed-mail.md) | B | 2 |  | fixed | By reading: KL8, except for a move from a pair that still runs 1.3.0. |
| [HL2](../bugs/HL2-a-blip-of-etcd-makes-a-healing-jump-by-millions.md) | B | 2 |  | a limit | With a stand-in restored from a copy as the registrar, a lost machine left the UIDs 1 and 33,566,722. |
| [SM1](../bugs/SM1-a-refused-hello-hid-a-second-run.md) | B | 2 | A second run hides behind an unanswered hello, or beyond a disk's sixteen longest silences. | no time | It needs a virtual machine's snapshot with its memory; by reading, its page is unchanged. |
| [LM5](../bugs/LM5-one-message-stopped-the-junk-hook.md) | B | 2 |  | fixed | Its page, and TestTheJunkHookGoesOnPastAMessageThatEndsTheFilter. Left: a filter that dies behind a proxy. |
| [RS6](../bugs/RS6-missing-stream-ended-the-alarm.md) | B | 2 |  | a limit | The proof is on K102's page. By reading. |
| [K101](../bugs/K101-a-peer-that-lagged-got-no-second-copy.md) | C | 1 |  | a limit | Fixed as far as the peer's memory goes; the issue lets the rest stand. |
| [K111](../bugs/K111-a-drills-deletion-counts.md) | C | 1 |  | open | A file clone with key and witness expunged a message, the real side died, and the peer deleted it with status OK. |
| [K184](../bugs/K184-damaged-deleted-mail-is-neither-repaired-nor-reported.md) | C | 1 |  | fixed |  |
| [K190](../bugs/K190-an-imported-rule-began-to-discard.md) | C | 1 |  | fixed |  |
| [K115](../bugs/K115-a-folders-name-stood-for-the-databases-word.md) | C | 1 |  | fixed |  |
| [K125](../bugs/K125-a-fleet-cannot-lock-while-etcd-is-away.md) | C | 1 |  | fixed | Its page, and TestAPairLocksAnAccountWhileTheDirectoryIsAway. Only `account lock`, on the account's own pair. |
| [K126](../bugs/K126-a-lying-host-drew-every-new-side.md) | C | 1 |  | fixed | journal/bugs/K126-*, TestAHostThatLiesAboutItsRoomGetsNoMoreThanTwiceItsShare, TestOnlyTheTokenChangesAHostsSite. Bounded to twice its share, not ended |
| [K194](../bugs/K194-a-locked-account-goes-on-forwarding.md) | C | 1 |  | fixed | Its page, and TestALockStopsTheUsersForwardsAndNamesWhatElseGivesMailAway. |
| K105 | C | 1 | New mail that is acknowledged beside a silent peer is missing there for 2 s on a linked pair, and may be filed by stale rules. | a limit | Issue 99, point 3, says so. |
| [K106](../bugs/K106-a-folder-outgrows-its-allowance-apart.md) | C | 1 |  | open | With the peer down, COPYs of 147,456 messages gave the folder a new UIDVALIDITY, and 18,432 did not. |
| [K112](../bugs/K112-a-lost-disk-between-imports-renumbers.md) | C | 1 |  | a limit | The proof is on its page. |
| K113 | C | 1 | A message that one side moves and the other deletes is kept, though the brief says that a deletion wins. | a limit | Issue 99, point 3, says so. |
| [K114](../bugs/K114-rival-moves-apart-double-a-message.md) | C | 1 |  | a limit |  |
| [K203](../bugs/K203-another-public-account-reuses-uids.md) | C | 1 |  | fixed |  |
| [K206](../bugs/K206-a-new-machine-leaves-a-gap-of-millions.md) | C | 1 |  | open | After a new machine with no registrar, INBOX had the UIDs 1 and 33,556,482. |
| [K209](../bugs/K209-after-a-broken-catch-up-moved-mail-is-in-both-accounts.md) | C | 1 |  | a limit |  |
| [K210](../bugs/K210-a-retry-that-two-scripts-filed-apart-stayed-twice.md) | C | 1 |  | fixed |  |
| [K211](../bugs/K211-a-promotion-undoes-a-clients-waiting-changes.md) | C | 1 |  | open | A STORE by the old UID after the meeting got NO, and the message was unread under a new one (a scripted client). |
| [K102](../bugs/K102-what-a-stand-in-cannot-cover.md) | C | 2 |  | a limit | The proof is on its page. By reading. |
| K104 | C | 2 | All of an account is lost if the good disk goes in a rebuild; a stand-in doesn't cover it. | a limit | Old mail is docs/limits.md §5; on real processes with both disks lost, a stand-in's mail came back after `resume` and `admit --keep-changes`. |
| [K178](../bugs/K178-admit-on-the-snapshot-drops-the-pairs-deletions.md) | C | 2 |  | fixed |  |
| [K179](../bugs/K179-admit-drops-changes-that-another-peer-has.md) | C | 2 |  | fixed |  |
| [K180](../bugs/K180-an-acknowledgement-gave-up-what-an-import-could-fetch.md) | C | 2 |  | fixed | Its page, and `TestMailThatAnImportCouldFetchAgainIsNotGivenUp`. Only while the account's import has not ended. A story; not run on real processes. |
| K181 | C | 2 | `restore server` can miss that the other side has served since, and then repeats old deletions. | no time | Not read. |
| K182 | C | 2 | Rot in a backup's shared file goes unseen for 60 runs. | no time | By reading, it stands: a run rereads a sixtieth. |
| [K183](../bugs/K183-the-off-site-copy-takes-nothing-from-an-old-side.md) | C | 2 |  | open | 25 s after its 250 on an old side with its peer down, the copy lacked the message (a fleet's accounts are still not in it, by reading). |
| K186 | C | 2 | A stand-in brings back no hand edits of the account file, and a side on the old release reads no stand-in. | no time | Hand edits are still not lodged. The row's other half is gone, as the oldest peer, 1.3.0, reads stand-ins. By reading. |
| K204 | C | 2 | A restored `<witness>.share`, with etcd away, takes mail for accounts that have left. | no time | not run |
| K127 | C | 2 | A pair's certificate lets it unseat its sides and redirect their routes; a false claim makes others defer mail. | no time | by reading it stands: a pair's role writes its own record |
| K128 | C | 2 | A pair's line in `stand-in.pairs` is enough to pose as its stand-in. | no time | By reading it stands: a fix needs the stand-in's own key in each pair's settings. |
| K129 | C | 2 | With `--trust-old-servers`, passwords go to whatever answers, in clear text. | fixed | By reading: FD7's page; `--trust-old-servers` is deleted. |
| [K130](../bugs/K130-an-etcd-without-tls-or-roles-was-followed.md) | C | 2 |  | fixed | journal/bugs/K130-*, TestAnEtcdBeyondLoopbackNeedsTLSAndRoles |
| [K131](../bugs/K131-a-plain-backup-needs-no-key.md) | C | 2 |  | open | A pair with another key restored and read a backup that was made with no options (authorship and SQL were not tried). |
| K132 | C | 2 | Passwords cross in clear text from nginx, Postfix or HAProxy to a server. | no time | By reading, SECURITY.md still admits it, with a reason only for nginx. |
| [K133](../bugs/K133-a-world-readable-key-starts.md) | C | 2 |  | open | A side served with a key of mode 644, and status exited with 0 (the shared token was not tried). |
| [K195](../bugs/K195-in-a-container-every-client-was-loopback.md) | C | 2 |  | fixed | Its page, and TestInTheContainerImageLoopbackIsAStranger. No container runtime was tried. |
| [K196](../bugs/K196-a-hosts-certificate-opened-etcds-own-port.md) | C | 2 |  | fixed | journal/bugs/K196-*, TestNoTokenIsGivenWhileAHostCouldPoseAsAMemberOfEtcd; also on a real etcd, with and without the option |
| K197 | C | 2 | With `--runner children`, sides can read each other's keys; the systemd units' confinement has never run. | no time | By reading, journal/agent.md still admits both, and SECURITY.md doesn't name `--runner children`. |
| K198 | C | 2 | After `host revoke` a thief's open watch lasts until etcd restarts, and a restore of etcd undoes the revocation. | no time | not run |
| [K199](../bugs/K199-a-link-outlives-its-key.md) | C | 2 |  | fixed |  |
| K200 | C | 2 | Erased mail stays off-site for as long as it shares an object with live mail, in an import's saved copies, and in `unlisted`. | no time | Not read. |
| [K201](../bugs/K201-keep-removed-starts-again-on-a-new-machine.md) | C | 2 |  | open | In a fleet an account was restored with its mail 60 s into a `keep_removed` of 40 s, after a new machine (a lone pair held; "may be missing" was not tried). |
| [K202](../bugs/K202-an-old-disk-keeps-mail-that-was-moved-and-purged.md) | C | 2 |  | open | With `keep_tombstones` and `retry_window` at 5 s, `undelete` after a restored side brought back mail that was moved and purged. |
| K103 | C | 2 | After a lost disk the other side serves without the stand-in's changes until a new disk links: mail is missing, and deleted mail shows. | a limit | The argument is on K102's page. By reading. |
| [K107](../bugs/K107-a-rollback-outruns-the-small-skip.md) | C | 2 |  | partly fixed | Partly fixed: a witness that is a copy, or a disk that lay unused, costs a new UIDVALIDITY (held on real processes; 1.3.0 showed it). A burst before a block-level snapshot's return remains: page K107, TestARollbackOverABurstUsesNoUIDAgain is expected to fail, proof in journal/signs-of-a-rollback.md. |
| K108 | C | 2 | A rollback and then a lost peer use UIDs again after 16,000 or 130,000 messages; 1.2.0 was safe to 17 million. | open | Partly fixed, on K107's page: wide after a copy, or an hour unused with no registrar. TestARollbackThatLeavesASignUsesNoUIDAgain. A younger snapshot keeps the small margin; that part has no test of its own. |
| K109 | C | 2 | A registrar that is rolled back unnoticed, and a lost side, use UIDs again; 1.2.0 was safe. | a limit | The proof is in journal/signs-of-a-rollback.md. By reading; nothing was changed. |
| K110 | C | 2 | `declare-gone` on a replaced machine uses UIDs again; without a registrar only a warning forbids it. | open | Partly fixed, on K107's page: TestAMachineThatWasReplacedWhileItWasOffJumpsPastItsSuccessor. A machine that was only cut off, or off for under an hour, still reuses UIDs; that part has no test of its own. |
| K118 | C | 2 | A side that starts without etcd, after a restore of etcd, serves accounts that another pair has. | no time | not run |
| K119 | C | 2 | After an old snapshot returns, both it and its peer serve, and stay apart until `admit`. | a limit | The proof is "What no rule can tell" in journal/spares.md; both sides did serve in K178's set-up, but not after only one machine was replaced. |
| K120 | C | 2 | Sides that meet with no sound disk bring deleted mail back, and it may stay. | a limit | By reading: docs/limits.md §5, and O9's page, which shows why no record on the late disk can decide. |
| [K139](../bugs/K139-an-import-lowers-a-uidvalidity.md) | C | 2 |  | open | An import took a UIDVALIDITY that a client had seen down by 3 (the third UIDVALIDITY was not tried). |
| K177 | C | 2 | An old witness that came back with a snapshot can say that UIDs needn't jump when the disk is then lost, so they are used again. | open | Partly fixed, on K107's page: TestACopiedWitnessSparesNoJump. A block-level snapshot's witness still misleads, as in 1.2.0; no test of its own. |
| [K205](../bugs/K205-a-restore-of-etcd-removes-a-restored-account.md) | C | 2 |  | fixed |  |
| K207 | C | 2 | A copied witness makes twins, which gave 95 reads a wrong message; only the runbook forbids it. | no time | The copy gives new mail a new UIDVALIDITY until it links (K107). Twins of which the copy has linked were not tried. |
| [K208](../bugs/K208-a-row-that-is-renamed-apart-gets-two-mailboxes.md) | C | 2 |  | open | Shown on real processes, and its control holds. It has a page, and a script in test/known. The cause is RK2's. |
| K212 | C | 2 | A witness lost with its disk, with no good peer, can lower a UIDVALIDITY. | no time | By reading, docs/runbook/spares.md still admits it, with no proof. |
| [SB7](../bugs/SB7-after-an-upgrade-a-new-password-stops-an-account.md) | C | 2 |  | a limit | The proof is on its page: without ids a new password and a row that is made again give the same listing. By reading. |
| [K191](../bugs/K191-mail-that-a-script-cannot-get-through-bounces.md) | C | 2 |  | a limit | The proof is on its new page. By reading. |
| K146 | E | 2 | Seeds 8100044923 and 8100045744: "acknowledged mail is missing" after a rollback and a backup. | holds | The simulator misdated a backup. Mended; both seeds pass at c382a87f with it. Simulator only. |
| K147 | E | 2 | Seed 8200052965: "acknowledged mail is missing"; cleared by its trace only. | holds | The judge took a MOVE within one folder for a move. Mended; passes at c382a87f with it. Simulator only. |
| K144 | E | 2 | Seed 5400000701 fails; no page in the repository says how. | holds | 5400000701 (with 7300000016, 7400005016): the judge's; limit 5 after `pair vacate --force`. Check replaced. journal/checks/seeds-after-1.3.md |
| K145 | E | 2 | Seeds 8100030508, 8200021762 and 8200074914: "deleted mail came back". | holds | The judge's. Mended; the three seeds fail at c382a87f without that and pass with it. Simulator only. |
| K151 | E | 2 | 376 wrong answers in one run beside 1.2.0 on starved cores; only 30 were read. | no time | Not reached. |
| K228 | E | 2 | Healing's storm 23 still fails, by HL3. | no time | Not reached. |
| K232 | E | 2 | Three runs on full lines with short queues broke `renumbering` and `visible`, and two had not linked after a minute. | no time |  |
| K234 | E | 2 | Under a hold, exports had 19 doubles; not traced. | no time |  |
| K235 | E | 2 | A search after a heal left out a listed message; one run showed one modseq with two sets of flags. | no time |  |
| K148 | E | 3 | Seeds 8200023543, 8200080986 and 8200098106: a copy-only link ends at an untraced missed heartbeat, and a folder outruns its limit. | holds | Traced: the link opened while heartbeats were still held up for a lease. The act waits for a link; the three pass at c382a87f with it. |
| K149 | E | 3 | Seeds 8200002635, 8200034216, 8200032921, 7300002269, 5700176171, 6200011345 and 6100009233: the two ways to rebuild differ. | no time | 6100009233's kind is traced and mended (7400005381), and a new one was the server's (SD9, fixed). The other six differ in stamps, a modseq or a count; they pass only as their course has changed. |
| K150 | E | 3 | Seed 9100005514: a merged folder gets a new UIDVALIDITY at a rebuild. | a limit | docs/imap.md's folder that both sides made; traced in 7100003074. Only such a folder is excused. |
| K153 | E | 3 | With senders that wait, up to twice as much mail is renumbered as with 1.2.0. | no time | Not reached. |
| K231 | E | 3 | Users who fail over on busy cores had 35 messages renumbered, against 1.2.0's 13; not traced. | no time |  |
| K233 | E | 3 | Four runs of 11 broke `renumbering` once each; not traced. | no time |  |
| K236 | E | 3 | A guest's IDLE hears nothing for 120 s after its owner is removed. | no time | Not reached. |
| [K237](../bugs/K237-a-move-within-a-full-domain-is-refused.md) | E | 3 |  | fixed | Its page, and TestAMoveCannotOverfillItsDomain. |
| K238 | E | 3 | One nested SEARCH differed from Dovecot's answer; not traced. | no time | Not reached. |
| K239 | E | 3 | After a dead side's restore, an undeleted message went to its folder's old name. | no time |  |
| MU4 | E | 2 | W2's `TestAPathThatHasNarrowedAHundredfold…` fails 12 runs of 311 in 99897a91, a regression that was marked as expected with no second reader. | no time | Not reached. |
| K143 | E | 2 | Seed 9300002011: an honest restored side is turned away after half a meeting; so are 5600138048 and 7100003243. | a limit | J38's and DR3's proof (just like a clone). The judge allows it only for a disk that served before its peer stored a meeting. Shown on 7500001189; the three older seeds by reading. |
| K154 | E | 2 | With a frozen volume, memory peaks at 380 MB against 1.2.0's 265; not traced. | no time | Not reached. |
| K240 | E | 2 | Four pairs of ten never reached status OK within 60 s of their start; the reason was not kept. | no time | Not reached. |
| K241 | E | 2 | A rename and then a new row for the old name left `account accept` asking for that rename, and mail at 451. | holds | The same trial: a fleet with PostgreSQL, a rename, a new row for the old name, and accept. Not run again. |
| K242 | E | 2 | 600 pairs had 11 refusals and 1,063 waits of over 3 s on healthy sides; not run again. | no time | Not reached. |
| K230 | E | 2 | After a site's return, some pair was unsafe again between 16 and 48 s, after `fleet plan` had called all safe; not traced. | no time | Not reached. |
| [K243](../bugs/K243-new-pairs-paged-no-survivor.md) | E | 2 |  | fixed | journal/bugs/K243-*, TestANewPairThatCannotStartIsNotSaidToHaveNoSurvivor. It still pages, with the true cause |
| K157 | E | 3 | The healer test's flake was mended on a guess (4cb522bf), so a pair placed in a lapsed pulse is no longer tested. | no time | Not reached. |
| K251 | E | 3 | Six earlier scripts fail (RT2, RP11, K87, OP12, BK6, OS4), put down to changes on purpose; four slow ones are left out. | holds | BK6, OP12 (both flags) and OS4 hold on real processes with mended set-ups. RT2, RP11 and K87 were not run. |
| K141 | E | 3 | N2's `TestClientsWaitOnlyForTheirShare…` fails one run in fifty. | no time | Not reached. |
| K142 | E | 3 | `TestACatenateClaimsOnlyWha…` failed a quiet run of 99897a91's tests. So did a fourth test, whose name is not known. | no time | Not reached. |
| K152 | E | 3 | Waits of 3.1 s just after a rebuild, and 3.6 and 3.7 s in chaos, were not traced; `starve` reaches 4.1 s. | no time | Not reached. |
| K155 | E | 3 | Acks in a healing take 104 to 207 ms at p99, against 100; not traced. | no time | Not reached. |
| K156 | E | 3 | The catch-up's tail grew with slips, and the full day had waits of up to 22 s. | no time | Not reached. |
| K229 | E | 3 | Seed 5600172348: a tombstone stays. | no time | Passes today, as its course has changed. |
| K244 | E | 3 | After a day's outage, a login took 7.4 s and an open 6.1 s, against the promised 3. | no time |  |
| K245 | E | 3 | Chaos with a flood had waits of 4.0 to 5.7 s in six runs of six, some on a linked and current pair; not traced. | no time |  |
| K246 | E | 3 | A dense pair's command took 28 s at a rebuild's end; not traced. | no time |  |
| K247 | E | 3 | One user's slow scripts raised others' deliveries to 2 s on busy cores, and had up to 206 refused. | no time |  |
| K248 | E | 3 | With disks that seek, `TestOpeningAMailboxBehindABacklogTakesTwoRoundTrips` fails; not traced. | no time |  |
| K249 | E | 3 | A delivery got 451 after 2.5 s at a cut in mid-catch-up; not traced. | no time |  |
| K250 | E | 3 | CI fails by chance: at aa152845 three runs stopped before one passed, and a loaded `race-real` had five more failures. | no time | Not reached. |
| K161 | F | 2 | Chaos excuses lost deleted mail after a hung disk. | fixed | TestTheCheckOfDeletedMailKnowsWhatMayReturn; two minutes of chaos with hung disks held. |
| K165 | F | 2 | `Collected` lets a writer that fails to lodge a body excuse itself; `RescueFollowed` and `replaceQuietly` are loose. | open | `Collected` is fixed. `RescueFollowed` and `replaceQuietly` stay loose; no failing test is possible for a loose check. |
| K166 | F | 2 | The simulator has no volumes, restores or ended torn writes, and admits only with changes dropped. | no time | Not reached. |
| K252 | F | 2 | 13 healing stories, with HL1's and HL3's expected failures, and HL6's in test/agent need `-long`, which CI never gives. | fixed | By reading: `make healing` gives -long in test-all. test/agent still gets none. |
| K259 | F | 2 | test/check's L1 allows a lost body if any new mail was unanswered; `settle` allows the new alarm. | fixed | L1 allows one lost body for each unanswered message. `settle` is unchanged. |
| K262 | F | 2 | A rolled-back witness in the drill's act waives UID checks, and nothing checks that the act is reached. | fixed | TestSeeds demands reused_drills, and that waiver ends at rest. |
| K263 | F | 2 | D71's tests no longer reach the doubt about the last sync, and a tear across several logs has no test. | no time | Not reached. |
| K264 | F | 2 | ea45f7fd: the test now avoids a body that finds the window full, which has no slip. | fixed | TestMailThatFindsTheLinkFullOutlastsItsDisk; it fails with no stand-in. |
| K266 | F | 2 | `TestAReplacedMachineHandsOverItsSlips…` passes without its fix; KC4's order of reads has no test. | no time | Neither race can be held from a story. By reading, visit.go still files the slips first. |
| K159 | F | 2 | cf5a0853: after a restore, healsim excuses any declaration by a side that has ever declared. | fixed | healsim excuses only the same machine's declaration; its tests pass. |
| K160 | F | 2 | A third of all seeds waive UID checks to the end of the run. | fixed | Waivers of numbers end at rest (judge/excuse.go): 18.8% of views to 4.4%. It showed SD6 and SD8, both fixed. |
| K163 | F | 2 | One outrun excuses any later UIDVALIDITY in that folder. | fixed | A folder's excuse for a new UIDVALIDITY ends at rest. |
| K164 | F | 2 | Any stall, pause or overlap with a silence excuses a missing delivery. | fixed | Narrowed in test/check and the history's judge. Under -busy a request that waited 50 ms just then still excuses it, so on a loaded machine little is gained. |
| K255 | F | 2 | ce49db56: P70's test no longer wants one UID on both sides for confirmed mail after a fault. | no time |  |
| K256 | F | 2 | `TestStallsThatAreShorterThanALeaseEndNoLink` now excuses mail, and a new session may cost a round trip. | no time |  |
| K257 | F | 2 | The judges excuse a deletion's loss if the deleting side had made the same move, and a new UIDVALIDITY for a folder that only a stand-in knew. | no time |  |
| K258 | F | 2 | `movedAlike` allows either outcome, and `deletedWhileAway` leaves a message with any later move unjudged. | no time | Not reached. |
| K261 | F | 2 | The outage act spares a declarer's witness while the registrar is silent, and the simulated witness is never full. | no time | Not reached. |
| K265 | F | 2 | The rehearsal of rebuilds ignores `Flagged` and `Paged`, and no test fills the outbox with ranges. | no time | Not reached. |
| K267 | F | 2 | The seeds of K80 and K81 no longer reach their cases; the simulator doesn't play TC2's refusal. | no time | Not reached. |
| K268 | F | 2 | The history's judge leaves out STATUS, SEARCH, conditional STOREs, undone RENAMEs and copies' flags, and an import's last run. | no time | The history's judge is unchanged. By reading, test/check (in CI) judges STATUS, SEARCH and conditional STOREs. |
| K158 | F | 3 | 7c49f19b: the judge allows a slipped message one more UID. | no time | Not reached. |
| K260 | F | 3 | test/check's G1 allows a quarter more gap than the runbook, and checks none in a round with a stall. | no time | Not reached. |
| K253 | F | 2 | `make known` and `make fuzz` have left CI, so the scripts of 11 open bugs run only by hand. Neither they nor `make mutations` were run whole for aa152845. | fixed | `make known` is part of `make test-all`. |
| K269 | F | 2 | test/check can't run `old-disk` after `lost-volume`, so the two are kept apart. | no time | Not reached. |
| K162 | F | 3 | A choked link excuses every wait, `make check` runs with `-busy`, and `KnownBug` accepts any length. | no time | Not reached. |
| K254 | F | 3 | MU4's test is an expected failure in 99897a91, so CI would pass that regression. | no time | Not reached. |
| K270 | F | 3 | test/layout's rule on layers goes by names, and test/dovecot's list of differences is unchecked. | no time | Not reached. |
| [K167](../bugs/K167-admit-took-only-a-streams-mail.md) | G | 1 |  | fixed |  |
| [K171](../bugs/K171-an-export-omits-deleted-mail-when-the-link-ends.md) | G | 1 |  | fixed |  |
| [K280](../bugs/K280-a-delete-took-a-renamed-folder.md) | G | 1 |  | fixed |  |
| [K289](../bugs/K289-quarantine-release-shows-private-mail-to-a-new-guest.md) | G | 1 |  | fixed |  |
| [K290](../bugs/K290-an-import-puts-private-mail-in-a-shared-folder.md) | G | 1 |  | fixed |  |
| [K291](../bugs/K291-a-spoilt-hash-locked-only-the-password.md) | G | 1 |  | fixed |  |
| [K168](../bugs/K168-a-large-copy-fills-the-stand-in.md) | G | 2 |  | fixed | Its page; TestACopyLeavesTheStandInRoomForNewMail; its script holds. The row's other half stays: an answer whose own lodging takes over peer.wait comes from one disk (K102's limit). |
| K169 | G | 2 | A pair has one stand-in, so after a lost site half the survivors take mail on one host. | no time | By reading, journal/healer.md still admits it, and names a cure. |
| [K170](../bugs/K170-a-recovery-dropped-the-slips.md) | G | 2 |  | fixed | Its page, and `TestMailThatThePeerHasOnlyAsASlipSurvivesItsRecoveryAndOurDisk`, which lost the message before. A story; not run on real processes. |
| K271 | G | 2 | A snapshot with its memory keeps the first run's mail, but its flags, moves and deletions may pass for heard. | no time |  |
| K272 | G | 2 | A lodged move has no body, so it is lost if the reader's bin let it go; a stream read after a tombstone is pruned rescues nothing. | no time | By reading it stands. |
| K273 | G | 2 | A copy of a stopped server passes for it at a stand-in until the real one links. | no time |  |
| K274 | G | 2 | `reinstate` of a told machine undid 150 changes, and lost 14 messages. | no time | not run |
| K275 | G | 2 | After a gap in the ring, pieces of the log go back unchecked, which could harm a recovered store. | no time | By reading, the lead stands in journal/checks/the-ring-read.md. |
| K276 | G | 2 | A side whose memory is rolled back uses frames' serials again, which could garble one. | no time | It needs a virtual machine's snapshot with its memory; by reading, the lead stands. |
| K277 | G | 2 | For 5 s on a disk that seeks, a body is only on the metadata's disk and the peer. | no time | By reading, journal/slow-disks.md still states that price. |
| K278 | G | 2 | A resumed copy that only took deliveries may lose that mail at `admit`. | holds | An earlier trial on real processes: an old disk took deliveries before and after `resume`, and all were kept. |
| K279 | G | 2 | The quarantine of a clone's deletions misses its erasure of an account, and an import's deletions. | holds | On real processes a replaced machine's clone erased an account and then handed over, and the pair kept that mail (one run; an import's deletions were not tried). |
| K281 | G | 2 | With two deletions of one message, the copy of the bin may overwrite the first record, even under a hold. | holds | An earlier trial on real processes: under a hold, both sides exported both records. |
| [K282](../bugs/K282-pair-remove-gone-gives-up-a-held-account.md) | G | 2 |  | fixed | journal/bugs/K282-*, TestAPairIsNotGoneWhileOneSideRunsWithMail |
| [K283](../bugs/K283-both-flags-together-release-a-hold.md) | G | 2 |  | fixed |  |
| K284 | G | 2 | A legal hold that is lifted and set again in one outage may let the peer prune between the two. | holds | The same trial: a hold can't be lifted apart, and all 5 held messages stay. Not run again. |
| [K285](../bugs/K285-a-late-disks-rename-after-a-move-and-back.md) | G | 2 |  | fixed |  |
| K286 | G | 2 | A restore may pass over the other side's copy in silence: its quarantine, its deleted mail, or after `resume`. | fixed in part; the rest no time | Other keys, or a damaged copy: `restore account` exits with 1 (BU6; the damaged case has no test). Quarantine, deleted mail and `resume`: no time. |
| [K287](../bugs/K287-an-emptied-account-file-is-restored-with-0.md) | G | 2 |  | fixed |  |
| [K288](../bugs/K288-a-bad-sector-in-a-folder-target-stopped-a-restore.md) | G | 2 |  | fixed in part; the rest no time | A bad sector: its page, and a unit test (no real bad disk). Forged points that hide sound ones: no time. |
| [K292](../bugs/K292-a-rename-on-a-stale-side-brings-back-an-old-password.md) | G | 2 |  | fixed | Its page, and TestACommandOnASideWithAnOldListingBringsNoOldPasswordBack. |
| K293 | G | 2 | A replaced machine's lock reached only one side. | holds | Tried on real processes at aa152845 by the trial of suspected bugs (a replaced machine with a lock of its own boots; both sides treat the login alike). Not run again. |
| K294 | G | 2 | Two crashes around an erasure can leave its bodies on disk for good. | no time for real processes; not shown | `TestASecondCrashInTheStartAfterALargeWipeLeavesNoReference` cuts the power in a large wipe and again in the next start, on a disk in memory, and no reference stays. By reading, a start works off the lists before its own epoch is stored. |
| [K295](../bugs/K295-one-foreign-endpoint-was-believed.md) | G | 2 |  | fixed | journal/bugs/K295-*, TestAnEndpointOfAnEmptyEtcdIsNotBelieved. Not for two clusters with one number, nor for commands |
| K296 | G | 2 | The token, or any host, can fill etcd's quota, which stops all healing; the token can take a host's name, or delete its request. | no time | by reading it stands: etcd has no quota for a user. SECURITY.md now says that a host can fill it |
| K172 | G | 2 | A side jumps wide beside a silent registrar and is lost: its peer's clients miss mail. The manual doesn't say so. | no time |  |
| K173 | G | 2 | If a stand-in is silent as the new disk links, clients see mail that was deleted. | a limit | The argument is on K102's page. By reading. |
| K298 | G | 2 | Two former machines that can't reach etcd can link with each other, and fork the pair. | no time | not run |
| K299 | G | 2 | A restore of etcd with no bump, to the same term, can pass unnoticed for keys, addresses, hosts and removals. | no time | by reading it stands (recent.go, endsAlike) |
| K300 | G | 2 | After a ruined frame, a folder far ahead of its peer can use a modseq again. | no time | By reading, it is a corner of RN6, which is open. |
| K301 | G | 2 | A snapshot of the survivor from between two machines, and a lost successor, use a UID again. | open | Partly fixed, on K107's page: TestASnapshotFromBetweenTwoMachinesCountsOnNoRetirement. Not for a snapshot under an hour old, nor beside a registrar whose term has not moved. |
| [K297](../bugs/K297-without-etcd-a-login-tells-who-exists.md) | G | 3 |  | open | Shown on real processes, and its control holds. It has a page, and a script in test/known. |
| [K305](../bugs/K305-an-empty-real-folder-is-left-out-of-an-import.md) | G | 3 |  | fixed |  |
| K176 | G | 2 | One account whose copy keeps failing holds every stream, and fills the stand-in. | no time | By reading it stands: trim waits for all accounts. |
| K314 | G | 2 | A volume that keeps dying and returning is taken back each time; one that only refuses writes is never replaced. | no time | By reading it loses nothing: status is critical while the volume is missing or unwritable, and its mail is still served. |
| [K317](../bugs/K317-accounts-that-forward-to-each-other-multiply-mail.md) | G | 2 |  | fixed | Its page, and TestAccountsThatForwardToEachOtherSendAMessageOnOnce. |
| [K318](../bugs/K318-discarded-mail-defers-other-users-mail.md) | G | 2 |  | open |  |
| [K174](../bugs/K174-ok-to-stop-goes-by-reports.md) | G | 2 |  | a limit | the proof is on journal/bugs/K174-* |
| [K308](../bugs/K308-the-only-sound-disk-keeps-every-uid.md) | G | 2 |  | fixed |  |
| [K309](../bugs/K309-status-forgets-the-off-site-copy.md) | G | 2 |  | fixed |  |
| [K310](../bugs/K310-a-side-that-stores-no-mail-says-ready.md) | G | 2 |  | fixed |  |
