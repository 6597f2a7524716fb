# UP6: an import gave the rights that Dovecot's global ACL file takes away

**Fixed.**

- **Found by:** an independent test of imports.
- **Showed:** with `guest lrswite #guest l`, the guest could read the folder here.
- **Cause:** `#guest` was taken for another user.
- **Fix:** a global entry narrows the folder's own for those whom it covers (to replace them was [FB5](FB5-an-import-gives-the-master-users-rights-to-a-namesake.md)), and a negative one denies. If a negative or global entry names nothing that we understand, the folder gets no rights, with a note.
- **Cost:** a global entry for a group limits everybody, as its members are not known.
- **Test:** `TestAnImportedListGivesNobodyMore`.
