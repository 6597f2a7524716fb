# Cures that cost more than their bugs

Each of these bugs is left over from a fix, and a review had named a cure. Each cure but the last was tried in its simplest form, and none was kept.

| bug | cure | what came of it |
| --- | --- | --- |
| A message whose body had not crossed at a cut is hidden, and gets a new UID. | On a link, show no account before its bodies are here. | Behind 100 messages of 100 KB at 10 Mbit/s, a STATUS took 8.3 s on the fake clock, where it takes 22 ms. That is in every catch-up, and the bug needs a second cut. |
| [K9](bugs/K9-withdrawn-uid-returns.md): a UID that only a lost machine had withdrawn comes back. | Withdraw no agreed UID while apart. | The FETCH of a damaged message is never answered, so the stories of withdrawals hung. A syncing client stops there for the whole outage. |
| [Y4](bugs/Y4-second-renumbering.md): hidden mail gets a third UID on a copy-only link. | Keep it hidden until the sides join. | The simulator's seed 3 fails: mail that is on the disk stays unseen while the network is bad. That is one of its mutations. |
| An account that is set aside is served by neither side. | One side serves it as if it were alone. | 7 of 600 seeds failed, as a delivery went by records that were out of date. The other side still takes mail, and that can't cross. |
| [S56](bugs/S56-a-verdict-that-never-crosses.md): outside a rebuild, a report and its verdict must cross on one link. | Any follower that has shown nothing reports only how far it has got. | 181 of 600 seeds failed, most with digests that differ. Its views may have numbers of its own, which the leader then never takes back. |
| [R22](bugs/R22-a-restart-forgot-a-bad-network.md): if both sides restart at once, they forget a bad network. | Store that. | Not built. It would save one join, and so at most a UID. If the network was repaired meanwhile, both sides would show stale mail for 5 s. |

S56 was later cured [another way](joins-that-resume.md).
The third UID of mail that is crossing at a cut has [its own attempt](bugs/R11-three-uids.md).
