#!/usr/bin/env python3
"""Side b takes mail apart, is backed up, and is restarted. It loses its disk, and is restored from that backup, so all its mail crosses.

`loss` must then name no mail. In the control side b is not restarted after the backup.
"""

from bk_lib import *
from dr_lib import boot


def story(trigger):
    with Pair() as pair:
        pair.up(users=1)
        pair.part()
        pair.deliver("b", "u0", *(mail(f"own{i}") for i in range(20)))
        pair.must("b", "backup", pair.folder / "backups")
        if trigger:
            pair.stop("b")
            boot(pair, "b")
        new_disk(pair, "b")
        pair.must("b", "restore", "server", *pair.folder.glob("backups/2*"))
        pair.start("b")
        pair.meet()
        if len(pair.subjects("a", "u0")["INBOX"]) != 20:
            raise Broken("the restored mail did not cross")
        loss = pair.command("a", "loss")
        expect(loss.returncode == 0, f"all 20 messages are on both sides, but `loss` exits with {loss.returncode}: {loss.stdout[:90]}")


main(story)
