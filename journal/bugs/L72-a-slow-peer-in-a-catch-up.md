# L72: a slow peer that is catching up holds up accounts that have not changed

**Open.** It is what [Z12](Z12-peer-whose-reads-hang.md) left. The promises listed it as a limit, though a server could avoid it.

- **Showed:** b has served alone and restarted, and its reads take 1.8 s each. A read on a, of an account that neither side has changed, takes 16 to 36 s.
- **Cause:** the read needs b's bid, which comes from b's disk, behind the catch-up's reads. A side cedes from memory only once it is through its queue, as until then the account may be in it.
- **Why it is no limit:** a must not answer before it knows that b acknowledged nothing there (D14). But the queue's names are a few reads, which b could make once, before all others.
- **What a cure needs:** those names in memory, or a filter of them, kept true as b's clients add to the queue; and the same for live marks. A name that is missed shows stale mail, so it needs the simulator first. None of that has been built.
- **Test:** `TestASlowPeerThatIsCatchingUpDelaysNoOtherAccount`, which is expected to fail.

One run of `twinlab scenario slow-disk --when partition` [had a wait of 4.4 s](../checks/bully-and-scenarios.md) just after the link came back. It may be this bug, but that has not been shown.
