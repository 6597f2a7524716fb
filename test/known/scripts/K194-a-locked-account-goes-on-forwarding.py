"""A thief has set a forward, and shared INBOX with another account. The operator locks the account, and gives it a new password.
New mail still goes to the thief both ways, and neither command says a word of it.

D46. Either command's naming the forward and the share passes. In the control the thief has set neither.
"""

from lm_lib import *


def story(trigger):
    with Pair() as pair:
        relay = Relay(pair)
        pair.up(settings=relay.setting)
        if trigger:
            activate(pair, "u0", 'require "copy"; redirect :copy "thief@example.org";')
            with pair.imap("a", "u0") as client:
                client.must(f"SETACL INBOX {address('u1')} lr")
        said = pair.must("a", "account", "lock", address("u0")) + pair.must("a", "account", "passwd", address("u0"), stdin="another-secret\n")
        print(said)
        pair.deliver("a", "u0", mail("reset your bank's password"))
        within(5, relay.subjects)
        shared = pair.subjects("b", "u1")
        named = re.search("forward|redirect|script", said, re.I) and re.search("share|rights", said, re.I)
        expect(named or not (relay.taken or shared), f"after the lock, the relay got {[to for _, to, _ in relay.taken]}, and the guest reads {shared}; the commands said {said.strip()!r}")


main(story)
