"""Apart, a user deletes a message by way of Trash on side b, which then loses its disk. The new disk links before the stand-in has been read.
The user's client is on side b again, and moves the message to Trash and back. The stream's deletion should take it. It stays.

D11: a concurrent move keeps a message "unless it ends where it began". In the control the client is on side a.
"""
from rd_lib import *

DELETE = ["SELECT INBOX", "MOVE 1 Trash", "SELECT Trash", r"STORE 1 +FLAGS (\Deleted)", "EXPUNGE"]


def story(trigger):
    lost, later, due = DELETE, ["SELECT INBOX", "MOVE 1 Trash", "SELECT Trash", "MOVE 1 INBOX"], {}
    with Pair() as pair:
        third = up_with_third(pair)
        do(pair, "a", "CREATE Work")
        pair.deliver("a", "u0", mail("one"))
        until_ok(pair)
        pair.part()
        do(pair, "b", *lost)
        lose_disk(pair, "b")
        third.link.cut()
        pair.link.heal()
        boot(pair, "b")
        time.sleep(6)
        do(pair, "b" if trigger else "a", *later)
        third.link.heal()
        until_ok(pair)
        time.sleep(2)
        for side in SIDES:
            found = pair.subjects(side, "u0")
            expect(found == due, f"status says OK, and side {side} has {found}, not {due}")


main(story)
