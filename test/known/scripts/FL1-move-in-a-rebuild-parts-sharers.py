#!/usr/bin/env python3
"""A guest of a shared folder is moved while a side of its pair is being rebuilt. The folder's owner must move with it.

The control waits for the rebuild's end.
"""

from fl_lib import *


def story(trigger):
    with Fleet() as fleet:
        old, _ = fleet.add_pair("p1"), fleet.add_pair("p2")
        others, couples = [f"m{i}" for i in range(300)], [(f"guest{i}", f"owner{i}") for i in range(6)]
        fleet.add_accounts(others + [user for couple in couples for user in couple], old)
        for thread in [background(lambda some: [old.deliver("a", user, mail(user)) for user in some], others[i::10]) for i in range(10)]:
            thread.join()
        for guest, owner in couples:
            with old.imap("a", owner) as client:
                client.must("CREATE Team")
                client.must("APPEND Team", mail("plan"))
                client.must("SELECT Team")
                for _ in range(10):
                    client.must("COPY 1:* Team")
                client.must(f"SETACL Team {address(guest)} lr")

        def sees_folder(pair, guest):
            with pair.imap("a", guest) as client:
                return any(name.endswith("/Team") for name in client.folders())

        if not all(sees_folder(old, guest) for guest, _ in couples):
            raise Broken("a guest does not see the folder")
        old.settle()
        empty_disk(old, "b")
        old.link.narrow(0.25)  # so that a small pair's rebuild lasts some seconds
        old.start("b")
        if not within(30, lambda: "rebuilding=true" in old.log("b")):
            raise Broken("no rebuild began")
        if not trigger:
            old.settle(90)
        said = {}
        moves = [background(lambda guest: said.update({guest: fleet.command("account", "move", address(guest), "p2", timeout=80)}), guest) for guest, _ in couples]
        within(30, lambda: len(said) == len(couples))
        old.link.narrow(None)
        for move in moves:
            move.join()
        old.settle()
        on = fleet.owners()
        parted = [guest for guest, owner in couples if on[guest] != on[owner] and not sees_folder(fleet.pairs[on[guest]], guest)]
        expect(not parted, f"{parted} moved alone, and have lost the shared folder; the commands said {[(said[g].returncode, said[g].stdout) for g in parted]}")


main(story)
