#!/usr/bin/env python3
"""A lost disk leaves a moved message twice: in u0's INBOX and in u1's Team. Later the sides are apart, and both users tidy up.

On side a, u1 expunges the spare. On side b, u0 moves its own message to Team. Nobody has deleted that one.
In the control u1 expunges nothing.
"""

from harness import *

OTHERS = f"Shared/{address('u1')}/"


def move(pair, side, source, target):
    with pair.imap(side, "u0") as client:
        client.must(f"SELECT {source}")
        return client.must(f"MOVE 1:* {target}")


def leave_in_both(pair, count=1):
    """Side b hears of the copies that a MOVE has made, and not that the originals have gone."""
    pair.deliver("a", "u0", *(mail(f"m{i}") for i in range(count)))
    with pair.imap("a", "u1") as client:
        for folder in "Team", "Old":
            client.must(f"CREATE {folder}")
            client.must(f"SETACL {folder} {address('u0')} lrswite")
    pair.settle()
    pair.part()
    with pair.imap("a", "u0") as client:  # a backlog, so that this account crosses last
        client.must("APPEND Drafts", mail("draft"))
        client.must("SELECT Drafts")
        for _ in range(13):
            client.must("COPY 1:* Drafts")
    move(pair, "a", "INBOX", OTHERS + "Team")
    pair.link.narrow(1)
    pair.link.heal()
    with pair.imap("b", "u1") as client:
        if not within(90, lambda: client.count("Team") == count):
            raise Broken("the copy did not cross")
    pair.part()
    pair.link.narrow(None)
    with pair.imap("b", "u0") as client:
        return client.count() == count


def lose_disk(pair, side):
    pair.kill(side)
    shutil.rmtree(pair.data(side))
    pair.data(side).mkdir()
    pair.start(side)
    pair.link.heal()
    if not within(10, pair.all_well):
        pair.command("b", "loss", "acknowledge", "--yes")
    pair.settle()


def story(trigger):
    with Pair() as pair:
        pair.up()
        if not leave_in_both(pair):
            print("the deletion crossed before the cut, so this run shows nothing")
            return
        lose_disk(pair, "a")
        pair.part()
        if trigger:
            with pair.imap("a", "u1") as client:
                client.must("SELECT Team")
                client.must(r"STORE 1 +FLAGS (\Deleted)")
                client.must("EXPUNGE")
        move(pair, "b", "INBOX", OTHERS + "Team")
        pair.meet()
        time.sleep(3)
        for side in SIDES:
            places = [f"{user}/{name}" for user in ("u0", "u1") for name, has in pair.subjects(side, user).items() if "m0" in has]
            print(side, places)
            expect("u1/Team" in places, f"the message that nobody deleted is not in Team on side {side}: it is in {places}")


main(story)
