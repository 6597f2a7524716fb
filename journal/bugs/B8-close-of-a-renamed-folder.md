# B8: CLOSE said OK, and the mail that was marked lived on

**Fixed.**

- **Found by:** whoever made [the attack on the front ends](../checks/attack-front-ends.md).
- **Showed:** a session marked mail `\Deleted`, and another renamed the folder before the peer had heard of it. CLOSE said OK, and the mail was still there under the new name.
- **Cause:** CLOSE took a folder that had gone for one that was deleted. One with a new UIDVALIDITY has gone too, but keeps its mail.
- **Fix:** if the folder had marked mail at the session's last look, CLOSE gets the BYE and NO that EXPUNGE gets. Otherwise it says OK, as before.
- **Cost:** that BYE also comes if the folder really was deleted.
- **Test:** `TestCloseSaysNoOKWhileItsMarkedMailLivesOn` (`stories`).
- **Attack:** six orders of marking, expunging, moving, deleting and renaming, beside Dovecot. That says BYE in all six. Twinbox does only if marked mail was in a folder that was deleted.
