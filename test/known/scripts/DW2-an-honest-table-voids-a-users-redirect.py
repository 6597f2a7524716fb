"""D26, sieve.md: a hundred ordinary patterns can each read 8 MiB, and a redirect is never lost.

A user forwards all mail, and then has five rules like DC1's. A report comes with a CSV file of 6 MB. In the control it has 0.2 MB.
"""

from dw_lib import *


def story(trigger):
    with Pair() as pair:
        relay = Relay(pair)
        start(pair, relay.setting)
        activate(pair, "u0", 'require ["body", "regex", "fileinto", "copy"];\nredirect :copy "home@example.net";\n' + RULES)
        reply = send(pair, "a", ["u0"], report(170_000 if trigger else 5000), timeout=90)[0]
        expect(within(8, lambda: relay.taken), f"the message got {reply[:40]}, and was not forwarded")


main(story)
