# Sightings that nobody had traced, tried again for 1.2

All ran on real processes, with both sides and the lab on three cores. **The machine was never quiet:** its load was 45 to 210 on 32 cores, and its disk was shared. Other tests used the same three cores in most runs.

## What clients were told
| the sighting | now | outcome |
| --- | --- | --- |
| A QRESYNC SELECT counted more messages than it described. | 16 of 99, beside MOVEs of 8,192 messages. | **Fixed**, and then 0 of 114. Over 1,000 changes are read after the count, and some had gone by then. The answer now ends with VANISHED for those. `TestAResyncDescribesEachMessageThatItCountsOrSaysThatItHasGone` |
| A MOVE within a domain was refused for its quota. | At the first try. | **Tried, and undone.** The mail counts in both accounts until the peer has it, so the refusal guards the domain: [ED1](../bugs/ED1-a-move-within-a-domain-stopped-its-mail.md). |
| A guest with `x` and no `l` got `HASCHILDREN` for DELETE. | At the first try. | **Fixed.** DELETE went by the listing alone. In the dialogue shared.txt. |
| `LSUB "" *a` listed a `\Noselect` parent. | At the first try. | **Fixed.** Dovecot does that only for a final `%`. In list.txt, and test/dovecot. Broken dates and parameters were not compared again. |
| Runs with cuts doubled messages. | Rival MOVEs of 800 doubled none in 3 linked runs, and none in 5 with a reset. All were doubled in 2 with a cut of 4 s, and in 1 apart. None was lost. | It fits [H7](../bugs/H7-two-moves-to-two-accounts.md)'s rule for sides that are apart. |
| A guest's IDLE heard nothing after its owner was removed. | Nothing came until the keepalive, after 120 s. | **Not fixed.** Nothing wakes it. By the code, it gets BYE after that keepalive. It is shown nothing meanwhile. |
| A search after a heal left out a listed message. | Not in 32 sessions. | Not repeated. But none of them came to list a message under both UIDs, so this shows little. |
| Commands took 4.9 s around cuts. | | Not tried. |

Our first count of doubles said 800 on a linked pair too. It had counted the shared folders once for the guest, and once for their owners.

## Waits
| `twinlab` | runs | outcome |
| --- | --- | --- |
| `scenario slow-disk --when partition --seed 55091867` | 5 | **Not repeated.** The longest waits were 1.9 to 2.2 s, where one had been 4.4. |
| `chaos --timing --faults empty-disk,old-disk,rebuild-crash,power-cut,lose-apart,new-machine,kill --outage 4s --flood 200 --duration 150s --seed 9710` | 6 | **Repeated in each:** 2 to 14 waits over their limit, and 4.0 to 5.7 s at most. So did the one that had the cores to itself, which were then 70% busy. Most were looks at a flooded folder of thousands. Some came while the pair was linked and current. Not traced, and not fixed. |
| `scenario backlog --mbit 1000 --after partition --seed 850553617` | 1 | **Repeated.** The owner of 200,000 new messages waited 15 s, and as long in a later run. The promises allow a wait for one's own account's records. |
| `scenario network --fault flap --towards a --rate 2 --length 60s --seed 9218` | 1 | **Repeated.** Half of the mail took over 29 s to cross. No client waited over 1.4 s. A later run was the same. The promises say that little crosses a fast flap. |
| `bench bully --attacks gang,renames,sieve-flood,sieve-crowd` | 1 or 2 each; `sieve-crowd` 4 | **Repeated.** All were over their limit, though the calm p99 for a delivery was already 44 to 263 ms. In `sieve-crowd` it rose to about 2 s, and 20 to 206 of the others' deliveries were refused. 1.1.0 did the same in two runs. **On 32 reserved cores all four attacks held, in three runs of three** of f6cb36ff: a delivery's p99 was 25 to 77 ms, and none was refused. 1.1.0 failed one of its three there, on a noisy host. |

Not run: the three `size` scenarios, the rebuild at 13 KB/s, the fleet, the 1,500 logins, the runs of test/check with a starved peer or a short lease, the heavy load on tmpfs, and the three silences.

## A fault of the lab's
Four more runs of `chaos` ended at the power cut, as the side got an I/O error at its start. Any process that makes a mount namespace keeps the dead file system alive, and mounting the same image brought it back.
The lab now goes on with a copy of such an image: `TestAVolumeComesBackThoughAnotherNamespaceHasItMounted`.
