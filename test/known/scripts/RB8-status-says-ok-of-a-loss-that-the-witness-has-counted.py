"""Side b takes mail apart, and loses its disk. Its witness has counted that mail. `loss` speaks of it, and so must the exit code of status.

In the control the mail crosses first.
"""

import re

from dr_lib import boot, must_link, put_disk
from harness import *


def story(trigger):
    with Pair() as pair:
        pair.up()
        pair.deliver("a", "u0", mail("old"))
        pair.part()
        pair.deliver("b", "u0", *(mail(f"own{i}") for i in range(20)))
        if not trigger:
            pair.meet()
        pair.kill("b")
        put_disk(pair, "b")
        boot(pair, "b")
        must_link(pair)
        gone = 21 - len(pair.subjects("a", "u0")["INBOX"])
        codes = [pair.command("b", verb).returncode for verb in ("status", "loss", "verify")]
        counted = re.findall(r"had not confirmed.*messages=(\d+)", pair.log("b"))
        expect(not gone or codes[0], f"{gone} deliveries are gone, and b has counted {counted}, but status, loss and verify exit with {codes}")


main(story)
