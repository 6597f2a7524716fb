# A test of the fixes to hosts, the healer and full disks

On real processes, at ca980717 and e6f597d8, beside release 1.3.0. It covers ill sides (9708c0dd), settings on trial (5204b779), the off-site copy (d52707dd), revocation (b6dc710f), the reserve and the outbox (d790ba8a, 60182def). VT5's fix (a56aff4f) was only read. Most fleets had a grace of 6 s, and all ran their sides as children, not under systemd.

## Finds
| id | rank | in 1.3.0 | what goes wrong | shown |
| --- | --- | --- | --- | --- |
| HV1 | 2 | no | A drain unseats a full side that is ahead of its peer, if the stand-in was full too. 142 of 310 messages vanish, and come back one by one under new UIDs. | 2 of 2 |
| HV2 | 3 | no | `fleet restart` stops at the first host when it is to raise a full pair's `disk_budget`. | 3 of 3 |
| HV3 | 2 | yes | A pair that mail has filled on both sides can't be drained, though the page says to. | 3 of 3 |
| HV4 | 3 | no | One empty host without the certificate has any change of settings taken back, and stops `fleet restart`. | 2 of 2 |

Each control held.

## What held
| tried | outcome |
| --- | --- |
| `fleet upgrade` from 1.3.0 under deliveries, with two pairs on five hosts; then a drain or a move, and a crash with its healing | 3 runs; all 18,105 acknowledged messages on both sides, once each. Two runs also changed settings while mixed, and restarted the fleet. One had its volumes on the system disk. |
| `ok-to-stop` on a sound pair under load, some of it on lines of 60 Mbit/s | 240 of 240 agreed |
| A side that mail fills, beside a peer with room | the peer's stop was refused in 35 of 35 looks, once it had fallen behind; the full side's was allowed |
| The follower by a pair's name, through a crash, a revocation, new keys, a drain, a restore of etcd and a move | a second behind after each. No restore was made from the copy. |
| A pair removed and added again; a host that never reported, revoked, removed and joined again; then new keys | all worked |
| A seed whose host was away while both sides were drained | wiped, with no false page |
| A side at its ration, each side in turn | reading, POP3, `\Deleted` and EXPUNGE work; the peer refused none of 102 commands |
| 1.3.0's outbox of 35,000 changes, upgraded with six kills in the start; the peer returns on 1.3.0 | the same counts and numbers on both sides |
| The scripts of LX1, LX6, LX7, FH2, FH5, FH10, FH15, PB1, PB3, GK1, GK3 and XS1 | 12 of 12 hold |

## Tests and judges that changed
| which | verdict |
| --- | --- |
| healsim's `checkStep`, "hasty" | **Loosened.** It excuses the replacement of any ailing side on a draining host, whichever side has the mail. That is HV1. `checkSpared` runs at stops and retirements, and not at such a seating. |
| healsim's `Illness` (new) | Any page counts as an answer, also one whose advice can't work (HV3). |
| healsim's `judgeWhole` | Follows a change on purpose: an orphaned seed may stay, but only with its page. |
| healsim's `wipe` | Stricter: it judges whole seeds too. |
| `TestStorms`, and the healer's mutations | As strict; six more mutations. |
| `TestARebuildFromASideThatLacksAVolumeEndsWhenThatIsBack`, and VT5's story | Stricter. |
| `TestARecoveryLosesNoMailToOneFailedRead` | Rightly follows reads at offsets. |
| reserve_test.go (new, and changed in e9308c05) | Follows the larger grace. Its MOVE to Trash went from the whole folder to 500 messages, which is weaker. |
| fate_test.go, unconfirmed_test.go | The removed lines look like changes of signature. They were not read in full. |

## Claims beyond the code
- ill-hosts.md: "A side may be taken away only if its peer can serve alone, and is not behind", and `mayLeave`'s "A retirement waits for the backlog by itself" (HV1).
- ill-hosts.md: a full side is replaced "on a drain or a move" (HV3). One with its peer's ailment may stop, but `fleet restart` doesn't get that far (HV2).

## Leads
- "Full" comes and goes on a disk that mail has filled: it changed five times in 25 s. Each change begins the grace again, so `ailing` may never page with a grace of minutes. Status also said OK 12 s after such a pair had deferred 3 KB.
- By reading, HV1 needs no full disk: one damaged message, or no route, will do. So might a peer in a rebuild.
- Two sides with different ailments can neither be stopped nor drained.
- A write to etcd that takes longer than `vouchFor` ends the heartbeat, and each new heartbeat asks for another report. A slow etcd may thus make every host silent.
- A tender now reads a seed's state on the data disk. If that hangs at an agent's start, the host may never report.
- `pair add NAME` and `pair remove NAME` delete any etcd user of that name that was made by hand.
- A follower by name exits if etcd is away at its start (seen once).
- VT5's fix leaves out, on purpose, a peer that lacks an outage's bodies. A volume that dies in that catch-up may have the only copy.
- The trial of settings under systemd: if the launcher itself exits with 1, that would pass for a refusal.
