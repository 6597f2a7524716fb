#!/usr/bin/env python3
"""A sender gives eight wrong passwords for a name. Through a router the last takes 2 s if the name exists, and 1 s if it doesn't.

--control asks the server's own SASL port, where both take 2 s.
"""

from fd_lib import *


def wrong_login(port, user, client):
    """Asks as Postfix does, and returns how long the refusal took."""
    with Connection(port) as c:
        while c.line() != b"DONE\n":
            pass
        began, response = time.monotonic(), base64.b64encode(f"\0{address(user)}\0{secrets.token_hex(4)}".encode()).decode()
        c.socket.sendall(f"VERSION\t1\t0\nCPID\t1\nAUTH\t1\tPLAIN\tservice=smtp\trip={client}\tresp={response}\n".encode())
        if not (reply := c.line()).startswith(b"FAIL"):
            raise Broken(f"a wrong password got {reply}")
    return time.monotonic() - began


def story(trigger):
    with Fleet() as fleet:
        pair, sasl = fleet.lone("p1", users=0), {side: free_port() for side in SIDES}
        fleet.must("pair", "add", "p1", "127.0.0.1", "127.0.0.1", f"--sasl={sasl['a']},{sasl['b']}",
                   *(f"--{name}={pair.ports['a'][name]},{pair.ports['b'][name]}" for name in ("imap", "lmtp", "admin")))
        for side in SIDES:
            pair.config(side).write_text(pair.config(side).read_text() + f'sasl.listen = "127.0.0.1:{sasl[side]}"\n')
            fleet.enlist(pair, side)
            pair.start(side)
        pair.settle()
        fleet.add_accounts(["ann", "bob"], pair)
        port, took = Router(fleet).ports["sasl"] if trigger else sasl["a"], {}

        def probe(user, client):
            took[user] = round([wrong_login(port, user, client) for _ in range(8)][-1], 1)

        for thread in [background(probe, user, f"192.0.2.{i + 1}") for i, user in enumerate(("ann", "bob", "nobody", "noone"))]:
            thread.join()
        expect(min(took["ann"], took["bob"]) - max(took["nobody"], took["noone"]) < 0.5, f"the eighth refusal tells who exists: {took}")


main(story)
