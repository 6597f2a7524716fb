#!/usr/bin/env python3
"""A message's bytes are lost on both disks. It is given up, and then restored from a backup. The MTA, which never got its 250, retries.

In the control it is restored without having been given up. With --old both sides run 1.1.0.
"""

from dr_lib import *
from harness import *


def story(trigger):
    with Pair() as pair:
        if "--old" in sys.argv:
            pair.programs = dict.fromkeys(SIDES, os.environ["TWINBOX_1_1"])
        pair.up()
        message = mail("contract", 3_000_000)
        pair.deliver("a", "u0", message)
        pair.settle()
        pair.must("a", "backup", pair.folder / "backup")
        pair.stop(*SIDES)
        for side in SIDES:
            (file,) = [one for one in (pair.data(side) / "bodies").rglob("*") if one.is_file() and one.stat().st_size > 2_000_000]
            file.unlink()
        boot(pair, *SIDES)
        if not within(30, lambda: "lost on both" in pair.command("b", "loss").stdout):
            raise Broken("the loss went unnoticed")
        time.sleep(3)
        if trigger:
            pair.must("b", "loss", "acknowledge", "--yes")
        pair.must("b", "restore", "account", pair.folder / "backup", address("u0"))
        if shown(pair, "b") != ["contract"]:
            raise Broken("the message was not restored")
        pair.deliver("b", "u0", message)
        must_link(pair)
        expect(shown(pair, "b") == ["contract"], f"after the retry INBOX has {shown(pair, 'b')}")


main(story)
