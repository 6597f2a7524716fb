"""A guest, never renamed or removed, is on another pair. The directory is away. The owner must be able to revoke the right by that name.
In the control the directory stays.
"""
from fl_lib import *


def story(trigger):
    with Fleet() as fleet:
        p1, p2 = fleet.add_pair("p1"), fleet.add_pair("p2")
        fleet.add_accounts(["owner", "guest"], p1)
        with p1.imap("a", "owner") as client:
            client.must(f"SETACL INBOX {address('guest')} lr")
        fleet.move("guest", p2, "--alone")
        time.sleep(3)
        with p1.imap("a", "owner") as client:
            if trigger:
                fleet.way.cut()
            print(client.ask("GETACL INBOX").data)
            reply = client.ask(f"DELETEACL INBOX {address('guest')}")
            listed = " ".join(line for line, _ in client.ask("GETACL INBOX").data)
        expect(reply.ok and "guest" not in listed, f"DELETEACL gets {reply}, and the list is {listed!r}")


main(story)
