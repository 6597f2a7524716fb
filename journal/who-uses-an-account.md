# Who uses an account

## The problem, and how we knew
Once [deliveries waited for no lease](deliveries-wait-for-no-lease.md), changes still did, and so did each read of new mail: up to 2 s, for a third of the changes in the next seconds.
They wait because the peer's clients might see the account as it was, or other UIDs. But most users have all their clients on one side.

## What we built
**A side declares its *interest* before it shows or changes an account** ([use.go](../internal/core/protocol/use.go)). The answer comes from memory, behind all earlier notices.
Each link begins with the interest at the account's home, which gives it up in that same answer if it has had no client. Otherwise a side gives it up a lease after its last client, once the peer has all that it has shown.
An open session keeps it, and declares it again on each link. A peer of 1.2.0 counts as using every account.

**Beside a silent peer that has no interest, a side goes ahead** ([solo.go](../internal/core/protocol/solo.go)). A leader needs no receipt. Any other side *parts*: it ends the account's sitting, as if it had set that aside,
shows its own view under its mark, and wins the next election. Nobody is alone, and the peer can show nothing until it has heard all that.

| instead | why not |
| --- | --- |
| Only skip the notice, as first proposed. | That helps the leader alone. Half of a side's users are in accounts that it follows, or that have had no election. |
| Seize the lead, in a new term. | A higher term means a yield to its receiver, and a bid may be crossing. After a reset there is no term at all. Ending the sitting was there already, and the simulator knew it. |
| No side has an interest until it declares one. | Both sides would then wait, for every account that has been idle on this link. |
| A short lease for accounts without an interest. | It spares the round trip, but the other side must then wait that lease out. |
| Go solo between the end of the held lease and the end of the silence too. | The peer may be alone by then. That gap, a sixteenth of a lease and a round trip, is the longest wait that is left. |
| Answer for a new folder, script or right without a receipt too. | The peer's deliveries go by those, and it may not have found us silent. So they still wait out the lease. |

## Does it cause more promotions?
[A model](who-uses-an-account.go.txt) plays each scenario under the old rules and the new: every length and direction of a break, both phases of the heartbeats, either leader, and a client on each side at any moment or never.
It is a model of the timing alone. That no look is stale, and no UID changes without a split brain, is the simulator's to check, on the real code.

| | scenarios | promoted, 1.2.0 | now | only now | only then |
| --- | ---: | ---: | ---: | ---: | ---: |
| one break, as first built | 914,112 | 252,735 | 253,369 | 2,053 | 1,419 |
| one break | 914,112 | 252,735 | 252,259 | 1,603 | 2,079 |
| a second break before the join | 3,656,448 | 2,085,840 | 2,081,132 | 58,298 | 63,006 |
| a side dies in the break | 2,742,336 | 238,392 | 238,392 | 79,464 | 79,464 |

We had guessed "none more", and were wrong. An answer that comes sooner leaves a mark in cases where the old rules would never have answered. In one break, that takes a one-way cut which ends within a heartbeat of the lease,
and a client of the same folder on each side. So a side now waits a heartbeat after the goodbye of a peer that can't hear it, which is the difference between the first two rows.
Others are saved, as a leader no longer raises its mark for a client that has failed over to it in vain. In each family there are no more in all, and there is none if the clients keep to one side.

If a side without an interest waited a heartbeat more after *every* silence, one break gave 0 more and 24,814 fewer. But each user who fails over would wait 250 ms longer, and two faults would still give some. We didn't build that.

## Counted on whole servers
`bench failover` counted a quarter more promoted UIDs than with 1.2.0, all of users with clients on both sides: 1,091 against 896 over all events, 376 against 289 in three cuts, and 1,009 against 797 in three fast flaps.
**These rules are not the cause.** The benchmark counts the old UIDs that clients fetch, and they now fetch more of those *after* the promotion.

[A story](one-schedule.go.txt) offers both releases the same mail, looks and changes on the fake clock, over 90 accounts. Its MTA has either no limit, or connections for half a second of mail. These are the promoted UIDs of eight seeds:

| | no limit: 1.2.0 | now | limited: 1.2.0 | now |
| --- | ---: | ---: | ---: | ---: |
| a cut of 4 s | 271 | 271 | 251 | 271 |
| deaf | 307 | 308 | 266 | 308 |
| mute | 270 | 272 | 246 | 275 |
| a reset | 318 | 275 | 316 | 273 |
| a cut of 2.3 s | 75 | 74 | 45 | 74 |
| mute for 2.1 s | 70 | 70 | 39 | 70 |
| all | 1,311 | 1,270 | 1,163 | 1,271 |

So at one schedule no more is promoted. With a limit 1.2.0 takes less mail in its stall, and mail that waits in the MTA has no UID to lose.
**We took that for the whole cause, and were wrong:** with connections for all of the stall, the benchmark still counted 290 against 394. So we noted when each UID was fetched, in four cuts of 4 s. Each row is one run, on busy cores:

| | in the cut | in the next 1.5 s | later |
| --- | ---: | ---: | ---: |
| 1.2.0 | 151 | 83 | 23 |
| now | 167 | 72 | 104 |
| with no interests, and no peer ever silent | 169 | 68 | 127 |
| now, without the fix of CY11, on idle cores | 139 | 52 | 6 |

Since [CY11](bugs/CY11-a-deletion-by-a-dropped-doubles-uid-did-nothing.md), a session that can't yet be told of a promotion's expunge is not told of the new UID either. So its next `UID FETCH *` still gets the message under the old one, and the benchmark counts that.
We didn't count flaps apart: the story's promote nothing with either release, as it has no TCP to back off.
In the story, users who keep to one side, or fail over, lost UIDs only in a mute cut, and to [MU1](bugs/MU1-mail-without-its-body-in-a-one-way-cut.md): 163 then, and 169 now.
On the busy cores the benchmark also counted some for users who fail over: 13 with 1.2.0, 35 now, and 21 without these rules. On quieter ones it had 0 to 4. We did not trace them.

[Another story](breaks-of-a-lease.go.txt) looks for the model's cases, in 18,000 scenarios: breaks of 1.7 to 2.3 s, each way, at ten phases of the heartbeats. In two runs 1.2.0 promoted in 11,077 and 11,094, and this release in 11,055 and 11,091.
The releases differ in 131 and 250 scenarios, and two runs of one release in about 200. So one break shows no difference, though one as rare as the model's could hide in that.
**Two faults do:** a side that goes solo and dies within that lease costs a promotion that 1.2.0 spares. That is [SO1](bugs/SO1-a-side-that-went-solo-and-then-died.md), and is open.

## What it gains, and costs
The longest wait in ms on the survivor, by `twinlab bench failover --round-trip 20ms --packets --mean 4000`, with [the same load](deliveries-wait-for-no-lease.md#what-each-gains). Each is one run.

| users who keep to it: read; change | kill | stop | cut | deaf | mute | slow flap |
| --- | --- | --- | --- | --- | --- | --- |
| 1.2.0 | 1,844; 1,894 | 1,665; 1,951 | 1,425; 1,897 | 1,752; 2,030 | 2,211; 2,306 | 2,413; 2,323 |
| before this change | 1,683; 1,913 | | 1,641; 1,933 | | | |
| now | 212; 190 | 211; 211 | 184; 274 | 193; 288 | 163; 272 | 1,138; 1,045 |
| with a third machine | 169; 135 | 158; 163 | 174; 189 | 203; 194 | **1,457**; 158 | 1,451; 1,126 |

When the side isn't heard, two runs of four had a read of over a second, as it listed a message without its body: [MU1](bugs/MU1-mail-without-its-body-in-a-one-way-cut.md).
In a fast flap the longest read was 0.2 to 3.4 s in six runs, against 0.3 to 2.0 s in four of 1.2.0. In the worst that we traced, TCP had backed off on the control connection.
The table is from before the server asked whether late answers are only queued. Since then a mute cut holds deliveries and changes for up to 0.6 s: [MU2](bugs/MU2-a-deaf-peers-backlog-passes-for-a-queue.md).

- Users who fail over wait 1.8 to 2.2 s, as before. But all of them do now, where a read of unchanged mail used to go on under the held lease.
- So does a user whose first session on this link begins after the failure, on the side that isn't home.
- That first session costs a round trip at ordinary times too, and so does an operator's command or an autoexpunge there.
- In a flap the held lease runs out while the link lasts, and then these users wait like all others.

## What the simulator found
Only calls that overslept: one that waited as the peer gave up its interest, and one that waited for a receipt as a young link's lease ended.
