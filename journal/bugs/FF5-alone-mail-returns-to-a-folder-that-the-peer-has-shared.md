# FF5: with `--alone`, deleted mail returns to a folder that the peer has shared meanwhile

**Fixed.**

- **Found by:** an independent test of the fixes for OY1 and OY5.
- **Showed:** private mail is deleted from a folder. While the sides are apart, the user shares that folder on b. `undelete --alone` or `restore account --alone` on a put the mail back there, and the guest read it once the sides met.
- **Cause:** a side that is alone distrusted only a folder that it no longer has.
- **Weighed, and not built:** `NAME (recovered)` for every folder while a side is alone. Every such restore would miss its folders, INBOX too, for a grant that is nearly never there. To exempt INBOX leaves the leak there.
- **Fix:** such a message names the readers that its side knew of. Whichever side sees it meet another reader moves it to `NAME (recovered)`, in the step that merges the message or the grant.
- **Left:** a peer with 1.2.0 shows it until the other side's move has crossed. The simulator has no restores, so it doesn't try this rule.
- **Test:** `TestMailThatIsRestoredAloneNeverMeetsAGuestThatItsSideKnewNothingOf`.
