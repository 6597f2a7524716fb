"""RY2 (D23): while apart, each side moves a message out of a shared folder, back to the account that it came from. The two copies have one UIDL.

--control makes the second copy by COPY.
"""

from harness import *

TEAM = "Shared/u1@example.test/Team"


def change(pair, side, source, verb, target):
    with pair.imap(side, "u0") as client:
        client.must(f'SELECT "{source}"')
        client.must(f'{verb} 1 "{target}"')


def uidls(pair, side):
    with Connection(pair.ports[side]["pop3"]) as client:
        client.socket.sendall(f"USER {address('u0')}\r\nPASS secret\r\nUIDL\r\n".encode())
        return [line.split()[1].decode() for line in iter(client.line, b".\r\n") if line[:1].isdigit()]


def story(trigger):
    with Pair() as pair:
        pair.up()
        with pair.imap("a", "u1") as client:
            client.must("CREATE Team")
            client.must(f"SETACL Team {address('u0')} lrswite")
        pair.deliver("a", "u0", mail("one"))
        change(pair, "a", "INBOX", "MOVE", TEAM)
        pair.settle()
        time.sleep(2)
        pair.part()
        change(pair, "a", TEAM, "MOVE", "INBOX")
        change(pair, "b", TEAM, "MOVE" if trigger else "COPY", "Trash")
        pair.meet()
        print(pair.subjects("a", "u0"))
        if "Trash" in pair.subjects("a", "u0"):
            change(pair, "a", "Trash", "MOVE", "INBOX")
        for side in SIDES:
            listed = uidls(pair, side)
            expect(len(set(listed)) == len(listed), f"side {side} lists two messages under one UIDL: {listed}")


main(story)
