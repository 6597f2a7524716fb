"""While side b is down, a quiet folder takes 147,000 messages. Its UIDVALIDITY must stay, as in 1.2.0. --control stops at 18,000."""
from harness import *


def validity(client):
    return [line for line, _ in client.must("STATUS Work (UIDVALIDITY)").data if "UIDVALIDITY" in line][-1]


def story(trigger):
    with Pair() as pair:
        pair.up(users=1, settings="mail_log = false")
        pair.deliver("a", "u0", *(mail(f"m{i}") for i in range(72)))
        with pair.imap("a", "u0", timeout=100) as client:
            client.must("CREATE Work")
            client.must("SELECT INBOX")
            for _ in range(7):
                client.must("COPY 1:* INBOX")
                client.must("NOOP")
            pair.settle()
            before = validity(client)
            pair.stop("b")
            for _ in range(16 if trigger else 2):
                client.must("COPY 1:* Work")
                after = validity(client)
            expect(after == before, f"with {client.count('Work')} messages, '{before}' has become '{after}'")


main(story)
