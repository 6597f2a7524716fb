#!/usr/bin/env python3
"""Apart, each side adds the same names, for two people each. After they meet no password may open the other person's drafts.

Side a adds ann first, and b adds bob first. Each first owner's password is then set again, and the sides meet as b restarts.
In the control the two people have different names.
"""

from harness import *


def meeting(trigger):
    with Pair() as pair:
        pair.up()
        pair.part()
        people = [(side, name if trigger else name + side) for name, order in (("ann", "ab"), ("bob", "ba")) for side in order]
        for side, name in people:
            pair.must(side, "account", "add", address(name), stdin=f"password-{side}\n")
            within(5, lambda: pair.can_log_in(side, name, f"password-{side}"))
            with pair.imap(side, name, f"password-{side}") as client:
                client.must("APPEND Drafts", mail(side))
        for side, name in people[::2]:
            pair.must(side, "account", "passwd", address(name), stdin=f"password-{side}\n")
        pair.stop("b")
        pair.link.heal()
        pair.start("b")
        time.sleep(6)
        print(pair.command("a", "status").stdout.split("\n\n")[0])
        wrong = []
        for home, name in people:
            for side in SIDES:
                if pair.can_log_in(side, name, f"password-{home}", source=f"127.0.0.{random.randint(2, 250)}"):
                    if pair.subjects(side, name, f"password-{home}") != {"Drafts": [home]}:
                        wrong.append(f"on {side}, side {home}'s {name} reads the other's drafts")
        expect(not wrong, "; ".join(wrong))


def story(trigger):
    for _ in range(6 if trigger else 1):  # it takes one side's round to end before the other's begins
        meeting(trigger)


main(story)
