"""A disk is in /etc/fstab, but has not been mounted yet. `host join` takes the empty mount point for a volume, with only a warning.

The side's mail lands on the system disk, beside its witness. At the next boot the disk covers it, and the side is down.
It passes if the join fails, or the side runs after the boot. --control mounts the disk first.
"""

from pb_lib import *


def story(trigger):
    with Hosts(count=1) as fleet:
        host = fleet.machine("h2", 12, "west")
        if trigger:
            sh("umount", host.volumes[0])
        done = host.join()
        if done.returncode:
            return expect(trigger, "a mounted disk was doubted: " + done.stdout)
        host.start()
        fleet.wait(30, "the host did not report", lambda: fleet.must("host", "list").count("alive") == 2)
        fleet.must("pair", "add", "p1")
        fleet.must("account", "add", address("u0"), stdin="secret\n")
        fleet.wait(30, "no mail is taken", lambda: fleet.takes_mail(host, "p1", "u0"))
        print(fleet.status("p1").stdout.splitlines()[0], fleet.show(), sep="\n")
        host.stop()
        if trigger:
            host.mount_new_disk(host.volumes[0])
        host.start()
        expect(within(25, lambda: fleet.takes_mail(host, "p1", "u0")), "the join succeeded, and after a boot the side is down: " + host.log().splitlines()[-1][-150:])


main(story)
