"""Side a moves a message to Work, and dies before that has crossed. The client makes the same MOVE on side b.

Later its user deletes the message from Work, by way of Trash. It must stay deleted. In the control it is expunged in Work itself.
"""

from harness import *


def move(pair, side, source, target):
    with pair.imap(side, "u0") as client:
        client.must(f"SELECT {source}")
        client.must(f"MOVE 1 {target}")


def story(trigger):
    with Pair() as pair:
        pair.up()
        pair.deliver("a", "u0", mail("one"))
        with pair.imap("a", "u0") as client:
            client.must("CREATE Work")
        pair.part()
        move(pair, "a", "INBOX", "Work")
        pair.kill("a")
        move(pair, "b", "INBOX", "Work")
        if trigger:
            move(pair, "b", "Work", "Trash")
        with pair.imap("b", "u0") as client:
            client.must("SELECT Trash" if trigger else "SELECT Work")
            client.must(r"STORE 1 +FLAGS (\Deleted)")
            client.must("EXPUNGE")
        pair.start("a")
        pair.meet()
        left = [pair.subjects(side, "u0") for side in SIDES]
        expect(left == [{}, {}], f"the message that was deleted from Work is back there: {left}")


main(story)
