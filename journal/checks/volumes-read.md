# Volumes that die, and cold ones, read

An independent reading of [a volume may die](../a-volume-may-die.md) and [hot and cold](../hot-and-cold.md).

## Found
[VT1](../bugs/VT1-a-stand-in-had-what-a-volume-lost.md) and [VT2](../bugs/VT2-a-stand-in-never-got-a-missing-volumes-mail.md) lost acknowledged mail. [VT3](../bugs/VT3-a-dead-cold-volume-filled-a-hosts-fast-disk.md) would have filled a host's fast disk. [VT4](../bugs/VT4-a-backup-that-lacked-a-file-crashed-its-check.md) crashed the check of a backup.
A lone pair's alerts paged for a volume that heals by itself, and were silent about one that was dead, or whose refill had no room.

## Held
| question | how it was checked |
| --- | --- |
| Can `Renew` delete a last copy? | By reading only. It needs every body in use to be here, no loss or gap on record, and a safe pair. Deleted mail that can be read neither from the peer nor from it does not hold it back. |
| `miss`, the gate's buffers, and `endSync` | By reading, and by the move below. |
| A volume fails at each call of a move, with no peer, and then the power is cut | `TestAVolumeThatFailsAtEachStepOfAMoveLosesNothing` |
| `may_wipe`, retirement of either side, and a rebuild, while a volume is missing | Three stories in test/stories/rebuild/volumes_test.go |
| A volume dies under load, and its server is killed; beside this release and beside 1.2.0 | `TestAVolumeDiesUnderLoad`, and a case of the upgrade's test. Records of about 1,600 events each broke no promise, and nothing was renumbered. |
| A seed while a volume is missing | By reading only. It passes over those files as gone, and the rebuild asks for their mail. |

The checks that 71cba0b8 changed are as strict as before: each refusal became a check that nothing is stored again or written on the bare mount point, and ends with the same `verify`.

On loaded cores the stories in dead_volume_test.go and cold_test.go passed 20 times or more, but for the sweep of power cuts, which was not run. The new stories of stand-ins and wiping passed 50 times, and 7 to 18 times under the race detector.

## Left
- A volume dies beside a peer that is being rebuilt, and so has none of its mail. Nothing is lost if it is mounted again, but that mail gets new UIDs ([VT5](../bugs/VT5-a-volume-dies-beside-a-peer-that-is-being-rebuilt.md)).
- Hosts have cold volumes by `--hot`, which no test runs. systemd stops a host's side if its one volume is unmounted, and the healer then sees to it. That was not run either.
- No real disk failed or hung, and nothing was timed.
