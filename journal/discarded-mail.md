# What a script discards

An operator's trial of 43dbbf6a moved a mailcow site. Its stock script discards duplicates, and its Dovecot remembers them for a minute. `config from-dovecot` carried the script but not the minute, so another message with the same Message-ID was discarded for a week, with a 250, and `undelete` had nothing.

- **The periods are settings,** and are carried. So are Pigeonhole's defaults of 12 hours and 2 days: a site that sets nothing would otherwise get our longer ones.
- **A discard is a delivery and a deletion in one step,** under an identity of its own, as it already was on a side that is alone. It takes nothing from a side that has kept a retry. It costs a record, and its body for `keep_deleted`; that was not measured. An `undelete` by time returns it with the user's own deletions.
- **With no room** (no `keep_deleted`, half of a hold's limit, or a quota's worth in an outage) a script that is known to be current still discards. To defer would let a stranger's junk fill the MTA's queue.

**Wrong guess:** that a filing with no copies is a discard. A retry is given one too, so for a while every retry was also kept as deleted mail. `TestARepeatIsNewMailOnceTheRetryWindowIsOver` showed it.
