#!/usr/bin/env python3
"""off-site.md, "A side has died with mail that its peer lacks": after `restore server` its replacement hands that mail over.

Side b takes mail apart, and dies when only the records have crossed. The trigger: another user then deletes a message on side a.
"""

from bk_lib import *


def story(trigger):
    with Pair() as pair:
        pair.up()
        follower, subjects = Follower(pair).start(), [f"m{i}" for i in range(8)]
        pair.deliver("a", "u1", mail("unrelated"))
        pair.settle()
        pair.part()
        pair.deliver("b", "u0", *(mail(subject, 200_000) for subject in subjects))
        follower.catch_up()
        pair.link.narrow(0.3)
        pair.link.heal()
        if not within(30, lambda: "only bodies are left" in pair.command("a", "status").stdout):
            raise Broken("the records did not cross ahead of the bodies")
        new_disk(pair, "b")
        pair.link.narrow(None)
        time.sleep(3)
        if trigger:
            expunge(pair, "a", "u1", "unrelated")
        follower.catch_up("a")

        print(pair.must("b", "restore", "server", follower.target))
        pair.start("b")
        within(25, pair.all_well)
        print(pair.command("a", "loss").stdout)
        for side in SIDES:
            now = pair.subjects(side, "u0").get("INBOX", [])
            expect(now == subjects, f"`restore server` exited with 0, and side {side} has {len(now)} of {len(subjects)} acknowledged messages")


main(story)
