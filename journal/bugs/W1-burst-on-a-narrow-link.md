# W1: behind a burst on a narrow link, every account's clients wait

**Partly fixed.** The wait is usually shorter, and still over 3 s.

- **Found by:** one of us, in fixing N10.
- **Showed:** at 16 KB/s with one queue, a thousand deliveries at once made a listing of another account wait 22 to 28 s. If the sender dies meanwhile, its peer's clients wait until the queue is empty.
- **Cause:** leases cross behind the burst. Since [N10's fix](N10-a-burst-ends-a-narrow-link.md) the link stays for as long as bytes come, where it used to end after 6 s.
- **Fix:** new work is paced by what the peer has read, as N10's page says. In 14 runs the same listing took 6 to 32 s, with a median under 7; before, 11 to 28 s, with one of 24. One further run took 43 s, so the worst case is no better.
- **Cost:** see N10.
- **Test:** `TestABurstOnANarrowLinkDelaysNoClientOfAnotherAccount`, expected to fail.
- **Left:** a calm link is not measured, so the first 128 KiB of bodies are pushed in the hope that it is wide. Here they take 8 s. Less would cost every larger message on a wide link a round trip, and was not tried. After that, a second of new work each way and one body make a round trip of about a lease, so leases come and go.
