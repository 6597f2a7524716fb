# A lone side listens for its peer after a pause

**Problem.** A pause put off *becoming* alone, but a side that was alone already stayed so. Its peer could start, find nobody, and serve. The side then woke and answered from old records, with the peer in reach ([RE1](bugs/RE1-a-lone-side-is-stale-after-a-pause.md)). A new disk had a wait of its own, by the plain clock, with the same mistake ([RE3](bugs/RE3-a-new-disk-counts-its-pause-as-silence.md)).
But to itself, a starved side looks like one that is paused every few seconds, and if its peer is really gone it must serve.

| option | why not |
| --- | --- |
| End being alone at each pause. | A side that never runs for a whole lease never serves. And being alone also gives a starved greeting its leeway, and decides who leads. |
| Count a lease of running time, across pauses. | A second pause, late in that wait, leaves almost none after it. |
| Count only pauses of over a lease. | A partition can heal in a shorter one, and starvation with longer ones still serves nothing. |
| Serve once a dial has failed. | A failed dial is no answer, and a start doesn't go by one either. |

Those were thought through, and not built. One thing was built, and taken out: counting a hung disk as an absence. A full disk hangs too, and the only side must then still let mail be read (`TestTheOnlySideStaysReadyWhileASyncWaitsForRoom`). Such a side takes no link, so it is apart, as in a partition.

**Chosen** (`protocol/absence.go`). The side stays alone for every other rule, but admits nothing on that ground while it listens. That lasts a lease after a start, a pause of over half a lease, or a suspend.
From the third absence in quick succession the wait halves each time, down to half of the time for which the side last ran, or a 32nd of the absence if that is more. A handshake gives the whole wait back, as the peer is then in reach.

**Cost.** A lone side's clients wait 2 s longer after each pause. New mail for INBOX doesn't wait, once its recipient is accepted.

**What is left.** A side that is starved, as above, may answer before a peer that has just come back has shaken hands. It has then listened in vain for half of its spell. One that runs for less than a 32nd of the time serves nothing.

**The check.** The simulator's `Unheeding` fails a call that is admitted alone just after a pause. Its first form took the request's age for the pause's length, and so failed seed 973 for a pause of a quarter of a lease.
