"""An import runs without --more. Side b's machine is then replaced, before any client has come. The next run gives the source's new mail other UIDs.

D33. The control gives --more to the first run.
"""

from dr_lib import boot, must_link, new_machine
from up_lib import *


def story(trigger):
    with Pair() as pair:
        source = Dovecot(pair).start(users=2)
        pair.up(users=2)

        def add(subject):
            for user in "u0", "u1":
                with source.imap(user) as client:
                    client.must("APPEND INBOX", mail(subject))

        add("first")
        source.copy(*[] if trigger else ["--more"]).check_returncode()
        pair.settle()
        pair.kill("b")
        new_machine(pair, "b")
        boot(pair, "b")
        must_link(pair)
        add("second")
        run = source.copy()
        print(run.stdout)
        for user in "u0", "u1":
            with source.imap(user) as there, pair.imap("a", user) as here:
                theirs, ours = ((validity, [row[0] for row in rows]) for validity, rows in (mailbox(client)["INBOX"] for client in (there, here)))
            expect(theirs == ours, f"the import exited with {run.returncode}; {user}'s UIDVALIDITY and UIDs are {theirs} at the source, and {ours} here")


main(story)
