"""A shared folder has had 512 keywords. A guest moves a message there that has one of those, and a new one.
The MOVE may be refused, as a COPY is. If it is made, the message must keep its flags.

In the control the folder is the mover's own.
"""

from harness import *


def story(trigger):
    with Pair() as pair:
        pair.up()
        with pair.imap("a", "u1" if trigger else "u0") as owner:
            owner.must("CREATE Cases")
            for i in range(32):
                owner.must("APPEND Cases (" + " ".join(f"case{16 * i + k}" for k in range(16)) + ")", mail(f"old {i}"))
            owner.must(f"SETACL Cases {address('u0' if trigger else 'u1')} lrswite")
        folder = f"Shared/{address('u1')}/Cases" if trigger else "Cases"
        with pair.imap("a", "u0") as client:
            client.must("APPEND INBOX (\\Seen case7 $Forwarded)", mail("moved"))
            client.must("SELECT INBOX")
            if not client.ask(f'MOVE 1 "{folder}"').ok:
                return
            client.must(f'EXAMINE "{folder}"')
            flags = client.fetch()[-1][1]
        expect(flags == ["$Forwarded", "\\Seen", "case7"], f"the MOVE got OK, and the message has only {flags}")


main(story)
