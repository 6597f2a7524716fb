"""Side a's machine links with a spare side b for a while, and a user flags and deletes mail. It returns to the real b, with `admit --keep-changes`.

The changes must be kept, or `admit` must refuse. In the control the machine serves alone meanwhile.
"""
from dr_lib import *
from harness import *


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
    with Pair() as pair, Pair() as elsewhere:
        pair.up(users=1)
        pair.deliver("a", "u0", mail("deleted"), mail("flagged"))
        pair.settle()
        elsewhere.prepare(users=1)
        put_machine(elsewhere, "a", image(pair, "a"))
        pair.deliver("a", "u0", mail("later"))
        pair.settle()
        pair.stop("a")
        shutil.copy2(pair.folder / "a/pair.key", elsewhere.folder / "b")
        boot(elsewhere, "a")
        if trigger:
            boot(elsewhere, "b")
            must_link(elsewhere)
        expunge(elsewhere, "a", "deleted")
        with elsewhere.imap("a", "u0") as client:
            client.must("SELECT INBOX")
            client.must(r"STORE 1 +FLAGS (\Flagged)")
        if trigger:
            must_link(elsewhere)
            elsewhere.stop("b")
        elsewhere.stop("a")
        put_machine(pair, "a", image(elsewhere, "a"))
        boot(pair, "a")
        if not within(15, lambda: status(pair, "b").get("refused_machines")):
            raise Broken("side b refused no machine")
        done = pair.command("b", "admit", "--yes", "--keep-changes")
        print(done.returncode, done.stdout)
        if done.returncode:
            return
        must_link(pair)
        found = {subject_of(body): r"\Flagged" in flags for _, flags, body in pair.everything("b", "u0")["INBOX"][1]}
        expect(found == {"flagged": True, "later": False}, f"`admit --keep-changes` exited with 0, and side b has (subject: flagged) {found}")


main(story)
