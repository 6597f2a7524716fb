# Packages, reloads and upgrades

**The problem.** Installing meant building from source and nine commands as root. No test linked two releases, so nothing would have noticed a change that stranded 1.0's users.

## Choices
| question | chosen | not chosen, and why |
| --- | --- | --- |
| How is arm64 built? | With cgo and a cross compiler, linked statically. | Without cgo it needs no compiler, but the Go zstd [costs 4 to 10% more](delivery-cpu.md), and it would not be the build that we measure. |
| Where is nfpm? | In a module of its own, `packaging/`. | In ours, its 80 or so modules could raise the versions that the server links. |
| Does the package restart the server? | No. It says to. | Debian's habit is to restart. Unattended upgrades could then stop both sides at once, or one that has the only copy of some mail. |
| The man page and completion | Made from the commands' own definitions, in some 100 lines. | kongplete would link five more modules into the server, for 20 of those lines. |
| What does SIGHUP apply? | Keys that are asked for at each use: who may connect, operators, and logging. The others are found by comparing the two files, and named. | Limits size pools and queues at the start. Changing those live is a risk that a restart of one side, which loses and renumbers nothing, doesn't have. |
| What is an upgrade tested from? | A commit, built in the test. | A stored data folder tests no link, and a stored binary is 50 MB for each release. |

## The upgrade test can fail
| `packaging/frozen-commit` | clone | result |
| --- | --- | --- |
| 6db2989, with the formats of the tree at that time | whole, and of depth 1 | Passed, with no violation in about 2,800 events each. The planned upgrade renumbered nothing. |
| 8838bd6, with older formats | whole | Failed: the upgraded side refuses to start. |
| a hash that doesn't exist | of depth 1 | Failed in CI, and was skipped outside it. |

## Moving in from 8838bd6
By hand, as [the runbook](../docs/runbook/upgrade.md#below-disk-format-4) says. A pair of 8838bd6 took 30 s of `twinlab drive --flood 50`, during which one side was killed, and then restarted
while the other was frozen. That left 2,070 messages in 61 folders of 6 accounts.

The import into a new pair, from the release's tarball, took 1.2 s. On both new sides every folder had the old UIDVALIDITY, UIDNEXT and subscription, and every message
its UID, flags, date and SHA-256. mbsync had 889 messages of one account from the old pair, and fetched none again from the new. The next delivery got the old UIDNEXT.

## Not tried
The image was built with Podman, but our machine can't start containers. The arm64 program was only started under QEMU. The .deb has not run under systemd, though [its unit has](checks/runbook.md), without `ExecReload`.
