#!/usr/bin/env python3
"""Side a's machine has been replaced. A snapshot of the old one, with its memory, is resumed and takes a delivery before it reaches b.
The operator leaves it running until its status says to switch it off.

In the control its server is restarted before that delivery. This needs what AT1's script does.
"""

from mr_lib import *


def story(trigger):
    with Pair() as pair, Pair() as other:
        pair.prepare()
        guest = Guest(pair)
        pair.start("b")
        catch_up(pair)
        pair.deliver("a", "u0", mail("first"))
        catch_up(pair)
        guest.snapshot()
        catch_up(pair)
        pair.deliver("a", "u0", mail("second"), mail("third"))
        catch_up(pair)
        pair.kill("a")

        other.prepare()  # its side a is the new machine, with a way of its own to b
        shutil.copy2(pair.folder / "b/pair.key", other.folder / "a")
        for one, side, to, its in (other, "a", pair, "b"), (pair, "b", other, "a"):
            text = re.sub(r"peer.address = .*", f'peer.address = "127.0.0.1:{to.ports[its]["peer"]}"', one.config(side).read_text())
            one.config(side).write_text(re.sub(r"admin.peer = .*", f'admin.peer = "127.0.0.1:{to.ports[its]["admin"]}"', text))
        pair.stop("b")
        boot(pair, "b")
        boot(other, "a")
        if not within(30, lambda: not is_loud(pair, "b")):
            raise Broken("the new machine did not link")

        pair.link.cut()
        guest.go_back()
        if not trigger:
            guest.restart_server()
        pair.deliver("a", "u0", mail("precious"))
        pair.link.heal()
        time.sleep(20)
        said = pair.command("a", "status").stdout.splitlines()[0]
        if "replaced" not in said:
            raise Broken("the old machine was not told: " + said)
        expect("switch it off" not in said.lower() or keeps(pair, "b", "precious"),
               f"b shows {shown(pair, 'b')} and has no quarantine, and the old machine says: ...{said[-100:]}")


main(story)
