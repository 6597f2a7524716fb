"""D15, D26, sieve.md: a hundred ordinary patterns can each read 8 MiB, and mail is taken.

The operator's script has five rules like DC1's. A report comes with a CSV file of 6 MB. In the control it has 0.2 MB.
"""

from dw_lib import *


def story(trigger):
    message = report(170_000 if trigger else 5000)
    with Pair() as pair:
        (pair.folder / "before.sieve").write_text('require ["body", "regex", "fileinto"];\n' + RULES)
        start(pair, 'sieve.before = ["../before.sieve"]')
        replies = [send(pair, side, ["u0"], message, timeout=90)[0] for side in SIDES]
        expect(any(reply.startswith("250") for reply in replies), f"each side said: {set(replies)}")


main(story)
