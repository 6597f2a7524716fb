"""Apart, a user moves a message to a shared folder and back on a, and expunges it on b.

The control moves it to a folder of the user's own, and back.
"""

from harness import *


def story(trigger):
    with Pair() as pair:
        pair.up()
        with pair.imap("a", "u1") as client:
            client.must("CREATE Team")
            client.must(f"SETACL Team {address('u0')} lrswite")
        pair.deliver("a", "u0", mail("one"))
        pair.subjects("a", "u0")
        pair.part()
        there = f'"Shared/{address("u1")}/Team"' if trigger else "Trash"
        with pair.imap("a", "u0") as client:
            for command in "SELECT INBOX", f"MOVE 1 {there}", f"SELECT {there}", "MOVE 1 INBOX":
                client.must(command)
        with pair.imap("b", "u0") as client:
            for command in "SELECT INBOX", "STORE 1 +FLAGS (\\Deleted)", "EXPUNGE":
                client.must(command)
        pair.meet()
        for side in SIDES:
            expect(not (found := pair.subjects(side, "u0")), f"side {side} has the expunged message again: {found}")


main(story)
