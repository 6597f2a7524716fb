"""A delivery waits in quarantine, as a late disk of format 4 has brought it. The MTA retries it, and the user deletes that.

`quarantine release` must not bring it back. --control releases it before the retry. TWINBOX_FORMAT_4 names the old program.
"""
from dr_lib import *
from harness import *


def up_with_quarantine(pair, message):
    pair.programs = dict.fromkeys(SIDES, os.environ["TWINBOX_FORMAT_4"])
    pair.prepare(users=1)
    settings = {side: pair.config(side).read_text() for side in SIDES}
    for side, text in settings.items():
        known = "side", "data", "witness", "accounts", "peer.", "imap.", "lmtp.", "admin."
        pair.config(side).write_text("".join(line for line in text.splitlines(True) if line.startswith(known)))
    boot(pair, *SIDES)
    pair.settle()
    pair.stop("b")
    pair.deliver("a", "u0", message)
    pair.stop("a")
    late = pair.folder / "late"
    shutil.copytree(pair.data("a"), late / "data")
    pair.programs = {}
    for side, text in settings.items():
        pair.config(side).write_text(text)
    boot(pair, "b")
    for disk in None, late:
        pair.stop("a")
        put_disk(pair, "a", disk)
        boot(pair, "a")
        must_link(pair)
    if not within(10, lambda: all(status(pair, side).get("quarantine_accounts") for side in SIDES)):
        raise Broken("no mail is in quarantine")


def story(trigger):
    message = mail("one")
    with Pair() as pair:
        up_with_quarantine(pair, message)
        if not trigger:
            pair.must("a", "quarantine", "release", address("u0"))
        pair.deliver("b", "u0", message)
        expunge(pair, "a", "one")
        if trigger:
            pair.must("a", "quarantine", "release", address("u0"))
        expect(shown(pair, "a") == [], f"the deleted message is back: {pair.subjects('a', 'u0')}")


main(story)
