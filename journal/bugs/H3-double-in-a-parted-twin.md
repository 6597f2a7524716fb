# H3: a merge that was taken back showed a double, and deleting one copy took both

**Fixed.**

- **Found by:** the simulator.
- **Showed:** in the simulator, seed 560035800. Side a poured a delivery out of a twin, and back when it heard that b had renamed that. b's copy of the same delivery had come there meanwhile, so a showed both.
  The user deleted one, b dropped the other as a retry, and the mail was gone.
- **Cause:** doubles were looked for when a twin was poured, but not when that was undone.
- **Fix:** both sides look then too.
- **Cost:** none.
- **Test:** `TestAMergeThatIsTakenBackShowsNoDouble` (`merge`).
- **Attack:** it held in the random histories of [E3](E3-drop-of-the-last-copy.md), where either side renames its twin.
