# L46: a side that restarts holds deliveries until it has linked

**Fixed.**

- **Found by:** `twinlab bench herd --event stop`, once that also started the side again.
- **Showed:** the longest wait of a delivery in a planned restart was 730 ms on a link of 80 ms.
- **Cause:** the ports opened as soon as the store had. A side with no link answers nobody in its first lease, so the MTA waited here though the peer would have taken its mail.
- **Fix:** the clients' ports stay closed until the link is up, an attempt has failed, or a second has passed ([a gradual stop](../a-gradual-stop.md)). The same run then gave 174 ms.
- **Test:** `TestARestartedSideIsLinkedWhenItsPortsOpen`.
- **Left:** beyond a round trip of about 150 ms the link takes longer than that second, and deliveries wait for the rest.
