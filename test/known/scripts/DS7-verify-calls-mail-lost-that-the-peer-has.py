#!/usr/bin/env python3
"""D63, D30: side b is full, and one of its bodies has rotted. Side a is linked, and has it whole. `verify` must not call it lost.

--control leaves side b room.
"""

from ds_lib import *


def story(trigger):
    with Pair() as pair:
        pair.prepare(users=2)
        configure(pair, "b", 'disk_budget = "20MiB"')
        start_both(pair)
        pair.deliver("b", "u1", mail("rots", 2_000_000))
        segments = list(pair.data("b").glob("bodies/*.seg"))
        with pair.lmtp("b") as client:
            while trigger and client.deliver("u0", mail("old", 500_000)).startswith("250"):
                pass
        time.sleep(2)
        for segment in segments:
            with open(segment, "r+b") as file:
                file.seek(5000)
                file.write(b"x" * 100)
        said = pair.command("b", "verify").stdout
        print(said, pair.command("b", "loss").stdout)
        pair.part()
        if pair.subjects("a", "u1") != {"INBOX": ["rots"]}:
            raise Broken("side a lacks it")
        expect("no good copy" not in said, "side a was linked and has the message, but verify says: " + said.splitlines()[-1])


main(story)
