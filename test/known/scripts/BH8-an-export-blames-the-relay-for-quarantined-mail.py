#!/usr/bin/env python3
"""An export must say which part failed. Mail in quarantine waits for the operator, and never leaves by itself. The control releases it first."""

from harness import *
from op_lib import up_with_quarantine


def story(trigger):
    with Pair() as pair:

        def alone():
            with pair.imap("a", "u0") as client:
                client.must("APPEND INBOX", mail("doubtful"))

        up_with_quarantine(pair, alone)
        if not trigger:
            pair.must("a", "quarantine", "release", address("u0"))
        said = pair.command("a", "export", address("u0"), pair.folder / "out").stdout
        expect("relay" not in said or "quarantine" in said, said.splitlines()[-1])


main(story)
