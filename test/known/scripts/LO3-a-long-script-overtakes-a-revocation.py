#!/usr/bin/env python3
"""A user edits a script of 40 KB, revokes a guest, and then adds a rule that files mail in that folder. The rule crosses first.

The control's script has 4 KB.
"""

import re

from ac_lib import put_script
from harness import *
from rp_lib import append_all

OTHER_MAIL = 8000


def crossed(pair):
    found = re.search(r"^Sent +b .*?(\d+) more not numbered yet", pair.command("b", "inspect", address("u0")).stdout, re.M)
    return int(found[1]) if found else 0


def story(trigger):
    rules = 'require "fileinto";\n' + "".join(f'if address "from" "spammer{n}@example.org" {{ fileinto "Junk"; stop; }}\n' for n in range(570 if trigger else 57))
    with Pair() as pair:
        pair.up(settings="mail_log = false")
        with pair.imap("a", "u0") as client:
            client.must("CREATE Team")
            client.must(f"SETACL Team {address('u1')} lr")
        pair.settle()
        pair.stop("b")

        put_script(pair, "a", "u0", rules)
        with pair.imap("a", "u0") as client:
            append_all(client, "Sent", [mail(str(n)) for n in range(OTHER_MAIL)])
            client.must(f"DELETEACL Team {address('u1')}")
        put_script(pair, "a", "u0", rules + 'if header "subject" "private" { fileinto "Team"; }')

        pair.link.narrow(1)
        pair.start("b")
        if not within(30, lambda: crossed(pair) > 0):
            raise Broken("the catch-up did not begin")
        pair.part()
        pair.deliver("b", "u0", mail("private"))
        read = pair.subjects("b", "u1")
        expect(not read, f"the guest reads {read}, filed by a rule that was written after the revocation")


main(story)
