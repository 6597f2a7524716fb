#!/usr/bin/env python3
"""B6: a UID that a client has found missing below UIDNEXT never appears again.

While the sides are apart a body rots on b, which tells a client that the message is gone. Then b is lost, with its witness.
In the control b is only restarted.
"""

import re

from harness import *
from ac_lib import replace_machine


def listing(pair, side):
    """Returns INBOX's UIDVALIDITY, UIDNEXT and UIDs."""
    with pair.imap(side, "u0", timeout=60) as client:
        said = " ".join(line for line, _ in client.must("EXAMINE INBOX").data)
        found = [line for line, _ in client.must("UID SEARCH ALL").data if line.startswith("* SEARCH")]
    validity, uidnext = (int(re.search(name + r" (\d+)", said)[1]) for name in ("UIDVALIDITY", "UIDNEXT"))
    return validity, uidnext, set(map(int, found[0].split()[2:]))


def story(trigger):
    with Pair() as pair:
        pair.up(users=1)
        pair.deliver("b", "u0", mail("rots", 2_000_000))
        for side in SIDES:
            pair.everything(side, "u0")
        within(60, lambda: pair.command("a", "verify").returncode == 0)
        pair.settle()
        pair.part()
        for segment in pair.data("b").glob("bodies/*.seg"):
            with open(segment, "r+b") as file:
                file.seek(5000)
                file.write(b"x" * 100)
        with pair.imap("b", "u0") as client:
            client.ask("SELECT INBOX")
            client.ask("UID FETCH 1:* BODY.PEEK[]")
        validity, uidnext, before = listing(pair, "b")
        if trigger:
            replace_machine(pair, "b", (pair.folder / "b" / "passwd").read_text())
        else:
            pair.kill("b")
        pair.start("b")
        pair.link.heal()
        pair.settle(120)
        for side in SIDES:
            same, _, after = listing(pair, side)
            back = sorted(uid for uid in after - before if uid < uidnext)
            expect(same != validity or not back, f"a client saw UIDNEXT {uidnext} without the UIDs {back}, which side {side} now shows")


main(story)
