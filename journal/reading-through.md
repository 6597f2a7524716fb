# Reading through

**The problem.** A side may show messages whose bodies are still on its peer. A client's listing would then pull every body whole, one round trip after
another, and give up after 2.5 s.

**What we do.** A command that reads only headers asks the peer for those alone, 128 to a request, as plain text that is not stored. Any other
reads the first body, and orders the next 32. Both go on the urgent track, and wait for as long as the link lives.

| not taken | why |
| --- | --- |
| Fetching from within `Skim` | Its goroutines are shared by all sessions, and must never wait for the peer. It doesn't know whether a command will read past the header, and short listings don't use it. |
| Sending each record's first block | That is 8 KiB of text before compression, where a header is often two, and a long header would still need more. |
| The link's calls | They pass the window, so many listings at once could fill a narrow link's queue, ahead of the heartbeats. |

**Figures**, from `TestOpeningAMailboxBehindABacklogTakesTwoRoundTrips` and `TestAHugeBodyOnANarrowLinkHoldsUpNobody`: two whole servers on a fake clock, at
10 Mbit/s and 80 ms, with a backlog crossing. Ten headers took 101 to 114 ms, and one message of 23 KB 117 to 143 ms.

Large bodies crossed in parts already, and we took that for enough. It needed three more rules, each measured by leaving it out:

| rule | | without | with |
| --- | --- | --- | --- |
| A body that is half sent as backlog becomes urgent when a client asks. | the 50 MiB body | 84 s | 54 s |
| Parts take turns with whole bodies, whatever their rank. | 60 small bodies beside it | 4.7 s | 2.2 s |
| On a narrow link, a body under 2 MiB crosses in parts too. | ten headers beside one of 2 MiB | 2.07 s | 0.12 s |

**Left.** A side whose disk is full can list such mail but not read it, as a body is stored before it is served. A preview of a body, and BODYSTRUCTURE, fetch all of it.
