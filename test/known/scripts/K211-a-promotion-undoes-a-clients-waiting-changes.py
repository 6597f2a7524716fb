"""Apart, clients read new mail on both sides. One marks its message as read while offline, and sends that after the meeting, as a syncing client does.

--control has no client on side b.
"""
from harness import *


def story(trigger):
    with Pair() as pair:
        pair.up(users=1)
        pair.everything("a", "u0")
        pair.part()
        for side in SIDES:
            pair.deliver(side, "u0", mail(f"on {side}"))
        ((uid, _, _),) = pair.everything("a", "u0")["INBOX"][1]
        if trigger:
            pair.everything("b", "u0")
        pair.meet()
        with pair.imap("a", "u0") as client:
            client.must("SELECT INBOX")
            reply = client.ask(rf"UID STORE {uid} +FLAGS (\Seen)")
            ((now, flags),) = [(uid, flags) for uid, flags, body in client.fetch() if subject_of(body) == "on a"]
        expect(r"\Seen" in flags, f"the STORE to UID {uid} got '{reply}', and the message is unread under UID {now}")


main(story)
