#!/usr/bin/env python3
"""Side a's disk dies in mid-delivery, before any reply, and that message is given up, as in LM1. The MTA's retry then comes to
side a while it runs on a backup, and has yet to hear of the loss.

In the control the retry goes to side b at that moment.
"""

from dr_lib import *
from harness import *


def die_in_mid_delivery(pair, message, after):
    """Returns whether side b has the record without the body, and the MTA has had no reply."""
    pair.link.narrow(20)
    answered = False
    with pair.lmtp("a") as client:
        client.ask("MAIL FROM:<sender@example.org>")
        client.ask(f"RCPT TO:<{address('u0')}>")
        client.socket.sendall(b"BDAT %d LAST\r\n" % len(message) + message)
        time.sleep(after)
        pair.kill("a")
        with contextlib.suppress(OSError):
            answered = client.reply()
    pair.link.narrow(None)
    put_disk(pair, "a")
    pair.start("a")
    lost = within(12, lambda: "lost on both" in pair.command("b", "loss").stdout)
    time.sleep(3)
    pair.command("b", "loss", "acknowledge", "--yes")
    pair.settle()
    return lost and not answered


def story(trigger):
    with Pair() as pair:
        pair.up()
        pair.must("a", "backup", pair.folder / "backup")
        for after in 0.2, 0.25, 0.15, 0.3, 0.22, 0.35:
            message = mail(subject := f"contract {after}", 4_000_000)
            if die_in_mid_delivery(pair, message, after):
                break
        else:
            raise Broken("the disk never died at the right moment")

        pair.stop("a")
        pair.link.cut()
        put_disk(pair, "a")
        pair.must("a", "restore", "server", pair.folder / "backup")
        boot(pair, "a")
        with pair.lmtp("a" if trigger else "b") as client:
            reply = client.deliver("u0", message)
        pair.meet()
        if reply.startswith("4"):
            pair.deliver("a", "u0", message)
        kept = within(5, lambda: all(subject in shown(pair, side) for side in SIDES))
        undelete = "" if kept else pair.command("a", "undelete", address("u0")).stdout.strip()
        expect(kept, f"the MTA's only reply was {reply[:3]}, and the message is on neither side, with status OK. Undelete: {undelete}")


main(story)
