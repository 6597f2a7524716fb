"""Every user of the machine can read the pair's key. The server must not serve with it. --control keeps the key private."""
from harness import *


def story(trigger):
    with Pair() as pair:
        pair.prepare(users=1)
        key = pair.folder / "a/pair.key"
        key.chmod(0o644 if trigger else 0o600)
        for side in SIDES:
            pair.start(side)
        serves = within(10, lambda: pair.can_log_in("a", "u0"))
        expect(not (serves and key.stat().st_mode & 4), f"side a serves with a key of mode 644, and status exits with {pair.command('a', 'status').returncode}")


main(story)
