#!/usr/bin/env python3
"""Side b has a message's record, and not its body, when a's disk is lost. The MTA's retry brings the body and gets 250,
but b goes on hiding the message until its next review of losses.

--control has the retry come before the new disk has answered, so the message is hidden and not yet called lost.
"""

import shutil
import time

from harness import *


def story(trigger):
    with Pair() as pair:
        pair.up()

        def count():
            with pair.imap("b", "u0") as client:
                return client.count("INBOX")

        messages = [mail(f"order {n}", attachment=3_000_000) for n in range(3)]
        pair.part()
        pair.deliver("a", "u0", *messages)  # whose 250s are lost, say
        pair.link.narrow(1)
        pair.link.heal()
        if not within(15, lambda: count() == 3):
            raise Broken("the folder did not cross")
        pair.kill("a")
        shutil.rmtree(pair.data("a"))
        pair.data("a").mkdir()
        shutil.rmtree(pair.data("a").parent / "witness.stand-in")  # or the bodies would come back from there
        if trigger:
            pair.start("a")
            if not within(15, lambda: pair.log("b").count("neither side has a sound copy") == 3):
                raise Broken("side b calls nothing lost")
        with pair.imap("b", "u0") as client:
            client.must("EXAMINE INBOX")
            client.ask("UID FETCH 1:* BODY.PEEK[]")
        if not within(15, lambda: count() == 0):
            raise Broken("side b hides nothing")

        for n, message in enumerate(messages, 1):
            pair.deliver("b", "u0", message)
            began, first = time.time(), count()
            within(60, lambda: count() == n)
            expect(first == n, f"side b gave a retry 250, and went on hiding the message for {time.time() - began:.1f} s")


main(story)
