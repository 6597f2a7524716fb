"""Side b stands for a thief who has linked with the pair's key. Side a changes its key as the runbook says, and drops the old one.

Mail that comes later must not reach b. --control also restarts side a.
"""
from dr_lib import *
from harness import *


def story(trigger):
    with Pair() as pair:
        pair.up(users=1)
        new = pair.folder / "a/pair.key.new"
        new.touch(0o600)
        new.write_text(secrets.token_hex(32))
        time.sleep(3)
        new.rename(pair.folder / "a/pair.key")
        time.sleep(20)
        if not trigger:
            pair.stop("a")
            boot(pair, "a")
        pair.deliver("a", "u0", mail("later"))
        time.sleep(3)
        expect(not shown(pair, "b"), "20 s after the old key was dropped, a peer that has only that key still gets new mail")


main(story)
