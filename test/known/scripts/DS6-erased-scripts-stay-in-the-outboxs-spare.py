#!/usr/bin/env python3
"""remove-an-account.md: after an erasure each side rewrites the files that had the account's scripts, and logs that it has.

--control stores no script.
"""

import base64

from ds_lib import *

SECRET = b"I am in hospital until May"


def put_script(pair, side):
    login = base64.b64encode(f"\0{address('u0')}\0secret".encode())
    with Connection(pair.ports[side]["sieve"]) as client:
        for command in b"", b'AUTHENTICATE "PLAIN" "%s"\r\n' % login, b'PUTSCRIPT "away" "keep; /* %s */"\r\n' % SECRET:
            client.socket.sendall(command)
            while not (line := client.line()).startswith(b"OK"):
                if line.startswith(b"NO"):
                    raise Broken(line)


def story(trigger):
    with Pair() as pair:
        pair.up(users=2)
        pair.deliver("a", "u0", mail(SECRET.decode()))
        if trigger:
            put_script(pair, "a")
        pair.must("a", "account", "remove", address("u0"))
        pair.must("a", "account", "erase", address("u0"))
        if not within(60, lambda: all("erased mail has been taken out" in pair.log(side) for side in SIDES)):
            raise Broken("no scour")
        time.sleep(20)
        files = [file for side in SIDES for file in pair.data(side).rglob("*") if file.is_file()]
        left = [str(file.relative_to(pair.folder)) for file in files if SECRET in file.read_bytes()]
        expect(not left, f"both sides have logged that they are done, and the text is still in {left}")


main(story)
