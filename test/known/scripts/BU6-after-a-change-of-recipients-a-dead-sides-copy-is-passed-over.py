#!/usr/bin/env python3
"""`restore account --alone` brings back the mail that a dead side had, and its peer lacks, or says that it could not.

The trigger: after the death, the follower is restarted with a second keeper's key added. The first key opens everything.
"""

from bk_lib import *


def story(trigger):
    with Pair() as pair:
        pair.up()
        keys = []
        for name in "first", "second":
            subprocess.run(["age-keygen", "-o", pair.folder / name], check=True, capture_output=True)
            keys.append(subprocess.check_output(["age-keygen", "-y", pair.folder / name], text=True).strip())
        follower = Follower(pair, "--encrypt-to", keys[0]).start()
        pair.deliver("a", "u0", mail("both"))
        pair.part()
        pair.deliver("b", "u0", mail("only on b"))
        follower.catch_up()
        new_machine(pair, "b")

        pair.stop("follower")
        if trigger:
            follower.options += ["--encrypt-to", keys[1]]
        follower.start().catch_up("a")
        done = pair.command("a", "restore", "account", "--alone", "--identity", pair.folder / "first", follower.target, address("u0"))
        print(done.stdout)
        back = any("only on b" in subjects for subjects in pair.subjects("a", "u0").values())
        expect(back or done.returncode, f"the message is not back, and the command exits with 0: {done.stdout.strip()}")


main(story)
