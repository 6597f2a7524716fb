"""A backup that is made with no options is restored by somebody who has none of the pair's keys. --control encrypts it."""
from dr_lib import *
from harness import *


def story(trigger):
    with Pair() as pair, Pair() as other:
        pair.up(users=1)
        pair.deliver("a", "u0", mail("private"))
        recipient = "age1ql3z7hjy54pw3hyww5ayyfg7zqgvc7w3j2elw8zmrj2kg5sfn9aqmcac8p"  # the example in age's README
        pair.must("a", "backup", *([] if trigger else ["--encrypt-to", recipient]), pair.folder / "backups")
        other.up(users=1)
        other.command("a", "restore", "account", pair.folder / "backups", address("u0"))
        expect(shown(other, "a") == [], f"a pair with another key reads {shown(other, 'a')}")


main(story)
