# Leads on accounts that had only been read

[An earlier check](attack-testers.md) and [the page on rows that are made again](../rows-made-again.md) left these. Each was run once on real processes.

| lead | what was run | outcome |
| --- | --- | --- |
| Commands apart give a membership back. | Side a removed a member. Side b set a quota, added or removed another member, added the same one, locked and unlocked, or removed and restored the mailbox. | The member stayed out, by [KN1's fix](../bugs/KN1-a-new-quota-brings-a-member-back.md). |
| They share a key. | Both sides added one shared mailbox, with different members. | It is one mailbox with both sides' mail. Each side lets in the members that it was given, and status warns. For passwords, see [Q7](../bugs/Q7-a-new-machine-reused-a-key.md). |
| They forget a former name. | A rename on each side. | Both are refused. |
| A side without the database ignores its peer's hold. | One row got another id, and one was deleted, while the linked side b was cut off from it. | Side b deferred both and let neither in, by [CN13's fix](../bugs/CN13-a-side-without-ldap-took-a-changed-password.md). |
| An import gives a folder in use another's rights. | Folders were made, made again or swapped at the source. | It did: [RK1](../bugs/RK1-an-import-shared-a-folders-other-mail.md). |
| A command on a stale side reaches a former owner. | `export` on a side that had missed a name's reuse. `import` was not run. | The reuse needs `declare-gone`. The side that was declared gone exports the old mail while it is cut off, and says that it acts alone: D29's limit. In reach of its peer it never did, from its start on. |
| Sides apart name an entry differently. | The order of its addresses changed between their listings. | They do: [RK2](../bugs/RK2-sides-apart-give-an-entry-two-mailboxes.md). |
| A side that is apart misses a row's deletion and return. | The row came back with another id, or with none, while side b was down. | Side b held both. With `names_never_reused` and no ids its input is that of a new password, so it can't know: D29's limit. |
