#!/usr/bin/env python3
"""A removed account's shared folders must be closed on a side that was down, and is linked again.

While b is stopped, a domain of 20,000 accounts gets a new quota, and the owner of a shared folder is removed.
The link has 10 Mbit/s. The control leaves the quota out.
"""

from harness import *


def story(trigger):
    with Pair() as pair:
        pair.up(accounts="".join(f"p{i}@big.test:{{PLAIN}}secret\n" for i in range(20_000)))
        with pair.imap("a", "u0") as owner:
            owner.must("CREATE Team")
            owner.must(f"SETACL Team {address('u1')} lrswite")
        pair.deliver("a", "u0+Team", mail("the owner's"))
        pair.deliver("a", "u1", mail("the guest's"))
        pair.settle()
        pair.stop("b")
        pair.link.narrow(10)
        if trigger:
            pair.must("a", "account", "set", "*@big.test", "--quota", "2GiB")
        pair.must("a", "account", "remove", address("u0"))

        pair.start("b")
        if not within(90, lambda: pair.listening("b")):
            raise Broken("b did not start")
        time.sleep(3)
        wrong, team = [], f"Shared/{address('u0')}/Team"
        with pair.imap("b", "u1") as guest:
            if guest.ask(f"SELECT {team}").ok:
                wrong.append(f"a guest reads the removed account's {[subject_of(row[2]) for row in guest.fetch()]}")
            guest.must("SELECT INBOX")
            guest.ask(f"MOVE 1 {team}")
        pair.link.narrow(None)
        pair.settle()
        if pair.subjects("a", "u1") != {"INBOX": ["the guest's"]}:
            wrong.append("the guest's own message has gone into the removed account")
        expect(not wrong, "; ".join(wrong))


main(story)
