"""Apart, a user answers a message on a and then expunges it. On b it is moved to another folder, which keeps it.

The control leaves the expunge out.
"""

from harness import *


def story(trigger):
    with Pair() as pair:
        pair.up()
        with pair.imap("a", "u0") as client:
            client.must("CREATE Work")
            client.must("APPEND INBOX (\\Flagged)", mail("one"))
        pair.part()
        with pair.imap("a", "u0") as client:
            client.must("SELECT INBOX")
            client.must("STORE 1 FLAGS (\\Answered \\Seen)")
            if trigger:
                client.must("STORE 1 +FLAGS (\\Deleted)")
                client.must("EXPUNGE")
        with pair.imap("b", "u0") as client:
            client.must("SELECT INBOX")
            client.must("MOVE 1 Work")
        pair.meet()
        for side in SIDES:
            flags = [row[1] for row in pair.everything(side, "u0")["Work"][1]]
            expect(flags == [["\\Answered", "\\Seen"]], f"side {side} shows it with {flags}, though the only change cleared that and set two others")


main(story)
