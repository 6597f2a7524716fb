#!/usr/bin/env python3
"""D46, D53: a lock and a new password outlast a partition and a new machine, and the off-site copy restores the accounts.

They are set on side b while it is apart, and copied. Then b is lost. The trigger: another user deletes a message on side a.
"""

from bk_lib import *


def story(trigger):
    with Pair() as pair:
        pair.up()
        follower = Follower(pair).start()
        pair.deliver("a", "u1", mail("unrelated"))
        pair.settle()
        pair.part()
        print(pair.command("b", "account", "lock", address("u2")).stdout)
        print(pair.command("b", "account", "passwd", address("u3"), stdin="another-password\n").stdout)
        if pair.can_log_in("b", "u2") or pair.can_log_in("b", "u3"):
            raise Broken("side b did not take the changes")
        follower.catch_up()
        new_machine(pair, "b")
        if trigger:
            expunge(pair, "a", "u1", "unrelated")
        follower.catch_up("a")
        pair.kill("follower")
        pair.link.heal()

        done = restore_pair(pair, follower.target)
        print(*(one.stdout for one in done.values()))
        time.sleep(3)
        open_to = [(side, user) for side in SIDES for user in ("u2", "u3") if pair.can_log_in(side, user)]
        expect(not open_to, f"the restores exited with {[one.returncode for one in done.values()]}, and the locked u2, or u3's old password, gets in: {open_to}")


main(story)
