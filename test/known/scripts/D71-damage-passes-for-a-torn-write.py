#!/usr/bin/env python3
"""The power fails just after a delivery to side a, so side b's witness lacks its last write. Some bytes of that body change too, and side a stays down.

Side b must list the message, or name it as damaged. --control leaves the witness as it was written.
"""

from harness import *


def attempt(trigger):
    with Pair() as pair:
        pair.up(users=1)
        pair.deliver("b", "u0", mail("first"))
        pair.subjects("b", "u0")
        time.sleep(3)
        witness = pair.folder / "b" / "witness"
        before = witness.read_bytes()
        with pair.lmtp("a") as client:
            reply = client.deliver("u0", mail("last", 20_000))
            pair.kill("b")
        pair.kill("a")
        if not reply.startswith("250"):
            raise Broken(reply)
        if trigger:
            witness.write_bytes(before)
        for segment in pair.data("b").glob("bodies/*.seg"):
            with open(segment, "r+b") as file:
                file.seek(10_000)
                file.write(b"x" * 100)
        pair.start("b")
        if not within(10, lambda: pair.listening("b")):
            raise Broken("side b did not start")
        pair.command("b", "verify")
        if "damaged on side b" not in pair.command("b", "loss").stdout:
            expect("last" in pair.subjects("b", "u0")["INBOX"], "side b serves without an acknowledged message that it had confirmed, and `loss` names none")


def story(trigger):
    for _ in range(4 if trigger else 1):  # one more sync may end before the kill
        attempt(trigger)


main(story)
