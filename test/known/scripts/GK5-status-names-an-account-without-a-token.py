"""A new machine just turns up, so UIDs jump by millions, and status has a note that names some folders and their accounts.
Any user of the machine gets that note with no token. Only words with an "@" are taken out of it, so a name with no domain shows.

D41. In the control no machine is lost.
"""

import re
import urllib.request

from lg_lib import *


def story(trigger):
    with Pair() as pair:
        pair.up(users=1, accounts="alice:{PLAIN}secret\n")
        with Imap(pair.ports["a"]["imap"]) as client:
            client.must("LOGIN alice secret")
            client.must("APPEND INBOX", mail("one"))
        if trigger:
            lose_machine(pair, "b")
            boot(pair, "b")
        until_ok(pair)
        within(20 if trigger else 3, lambda: "renumber" in pair.command("a", "status").stdout)
        for path in "/api/status", "/api/fleet", "/metrics":
            text = urllib.request.urlopen(f"http://127.0.0.1:{pair.ports['a']['admin']}{path}").read().decode()
            shown = re.search(r"[^:]*alice[^;]*", text)
            expect(not shown, f"with no token, {path} says:{shown and shown[0]}")


main(story)
