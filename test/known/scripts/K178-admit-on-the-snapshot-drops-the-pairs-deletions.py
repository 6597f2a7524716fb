"""Side a goes back to a snapshot from before the pair moved to two new machines by a backup, and they refuse each other. The operator runs `admit` on the snapshot.

It must refuse, or the pair's deletion and flag must stay. --control runs it on b.
"""
from dr_lib import *
from harness import *
from lg_lib import lose_machine


def put_machine(pair, side, copy):
    """Gives a stopped side a whole image. The witness keeps its inode, as it does under a hypervisor."""
    home = pair.folder / side
    put_disk(pair, side, copy)
    for file in home.iterdir():
        if file.is_file() and not (copy / file.name).exists():
            file.unlink()
    for file in copy.iterdir():
        if file.is_file() and file.name != "twinbox.toml":
            shutil.copy2(file, home / file.name)


def story(trigger):
    with Pair() as pair:
        pair.up(users=1)
        pair.deliver("a", "u0", mail("deleted"), mail("flagged"))
        pair.settle()
        snapshot = image(pair, "a")
        pair.must("a", "backup", pair.folder / "backups")
        for side in SIDES:
            pair.kill(side)
        for side in SIDES:
            lose_machine(pair, side)
        pair.must("a", "restore", "server", pair.folder / "backups")
        boot(pair, *SIDES)
        must_link(pair)
        pair.command("a", "loss", "acknowledge", "--yes")
        expunge(pair, "a", "deleted")
        with pair.imap("a", "u0") as client:
            client.must("SELECT INBOX")
            client.must(r"STORE 1 +FLAGS (\Flagged)")
        must_link(pair)
        pair.kill("a")
        put_machine(pair, "a", snapshot)
        boot(pair, "a")
        if not come_to_rest(pair, 8):
            print({side: shown(pair, side) for side in SIDES})
            done = pair.command("a" if trigger else "b", "admit", "--yes")
            print(done.returncode, done.stdout)
            if done.returncode:
                return
            must_link(pair)
        found = [(subject_of(body), r"\Flagged" in flags) for _, flags, body in pair.everything("b", "u0")["INBOX"][1]]
        expect(found == [("flagged", True)], f"`admit` exited with 0, and side b has (subject, flagged) {found}")


main(story)
