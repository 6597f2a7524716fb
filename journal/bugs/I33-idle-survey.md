# I33: an idle server read every account's scripts each hour

**Fixed.**

- **Found by:** [trying odd sources and accounts](../checks/attack-site.md).
- **Showed:** With 200,000 accounts and no client, a side used 5 to 12% of a core, and still did after 4.5 minutes. 50b7ed17 used 1 to 2%.
- **Cause:** The search for scripts that can't run went by the clock, and slept after each account.
- **Fix:** It runs at the start, and when `sieve.global` loses a script, in stints of 2 ms. It now ends within about a minute, and the side is back at 1%.
  The cost: a script that a move, a restore or the peer brings shows in this side's status only once it fails at a delivery here.
- **Test:** `TestAScriptWhoseGlobalScriptIsRemovedShowsInStatus`. The idle cost was measured by hand.
