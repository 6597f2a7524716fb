# admit: admitting a machine undid its deletions, flags, revocations and locks

**Partly fixed.** What shuts somebody out is kept. Deletions and flags are still dropped, on purpose.

- **Found by:** a check of the stated limits against the promises.
- **Showed:** a rolled-back side acknowledged all four, and was admitted. The guest could read again, and the locked user could log in.
- **Cause:** an admitted machine handed over only its mail, as it may be [a drill's](../spares.md).
- **Fix:** the host repeats its revocations of rights, legal holds, locks, denied services and revoked app passwords, unless a later command has undone them. None destroys anything. The machine's log counts what each account drops.
- **Not built:** a way to keep the rest. A drill's deletion or script would reach production, and a snapshot's tombstone may name another message.
- **Left:** a new password and a removed member are dropped too. A host that runs 1.1.0 keeps nothing but mail.
- **Cost:** a drill's lock or hold reaches production, if that machine is admitted.
- **Test:** `TestAnAdmittedMachinesLocksHoldsAndRevocationsStay`.
