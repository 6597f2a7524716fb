"""Side b has a message's record and not its body when side a dies. A client deletes that folder on b, gets OK, and LIST still has it.

--control lets the body cross.
"""
from harness import *


def story(trigger):
    with Pair() as pair:
        pair.up(users=1)
        with pair.imap("a", "u0") as client:
            client.must("CREATE Work")
            pair.link.narrow(4 if trigger else None)
            client.must("APPEND Work", mail("large", 8_000_000))
        time.sleep(2)
        pair.kill("a")
        time.sleep(4)
        with pair.imap("b", "u0") as client:
            client.must("SELECT Work")
            client.ask("FETCH 1 BODY.PEEK[]")  # this hides it
            client.must("SELECT INBOX")
            count = client.count("Work")
            reply = client.ask("DELETE Work")
            expect(not reply.ok or "Work" not in client.folders(), f"Work showed {count} messages, DELETE got '{reply}', and LIST has {client.folders()}")


main(story)
