# LR3: restored mail that had to leave a shared folder could be deleted, or shared again

**Fixed.** Found by an independent reading of LR1's fix, and then shown by a test. No release had it.

- **Showed:** a side that was alone restored a message to a folder that its peer had shared meanwhile, so it had to move to `NAME (recovered)`. In an account at its limit of folders, names or UIDVALIDITYs it was deleted instead.
- **Of the same kind:** below a shared folder, the new one inherited that folder's guests, who could then read the mail.
- **Cause:** the folder was made as a Sieve script makes one, which may be refused, and inherits rights.
- **Fix:** it is made outright, with no guests. An account can so pass its limits by one folder for each that it shares, as it can when both sides make folders apart.
- **Tests:** `TestShieldedMailHasAFolderThoughTheAccountIsAtALimit`, `TestShieldedMailsFolderInheritsNoGuest`.
