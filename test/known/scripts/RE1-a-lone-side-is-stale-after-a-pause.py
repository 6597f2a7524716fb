#!/usr/bin/env python3
"""A side that was paused, and can reach its peer, must hear from it before it answers. That holds if it was alone before the pause too.

Side a is stopped, so b serves alone. Then b is paused, and a starts and serves. Clients wait at b's ports when it goes on.
The network is never cut. In the control a is back before the pause, so b is paused while it is linked.
"""


from harness import *
from ac_lib import *


def story(trigger):
    with Pair() as pair:
        pair.prepare()
        serve_postfix(pair)
        start_both(pair)
        with pair.imap("a", "u1") as owner:
            owner.must("CREATE Team")
            owner.must(f"SETACL Team {address('u2')} lrswite")
        pair.deliver("a", "u1+Team", mail("the owner's"))
        pair.settle()
        guest, reader = (pair.at_end.enter_context(pair.imap("b", user)) for user in ("u2", "u3"))

        pair.stop("a")
        time.sleep(3)
        if not trigger:
            pair.start("a")
            pair.settle()
        pair.signal("b", signal.SIGSTOP)
        if trigger:
            pair.start("a")
        time.sleep(4)

        pair.must("a", "account", "lock", address("u0"))
        with pair.imap("a", "u1") as owner:
            owner.must(f"DELETEACL Team {address('u2')}")
        pair.deliver("a", "u3", mail("one"), mail("two"))
        uids = lambda: [row[0] for row in pair.everything("a", "u3")["INBOX"][1]]
        before, wrong = uids(), []

        def send():
            if smtp_auth(pair, "b", address("u0"), "secret") == "OK":
                wrong.append("a locked user may send")

        def read():
            if (count := reader.count()) != 2:
                wrong.append(f"b shows {count} of 2 messages")

        def expunge():
            guest.socket.sendall(f"x SELECT Shared/{address('u1')}/Team\r\ny STORE 1:* +FLAGS (\\Deleted)\r\n".encode())
            guest.ask("EXPUNGE")

        clients = [background(client) for client in (send, read, expunge)]
        time.sleep(1)
        pair.signal("b", signal.SIGCONT)
        for client in clients:
            client.join()
        pair.settle()
        if "Team" not in pair.subjects("a", "u1"):
            wrong.append("a guest with no rights has expunged the owner's mail")
        if uids() != before:
            wrong.append(f"UIDs {before} became {uids()}")
        expect(not wrong, "; ".join(wrong))


main(story)
