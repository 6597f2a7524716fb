# The attack on volumes

Somebody who didn't write them followed [Several disks](../../docs/runbook/volumes.md) on a real pair, with the shared sync. The servers ran as an ordinary user, and the commands as root.
Side b had two volumes. Renaming a folder stood for a mount. Each message was read back over IMAP and compared.

| what | runs | result |
| --- | --- | --- |
| Damaged metadata while mail is unsent. | 1 story; then 40, and 1 on real servers | **All of that mail was lost: [D70](../bugs/D70-a-recovery-forgot-the-mail-on-the-volumes.md).** With the fix, none. |
| A restore onto volumes with damaged files. | 1, and 1 with the fix | **11 of 80 lost: [D72](../bugs/D72-a-restore-trusted-a-volumes-files-by-name.md).** Then none. |
| An older copy is mounted while the server runs alone. | 1, and 1 with the fix | **49 of 180 missing: [D73](../bugs/D73-a-running-server-took-an-older-copy-for-its-volume.md).** Then none. |
| Mount points are swapped after a kill, with mail unsent. | 1 | 120 of 120, with their UIDs. |
| They are swapped while it runs alone. | 2 | New mail is deferred, with the misleading "disk is full" ([D82](../bugs/D82-missing-volumes-were-called-a-full-disk.md)). Once swapped back, 140 of 140, and none renumbered. |
| A volume goes while mail is unsent, the peer returns, and then the volume, with a restart. | 1 | The peer hid 41 meanwhile. Then 160 of 160. |
| A volume is away for 7 s, with no restart. | 1 | 140 of 140. The server has forgotten its files, so backups are incomplete, and say so, until `verify`. The runbook now says to restart. |
| A backup as two volumes begin to retire, another afterwards, and a restore of that by root onto two new ones. | 1 | 380 of 380, and no file left to root. The second backup copied 17 of 302 MiB. |
| The tests of volumes under `-race`. | 1 | Passed. |

Not tried: a power cut of one real volume among several, a volume that hangs, and an off-site restore onto damaged volumes.
