#!/usr/bin/env python3
"""DR2 in a fleet. Side a goes back to a snapshot with its memory, takes a delivery, and is restarted before it links.

Its server had also been restarted once since the snapshot, so the directory knows of a later time. Five minutes of running do the same.
In the control the pair is in no fleet. This needs what AT1's script does, and etcd.
"""

from fl_lib import Fleet
from mr_lib import *


def story(trigger):
    with Fleet() as fleet:
        pair = fleet.lone("p1", users=0 if trigger else 1)
        if trigger:
            fleet.register(pair)
            for side in SIDES:
                fleet.enlist(pair, side)
        guest = Guest(pair)
        pair.start("b")
        catch_up(pair)
        if trigger:
            fleet.add_accounts(["u0"], pair)
        pair.deliver("a", "u0", mail("first"))
        catch_up(pair)
        guest.snapshot()
        catch_up(pair)
        pair.deliver("a", "u0", mail("second"), mail("third"))
        guest.restart_server()
        catch_up(pair)

        pair.link.cut()
        guest.go_back()
        pair.deliver("a", "u0", mail("precious"))
        guest.restart_server()
        pair.link.heal()
        if refuses(pair, "b", 6):
            pair.must("b", "admit", "--yes")
        catch_up(pair)
        if not keeps(pair, "b", "precious"):
            said = pair.command("b", "status").stdout.splitlines()[0]
            raise Bug(f"mail that got a 250 is in no folder, and not in quarantine: b shows {shown(pair, 'b')}, and status says '{said}'")


main(story)
