"""A user has Public/News cached. The public account is removed, so the folder vanishes. The user's client creates it again, as one that
mirrors its local folders does, and saves a message there. That name and UIDVALIDITY must not give a UID to another message.

A refusal to create it passes. In the control the public account stays, and its owner deletes the folder and creates it again.
"""

from harness import *


def story(trigger):
    with Pair() as pair:
        pair.up(settings=f'sharing.public = "{address("u1")}"')

        def publish(subject):
            with pair.imap("a", "u1") as owner:
                owner.must("CREATE News")
                owner.must("APPEND News", mail(subject))
                owner.must("SETACL News anyone lr")

        def numbers():
            validity, rows = pair.everything("a", "u0")["Public/News"]
            return {(validity, uid): subject_of(body) for uid, _, body in rows}

        publish("public news")
        before = numbers()
        if trigger:
            pair.must("a", "account", "remove", address("u1"))
            if not within(10, lambda: "Public/News" not in pair.everything("a", "u0")):
                raise Broken("the folder is still listed")
            with pair.imap("a", "u0") as client:
                if not client.ask("CREATE Public/News").ok:
                    return
                client.must("APPEND Public/News", mail("my own"))
        else:
            with pair.imap("a", "u1") as owner:
                owner.must("DELETE News")
            publish("other news")
        after = numbers()
        print(before, after)
        expect(all(after.get(key, subject) == subject for key, subject in before.items()), f"by UIDVALIDITY and UID, Public/News had {before}, and has {after}")
        expect(min(after)[0] >= min(before)[0], f"its UIDVALIDITY went down: {before}, {after}")


main(story)
