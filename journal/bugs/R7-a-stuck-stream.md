# R7: a stream that is stuck makes clients wait

**Open.**

- **Showed:** while TCP backs off on the connection for rounds alone, a client whose side has had a notice waits for all of that: 6 s, and 8 s at most.
- **Cause:** heartbeats have their own connection, so the link lives, and nothing acts on a stuck one before four leases.
- **Fix:** none is in the tree. The review tried sending unread frames again beside the signals. With 64 KiB of them that ended narrow links (`TestBugZ9...`). With 4 KiB both tests passed, on the fake network only. We did not take it or try it again: it covers neither long messages, bodies nor a stuck control connection, and real flapping stalls those too. It also defeats `holdUpAllButSignals`, by which the tests of several losses keep facts from crossing, so they would pass with no fix. Counting the stream as silent would turn the wait into stale folders and new UIDs.
- **Cost:** none.
- **Test:** `TestBugR7...`, expected to fail.
- **Left:** all of it. The 4 KiB detour is the fix to try, once the rig can hold back facts by their content.
- **Attack:** the detour was weighed again, and not built. If it began after a lease, and not half a second, it would spare K11's test and the others that hold up a link for 1.5 s. But 4 KiB is some twenty messages, so under load it would cure the test and not the wait. To reset the link and make a new one at once would cover every connection, with nobody alone, but costs a link.
