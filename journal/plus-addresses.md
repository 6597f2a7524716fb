# An address with a `+`, beside a database that doesn't answer

`smith+jones@` is Smith's detail, unless the database has a row of that name. A side asks before it decides. If no answer came in 2 s, it used to
take the address for a detail, so a new row's first mail, often its password, went to Smith. A review of 43dbbf6a found that by reading, and
`TestANewRowWithAPlusIsNobodysDetailWhileTheDatabaseIsAway` shows it on real servers. But known accounts must take mail while the database is away.

| option | a new row's mail | tagged mail in an outage |
| --- | --- | --- |
| Take it for a detail (1.2.0) | goes to Smith | all passes |
| 451 for every detail | waits | all waits, which `TestTheDatabaseHangsAndDiesUnderLoad` forbids |
| 451 unless the detail names a folder | waits | most waits: `+shop` is seldom a folder |
| The same, or the database has denied the address before | waits | only a tag's first use waits |

We took the last. Two things had to be added to it.

- **Denials are on disk,** in `<witness>.details`, as 8-byte hashes. That fault test kills a side while the database is dead, and then wants a 250 for a tag with no folder.
  An append is not synced, as a lost denial only defers mail. A withdrawal is, and follows any yes, from a question or a listing.
  There are 100,000 at most. When it is full, half are kept, and first those that have had mail again, so a stranger's made-up tags push out none that is in daily use.
- **A listing answers too.** A database that needs over 2 s for each question never denies anything, so a new tag would have waited until the MTA gave up.
  A listing has `timeout`, and denies the addresses that were asked in vain before it began. The MTA's next attempt passes.

A denial is never used while the database answers: that would bring [F14](bugs/F14-plus-in-a-name.md) back.

**What is left.** A row that is added just before an outage, for an address that was Smith's detail before. Its mail goes on to Smith until the database is back.
The sides don't share denials, so a tag that only the other side has seen waits.

## The folder was a hole, and etcd had the same one
The third row's exception stayed in 1.3.0 beside the denials. But Smith chooses his folders, so it gave him Jones's mail ([K115](bugs/K115-a-folders-name-stood-for-the-databases-word.md)). It bought only the first mail for a folder's tag in an outage, and is deleted.

A fleet's side without etcd still had the first row ([KL11](bugs/KL11-without-etcd-a-new-plus-account-was-a-detail.md)). It has the last now, with denials of its own, as either etcd or the database may be the one that is away.
We weighed having `account add` wait for the word of the pair that owns the shorter name, as a lone pair's sides do. That would defer no mail, but rows of a database pass no command, and one cut-off pair would stop the command.
