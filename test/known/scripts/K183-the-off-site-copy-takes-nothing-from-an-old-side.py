"""Side b is down, and side a starts on an old disk and takes a delivery. The off-site copy must get it. --control leaves a its disk."""
from dr_lib import *
from harness import *


def story(trigger):
    with Pair() as pair, Pair() as other:
        pair.up(users=1)
        token, certificate, target = (pair.folder / name for name in ("token", "pair.pem", "offsite"))
        token.touch(0o600)
        token.write_text(pair.must("a", "config", "token", "--backup"))
        certificate.write_text(pair.must("a", "config", "certificate"))
        admin = ",".join(f"127.0.0.1:{pair.ports[side]['admin']}" for side in SIDES)
        pair.spawn("follower", os.environ["TWINBOX"], "backup", "--follow", "--admin", admin, "--token-file", token, "--certificate", certificate, "--every", "500ms", target)
        older = image(pair, "a")
        pair.deliver("a", "u0", mail("early"))
        time.sleep(5)
        pair.stop("a", "b")
        if trigger:
            put_disk(pair, "a", older)
        boot(pair, "a")
        pair.deliver("a", "u0", mail("new"))
        time.sleep(25)
        pair.kill("follower")
        other.up(users=1)
        print(other.command("a", "restore", "account", target, address("u0")).stdout)
        if "early" not in shown(other, "a"):
            raise Broken("nothing was restored")
        expect("new" in shown(other, "a"), f"25 s after the 250, the copy has only {shown(other, 'a')}")


main(story)
