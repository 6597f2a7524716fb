#!/usr/bin/env python3
"""Between two runs of `import imap --sieve` the source comes to list no scripts. The run must keep the script, save it, or name it.

The source is another pair. In the control it keeps its script.
"""

import base64

from ac_lib import put_script
from harness import Broken, Connection, Pair, address, expect, mail, main

RULE = 'require "fileinto"; if header :contains "subject" "invoice-4711" { fileinto "Junk"; }'


def manage(pair, *commands):
    """Returns the answer to the last."""
    login = 'AUTHENTICATE "PLAIN" "%s"' % base64.b64encode(f"\0{address('u0')}\0secret".encode()).decode()
    with Connection(pair.ports["a"]["sieve"]) as client:
        for command in "", login, *commands:
            client.socket.sendall(command.encode() + b"\r\n" * bool(command))
            answer = b""
            while not (line := client.line()).startswith((b"OK", b"NO", b"BYE")):
                answer += line
            if not line.startswith(b"OK"):
                raise Broken(f"ManageSieve: {line}")
        return answer.decode()


def story(trigger):
    with Pair() as source, Pair() as pair:
        source.up(users=1)
        pair.up(users=1)
        saved, ports = pair.folder / "saved", source.ports["a"]

        def copy():
            return pair.command("a", "import", "imap", f"imap://127.0.0.1:{ports['imap']}", "-", "--plain",
                                "--sieve", f"127.0.0.1:{ports['sieve']}", "--save-in", saved, stdin=address("u0") + ":secret\n")

        source.deliver("a", "u0", mail("one"))
        put_script(source, "a", "u0", RULE)
        if copy().returncode or "ACTIVE" not in manage(pair, "LISTSCRIPTS"):
            raise Broken("the first run did not bring the script")
        if trigger:
            manage(source, 'SETACTIVE ""', 'DELETESCRIPT "main"')
        run = copy()
        print(run.stdout)
        is_saved = any(b"invoice-4711" in path.read_bytes() for path in saved.rglob("*") if path.is_file())
        expect("main" in manage(pair, "LISTSCRIPTS") or is_saved or '"main"' in run.stdout,
               f"the active script is gone, with no copy and no note; exit {run.returncode}: {run.stdout.splitlines()[0]}")


main(story)
