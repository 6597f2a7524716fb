# OG10: two full sides hid that one had no route, and `host stop` took the other

**Fixed.**

- **Found by:** an independent test of the operator's tools, on real hosts.
- **Showed:** both sides were full, and routers could not reach one. `host stop` took the other, and nobody could log in.
- **Cause:** a side reported only its gravest ailment, and of two with the same ailment either may go.
- **Fix:** it reports all. A side may go only if its peer has none that it lacks itself.
- **Test:** `TestASideIsNotStoppedBesideOneThatHasItsAilmentAndAnother`.
