#!/usr/bin/env python3
"""After an import, both the old server and the pair take a message for INBOX. Under their one UIDVALIDITY, no UID may name both.

Another pair stands for the old server. --control runs the import again, which gives both messages new UIDs.
"""

from harness import *


def numbered(pair):
    with pair.imap("a", "u0") as client:
        client.must("SELECT INBOX")
        return {uid: subject_of(body) for uid, _, body in client.fetch()}


def story(trigger):
    with Pair() as old, Pair() as pair:
        old.up(users=1)
        pair.up(users=1)

        def copy():
            pair.must("a", "import", "imap", f"imap://127.0.0.1:{old.ports['a']['imap']}", "-", "--plain", "--save-in", pair.folder / "saved", stdin=address("u0") + ":secret\n")

        old.deliver("a", "u0", mail("first"))
        copy()
        old.deliver("a", "u0", mail("there"))
        pair.deliver("a", "u0", mail("here"))
        if not trigger:
            copy()
        there, here = numbered(old), numbered(pair)
        expect(all(here.get(uid, subject) == subject for uid, subject in there.items()), f"the old server shows {there}, and the pair {here}")


main(story)
