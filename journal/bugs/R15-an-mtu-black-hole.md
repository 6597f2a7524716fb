# R15: an MTU black hole was much worse than a cut link

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** with packets over 1,420 bytes dropped, the link ended and returned every 8 s. In 70 s, 208 commands waited over 3 s, up to 8.1 s, and messages had up to 8 UIDs, with all clients on one side.
- **Cause:** handshakes, heartbeats and short facts are small. So each new link listed the peer's mail, kept its readers waiting until a connection had been silent for four leases, and then withdrew it.
- **Fix:** a connection that times out for 1.25 s while others get on ends the link. Each connection of the next must first carry a full packet both ways, and status names the MTU while none can. See [the design](../stuck-connections.md).
- **Test:** those marked `Bug R15`, and `twinlab scenario network --fault mtu`.
- **Left:** mail that was listed in the fault's first second, and fetched before its body came, gets a second UID. Behind a TCP proxy the first link still takes 8 s to end.
