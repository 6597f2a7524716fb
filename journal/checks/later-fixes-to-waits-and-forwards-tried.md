# The later fixes to waits, forwards, routers and volumes, tried

A model that wrote none of them read the fixes of RQ1, RQ2, CR7, CR8, DD5, RD7, AV1 to AV4, AV6, AV7 and CV5, and tried them on real processes, at 7882c285 and 8cff5ce2. The cores were busy.

## Finds
| id | rank | what goes wrong | in 1.3.0 |
| --- | --- | --- | --- |
| EV1 | 1 | Mail that is forwarded to two users who forward to each other ends in no mailbox. Its script holds at 8cff5ce2. | no |
| EV4 | 2 | The same ring in the operator's script still loses it. | no |
| EV3 | 2 | The operator's redirect drops a second forwarded message that has no Message-ID and looks the same. | no |
| EV2 | 3 | A router that stops goes on passing a near client's commands, and cuts one at the end of the drain. An APPEND may be saved with no answer. | yes, and more often |

EV1, EV3 and EV4 came with AV1's fix, and EV2 with AV2's.

## What held
| fix | what was tried | result |
| --- | --- | --- |
| RQ1, RQ2, CR8 | Listings of over 4,000 messages on both sides, beside deliveries that make folders, STOREs and MOVEs to a shared folder. 34 freezes and one-way silences of 0.3 to 1.1 s, in two runs, one with a peer of 1.3.0. | 3,048 listings, 4,379 deliveries and 623 moves. No listing had a lower highest UID or modseq than an earlier one on either side. Nothing was renumbered, lost or doubled, and the sides ended the same. |
| CR8 | Listings of over 8,000 messages beside a silent, cut or frozen peer. Then the listing side lost its disk. One run each. | None of 1,273 new UIDs that were shown was used again. No message, and none of 1,417 flags that were shown, was lost. |
| RQ1, RQ2 | Their scripts. | Waits of 0.25 s and 0.0 s. |
| CR7, DD5 | A rebuild of 5,000 messages under deliveries to both sides, cut five times, with one kill. A client opened INBOX on the new disk at each cut. | It was refused four times, and then shown all. 3,082 deliveries each ended once, and the old mail kept its UIDs. |
| RD7 | The sides swapped, an undelete on both, equal APPENDs and COPYs, and mail sent again after the window, also with the window then raised. | 6 of 6 cases ended with the right count. 1.3.0 doubles the first. |
| AV1 | Its script, at 8cff5ce2. | It holds. |
| AV3, AV7 | A change after an upgrade, with kills, with both sides stopped, and plain restarts. | New UIDVALIDITYs for each change, and none for a restart. AV7's own script was not run. |
| AV4 | A lock on one side only, a restart and a drain. Also a locked account that is removed. | The drain waits and says why, mail goes on, and a second lock ends the wait. A removed account holds up no drain. |
| AV6 | Bad tokens for known, unknown and no names, good ones after those, and bad passwords. | Each refusal took 1 s, whoever exists. Good tokens took 0.01 s. |
| CV5 | The sides swapped, a restart before the mount, and a damaged volume that returns before the peer's does. | All 40 messages were readable in each. In the last they kept their UIDs. |

## Tests that changed
| test | verdict |
| --- | --- |
| The mutation "lodging what was only shown" | It follows a rename, and is as strict. |
| `joinCopies` in the simulator | It follows a new argument. It passes no bound, so the simulator's rehearsal doesn't play CR7's slices. |
| The known scripts of RQ1 and RQ2 | Rightly deleted: both hold. |
| `TestAPairLocksAnAccountWhileTheDirectoryIsAway` | Stricter for moves. It no longer checks that status's warning ends, but the move's end shows that the stopgap has gone. |
| `TestAPublicNameNeverShowsOtherMailUnderOneUIDValidity` | Stricter. |
| The router's mock side | It now ignores half a line, as a server does. AV2's test has only one command, so it misses EV2. |
| AV1's test | It demanded EV1's loss, and was rightly changed. It still demands EV3's and EV4's. |

## Claims beyond the code
- `leave` in internal/frontend/proxy/session.go says that it "passes no more commands on", and fleet.md that a session ends "after its present command" (EV2).
- sieve.md says that mail which comes back is kept. It doesn't say that the operator's script drops a later copy (EV3, EV4).
- AV1's page, as first written, says that only a user's mail with no Message-ID is kept.

## Seen, and leads
- A public account that is added while the sides run is noted only within a minute. When b was killed in that minute and started with another one, it showed other mail under the cached UIDVALIDITY (one run). That is too contrived for a find.
- Since EV1's fix, a second forwarded copy passes a user's `redirect :copy ...; discard;` and lands in INBOX (one run). The manual now says so. 1.3.0 discards it.
- By reading, an upload that pauses for 2 s, or is pipelined behind another command, is still cut by a router that stops.
- By reading, DD5's worker waits for its turn with no hurry, even if a client comes meanwhile, and that client's steps now do no slice.
- By reading, `noteShown` comes before the stand-in has answered. If that wait fails, a later look of the same pipelined batch may skip it.
- Not tried: DD5, CR7 and CR8 at their full sizes, a stand-in on a third machine, and a stopgap lock that is set in a move's freeze.
