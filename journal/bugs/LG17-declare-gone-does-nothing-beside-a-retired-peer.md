# LG17: beside a retired peer `declare-gone` says "has noted that", and does nothing

**Fixed.**

- **Found by:** an independent test of a lone pair that loses a disk or a machine.
- **Showed:** after `retire` and `declare-gone`, unknown names and rejected mail still got 451.
- **Cause:** a declaration was skipped beside a retired peer, to spare the jump.
- **Fix:** it is stored as `PeerDismissed`, which makes no jump. Names, scripts and posts go by `PeerWrittenOff`, which is either. Retirement alone doesn't count, as the successor is mostly minutes away, and a bounce is for good.
- **Left:** erasing, and the like, still wait for the successor.
- **Test:** `TestDeclaringARetiredPeerGoneEndsTheWaitForItsScriptsAndMakesNoJump`.
