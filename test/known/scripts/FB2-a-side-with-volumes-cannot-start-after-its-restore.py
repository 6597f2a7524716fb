#!/usr/bin/env python3
"""volumes.md, "The metadata is lost": `restore server` needs no `accept`.

Side a loses its metadata, and is restored from off-site. The trigger: a user deletes a message on side b meanwhile.
"""

from bk_lib import *


def story(trigger):
    with Pair() as pair:
        pair.prepare(settings='volumes = ["mail"]')
        for side in SIDES:
            (pair.folder / side / "mail").mkdir()
            pair.start(side)
        pair.settle()
        pair.deliver("a", "u0", mail("kept"), mail("deleted"))
        follower = Follower(pair).start()
        follower.catch_up()
        new_disk(pair, "a")
        time.sleep(3)
        if trigger:
            expunge(pair, "b", "u0", "deleted")
        follower.catch_up("b")

        print(pair.must("a", "restore", "server", follower.target))
        pair.start("a")
        within(20, lambda: not pair.running("a") or pair.all_well())
        expect(pair.running("a"), "the restore exited with 0, and the start is refused: " + pair.log("a").splitlines()[-1])
        pair.settle()


main(story)
