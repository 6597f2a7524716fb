#!/usr/bin/env python3
"""A client sees a new message on side a in a partition, and it is promoted when the sides meet. The client then deletes it by that UID on b.

The message must go, or the command be refused. In the control the client comes back to side a. Both directions are tried.
"""

from harness import *


def story(trigger):
    with Pair() as pair:
        pair.up()
        pair.part()
        uids = {}
        for side in SIDES:
            pair.deliver(side, "u0", mail(side))
            uids[side] = pair.everything(side, "u0")["INBOX"][1][0][0]
        pair.meet()
        for side, other in "ab", "ba":
            with pair.imap(other if trigger else side, "u0") as client:
                client.must("SELECT INBOX")
                replies = client.ask(rf"UID STORE {uids[side]} +FLAGS.SILENT (\Deleted)"), client.ask(f"UID EXPUNGE {uids[side]}")
            stays = side in pair.subjects(side, "u0").get("INBOX", [])
            expect(not stays or not all(reply.ok for reply in replies), f"side {other} said OK to deleting side {side}'s UID {uids[side]}, and the message stays")


main(story)
