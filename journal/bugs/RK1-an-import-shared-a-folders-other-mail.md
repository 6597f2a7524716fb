# RK1: an import shared mail that the source's folder never had

**Fixed.** Rank 2.

- **Found by:** [a run of leads that had only been read](../checks/leads-on-accounts.md).
- **Showed:** A user had private mail in a folder here. The source then got a shared folder of that name, new or made again. The next import let the guest read that mail.
- **Cause:** L20's fix asks whether this is the folder that the import went into, and not whether it had other mail by then.
- **Fix:** A folder that keeps mail when it begins to follow a source's folder is marked, and an import then only takes rights from it. A note says so.
  A default folder's first import is exempt: INBOX is the same folder, whatever came before.
- **Weighed:** A field for the mark. A peer with 1.1.0 would drop it, and the sides' facts differ. So it is a value of `Arrival.Folder` that no folder has, to which that release gives no rights either.
- **Cost:** Such a folder's new rights must be given here, as after a source has changed the UIDVALIDITY of one that is in use. Its rename may change its UIDVALIDITY.
- **Test:** `TestAnImportSharesNoMailThatAFolderHadBeforeItsSource`.
