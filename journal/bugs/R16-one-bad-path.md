# R16: one bad path in four kept the pair apart for minutes

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** with a quarter of all connections dropped by their hash, five runs of eight had no link after three minutes.
- **Cause:** a search needed eleven more good connections at the first try, a chance of 4%, and each failure doubled the next one's timeout, up to 32 s.
- **Fix:** connections take their streams as they come up, and the missing ones are dialled again after 200 ms in which nothing came. See [the design](../stuck-connections.md).
- **Test:** those marked `Bug R16`, and `twinlab scenario network --fault path`.
- **Left:** when a peer on 50b7ed17 is the one that dials, it does so as before.
