"""Machines that each boot a real systemd, in namespaces of their own, with the units of deploy/ installed as the .deb does.

    with Lab() as lab:
        lab.deploy()                      # docs/runbook/deploy-a-fleet.md, steps 1 to 3
        lab.must("twinbox pair add p1")   # on etcd1, after `. /etc/twinbox-fleet/env`
        lab["h1"].power_off()

Each has this machine's /usr under an overlay, its own /etc and /var, a name in every /etc/hosts, and disks that its /etc/fstab mounts.
It needs root, cgroup2, Debian's systemd, and TWINBOX_DEPLOY, the project's deploy/.
"""

import contextlib
import imaplib
import os
import shutil
import smtplib
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness import Broken, mail, subject_of, within

ADDRESSES = {"etcd1": "10.0.0.11", "mx": "10.0.0.12", "vault": "10.0.0.13", **{f"h{i}": f"10.0.0.{20 + i}" for i in range(1, 10)}}
DIRECTORY = "https://etcd1.example.test:2379"

# None of these has any business in a container.
MASKED = """systemd-sysctl.service systemd-binfmt.service proc-sys-fs-binfmt_misc.automount systemd-modules-load.service systemd-udevd.service
systemd-udev-trigger.service systemd-random-seed.service systemd-timesyncd.service systemd-pstore.service systemd-remount-fs.service getty.target
console-getty.service systemd-logind.service timers.target systemd-firstboot.service systemd-sysusers.service systemd-journald-audit.socket
dev-hugepages.mount sys-kernel-debug.mount sys-kernel-tracing.mount sys-kernel-config.mount sys-fs-fuse-connections.mount kmod-static-nodes.service
systemd-tmpfiles-setup.service systemd-tmpfiles-setup-dev.service systemd-update-utmp.service systemd-update-utmp-runlevel.service dbus.service dbus.socket
systemd-repart.service modprobe@.service systemd-ask-password-wall.path systemd-ask-password-console.path""".split()

BOOT = r"""
set -e
cd "$HOME_DIR"
mount --make-rprivate /
mount --bind root root
mount -t overlay -o "lowerdir=$PACKAGE:/usr,upperdir=$PWD/usr,workdir=$PWD/work" overlay root/usr
for disk in "$DISKS"/*; do mkdir -p "root/disks/${disk##*/}"; mount --bind "$disk" "root/disks/${disk##*/}"; done
cd root
mount -t proc proc proc
mount --bind -o ro proc/sys proc/sys
mount -t sysfs -o ro sysfs sys
mount -t cgroup2 cgroup2 sys/fs/cgroup
mount -t tmpfs -o mode=755 tmpfs dev
for node in null:3 zero:5 full:7 random:8 urandom:9; do mknod -m 666 "dev/${node%:*}" c 1 "${node#*:}"; done
mknod -m 666 dev/tty c 5 0
mkdir dev/pts dev/shm
mount -t devpts -o newinstance,ptmxmode=666 devpts dev/pts
ln -s pts/ptmx dev/ptmx
ln -s /proc/self/fd dev/fd
hostname "$NAME"
until ip link show eth0 >/dev/null 2>&1; do sleep 0.02; done
ip link set lo up
ip addr add "$ADDRESS/16" dev eth0
ip link set eth0 up
pivot_root . old
umount -l /old
mount --make-rshared /
exec env -i container=other PATH=/usr/sbin:/usr/bin setpriv --bounding-set -sys_time,-sys_module,-sys_rawio,-sys_resource,-syslog,-sys_boot,-audit_control,-audit_read \
  /lib/systemd/systemd --unit=multi-user.target
"""


def sh(*line):
    subprocess.run(line, check=True, stdin=subprocess.DEVNULL)


class Machine:
    def __init__(self, lab, name):
        self.lab, self.name, self.address = lab, name, ADDRESSES[name]
        self.home, self.disks, self.group = lab.folder / name, lab.folder / "disks" / name, lab.groups / name
        self.root = self.home / "root"
        self.process = None

    def make(self, disks=1):
        for folder in "usr work root/usr root/proc root/sys root/dev root/run root/old root/root root/srv root/var/lib root/var/log/journal root/etc/systemd/system".split():
            (self.home / folder).mkdir(parents=True)
        for folder in "tmp", "var/tmp":
            (self.root / folder).mkdir()
            (self.root / folder).chmod(0o1777)
        for link in "bin", "sbin", "lib", "lib64":
            (self.root / link).symlink_to("usr/" + link)
        for name in "ld.so.cache", "login.defs", "services", "protocols", "alternatives", "os-release":
            sh("cp", "-a", f"/etc/{name}", self.root / "etc")
        self.write("/etc/passwd", "root:x:0:0::/root:/bin/bash\nnobody:x:65534:65534::/:/usr/sbin/nologin\n")
        self.write("/etc/group", "root:x:0:\nnogroup:x:65534:\n")
        self.write("/etc/nsswitch.conf", "passwd: files\ngroup: files\nhosts: files\n")
        self.write("/etc/hosts", "127.0.0.1 localhost\n" + "".join(f"{at} {name}.example.test {name}\n" for name, at in ADDRESSES.items()))
        self.write("/etc/machine-id", os.urandom(16).hex() + "\n")
        self.write("/etc/systemd/journald.conf", "[Journal]\nReadKMsg=no\nAudit=\nSystemMaxUse=40M\n")
        self.write("/etc/fstab", "".join(f"/disks/{i} /srv/disk{i} none bind,nofail 0 0\n" for i in range(1, disks + 1)))
        for i in range(1, max(disks, 1) + 1):
            (self.disks / str(i)).mkdir(parents=True)
            sh("mount", "-t", "tmpfs", "-o", "size=16g,mode=755", "tmpfs", self.disks / str(i))
            self.lab.at_end.callback(sh, "umount", "-l", self.disks / str(i))
        for unit in MASKED:
            (self.root / "etc/systemd/system" / unit).symlink_to("/dev/null")
        (self.root / "etc/systemd/system-generators").mkdir()
        for generator in Path("/lib/systemd/system-generators").iterdir():
            if "fstab" not in generator.name:
                (self.root / "etc/systemd/system-generators" / generator.name).symlink_to("/dev/null")
        self.boot()
        self.must("useradd --system --user-group --home-dir /var/lib/twinbox --shell /usr/sbin/nologin twinbox"  # as the package's postinst does
                  " && install -d -g twinbox -m 750 /etc/twinbox && install -d -o twinbox -g twinbox -m 700 /var/lib/twinbox")
        return self

    def path(self, path):
        return self.root / path.lstrip("/")

    def write(self, path, text):
        self.path(path).parent.mkdir(parents=True, exist_ok=True)
        self.path(path).write_text(text)

    def pid(self):
        """Of its systemd."""
        return (self.home / "pid").read_text()

    def boot(self):
        self.group.mkdir()
        env = dict(os.environ, HOME_DIR=self.home, DISKS=self.disks, PACKAGE=self.lab.package, NAME=self.name, ADDRESS=self.address)
        line = f'echo $$ > {self.group}/cgroup.procs && exec unshare --cgroup --mount --net --uts --ipc --pid --fork sh -c "$0"'
        with open(self.home / "console", "ab") as log:
            self.process = subprocess.Popen(["sh", "-c", line, BOOT], env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)

        def first():
            return [pid for pid in (self.group / "cgroup.procs").read_text().split() if Path(f"/proc/{pid}/status").read_text().split("NSpid:")[1].split("\n")[0].endswith("\t1")]

        def found():
            with contextlib.suppress(OSError):
                for pid in first():
                    return (self.home / "pid").write_text(pid)

        if not within(20, found):
            raise Broken(f"{self.name} did not start: " + (self.home / "console").read_text()[-300:])
        subprocess.run(["ip", "link", "del", "to-" + self.name], stderr=subprocess.DEVNULL)
        mac = "02:00:00:00:00:%02x" % int(self.address.split(".")[-1])
        sh("ip", "link", "add", "to-" + self.name, "type", "veth", "peer", "name", "eth0", "address", mac, "netns", self.pid())
        sh("ip", "link", "set", "to-" + self.name, "master", "lan", "up")
        if not within(60, lambda: Path(f"/proc/{self.pid()}/comm").read_text() == "systemd\n" and self.run("systemctl is-system-running").stdout.strip() in ("running", "degraded")):
            raise Broken(f"{self.name} did not boot: " + (self.home / "console").read_text()[-300:] + self.run("systemctl list-jobs").stdout)

    def power_off(self):
        if not self.group.exists():
            return
        (self.group / "cgroup.kill").write_text("1")
        within(30, lambda: "populated 0" in (self.group / "cgroup.events").read_text())
        if self.process:
            self.process.wait()
        for folder, _, _ in os.walk(self.group, topdown=False):
            os.rmdir(folder)

    def shut_down(self):
        pid = self.pid()
        self.run("systemctl exit")
        within(120, lambda: not Path(f"/proc/{pid}/root").exists())
        self.power_off()

    def freeze(self, frozen=True):
        (self.group / "cgroup.freeze").write_text(str(int(frozen)))

    def plug(self, plugged=True):
        sh("ip", "link", "set", "to-" + self.name, *(("master", "lan") if plugged else ("nomaster",)))

    def run(self, line, stdin="", timeout=170):
        """Runs a line as root's shell. The result has returncode, and all output in stdout."""
        line = "cd /root; [ ! -e /etc/twinbox-fleet/env ] || . /etc/twinbox-fleet/env; " + line
        enter = ["nsenter", "-t", self.pid(), "-m", "-n", "-u", "-i", "-p", "env", "-i", "HOME=/root", "PATH=/usr/local/bin:/usr/sbin:/usr/bin", "bash", "-c", line]
        return subprocess.run(enter, input=stdin, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=timeout)

    def must(self, line, **options):
        done = self.run(line, **options)
        if done.returncode:
            raise Broken(f"on {self.name}, `{line[:60]}` exited with {done.returncode}: {done.stdout[-600:]}")
        return done.stdout

    def service(self, name, line):
        """Adds and starts a unit that the project has none for."""
        self.write(f"/etc/systemd/system/{name}.service", f"[Service]\nExecStart={line}\nRestart=always\nStateDirectory={name}\n[Install]\nWantedBy=multi-user.target\n")
        self.must(f"systemctl daemon-reload && systemctl enable --quiet {name} && systemctl restart {name}")

    def journal(self, unit, lines=20):
        return self.run(f"journalctl -o cat --no-pager -n {lines} -u '{unit}'").stdout


class Lab:
    def __init__(self, folder=None):
        self.folder = Path(folder or tempfile.mkdtemp(prefix="repro-")).resolve()
        self.package, self.groups = self.folder / "package", self.folder / "cgroup" / self.folder.name
        self.machines = {}
        self.at_end = contextlib.ExitStack()

    def __enter__(self):
        (self.folder / "cgroup").mkdir(parents=True)
        sh("mount", "--make-rprivate", "/")
        sh("mount", "-t", "cgroup2", "cgroup2", self.folder / "cgroup")
        self.at_end.callback(sh, "umount", "-l", self.folder / "cgroup")
        self.groups.mkdir()
        self.at_end.callback(self.groups.rmdir)
        for folder in "bin", "lib/systemd/system":
            (self.package / folder).mkdir(parents=True)
        programs = {"twinbox": os.environ["TWINBOX"], **{name: shutil.which(name) for name in ("etcd", "etcdctl", "etcdutl")}}
        for name, path in programs.items():
            if path:
                shutil.copy(path, self.package / "bin" / name)
        self.deploy_folder = Path(os.environ["TWINBOX_DEPLOY"])
        for unit in self.deploy_folder.glob("*.service"):
            (self.package / "lib/systemd/system" / unit.name).write_text(unit.read_text().replace("/usr/local/bin/", "/usr/bin/"))
        sh("ip", "link", "add", "lan", "address", "02:00:00:00:00:01", "type", "bridge")
        sh("ip", "addr", "add", "10.0.0.1/16", "dev", "lan")
        sh("ip", "link", "set", "lan", "up")
        return self

    def __exit__(self, *_):
        for machine in self.machines.values():
            machine.power_off()
        self.at_end.close()
        if "--keep" in sys.argv:
            print("kept", self.folder)
        else:
            shutil.rmtree(self.folder, ignore_errors=True)

    def __getitem__(self, name):
        return self.machines.setdefault(name, Machine(self, name))

    def run(self, line, **options):
        return self["etcd1"].run(line, **options)

    def must(self, line, **options):
        return self["etcd1"].must(line, **options)

    # docs/runbook/deploy-a-fleet.md

    def found(self):
        """Steps 1 and 2, with one member."""
        etcd, f = self["etcd1"].make(0), "/etc/twinbox-fleet"
        etcd.must("twinbox fleet certificates etcd1.example.test")
        etcd.service("etcd", f"/usr/bin/etcd --name etcd1 --data-dir /var/lib/etcd --log-level warn --quota-backend-bytes 8589934592 --auto-compaction-retention 1h"
                     f" --listen-client-urls https://0.0.0.0:2379 --advertise-client-urls {DIRECTORY} --listen-peer-urls https://0.0.0.0:2380"
                     " --initial-advertise-peer-urls https://etcd1.example.test:2380 --initial-cluster etcd1=https://etcd1.example.test:2380"
                     f" --trusted-ca-file {f}/ca.pem --cert-file {f}/member.pem --key-file {f}/member.key --client-cert-auth"
                     f" --peer-trusted-ca-file {f}/ca.pem --peer-cert-file {f}/member.pem --peer-key-file {f}/member.key --peer-client-cert-auth --peer-cert-allowed-cn twinbox-etcd")
        etcd.must(f"twinbox fleet init --directory {DIRECTORY} --allow 10.0.0.0/16 > token && systemctl enable --quiet --now twinbox-fleet")

    def join(self, name, site, disks=1, start=True, more=""):
        """Step 3."""
        host = self[name] if self[name].root.exists() else self[name].make(disks)
        host.write("/root/token", self["etcd1"].path("/root/token").read_text())
        host.must(f"twinbox host join --token-file token --site {site} {more} " + " ".join(f"--volume /srv/disk{i}" for i in range(1, disks + 1)))
        if start:
            host.must("systemctl enable --quiet --now twinbox-host")
        return host

    def settings(self, top="", bottom="", pair=""):
        """Edits them: keys go at the top, and tables at the bottom."""
        flag = f"--pair {pair}" if pair else ""
        return self.run(f"twinbox fleet settings {flag} > old.toml && cat > new.toml && (cat new.toml old.toml; echo '{bottom}') > settings.toml && twinbox fleet settings {flag} settings.toml", stdin=top + "\n")

    def deploy(self, hosts=4, top="", disks=1):
        self.found()
        if top and (done := self.settings(top)).returncode:
            raise Broken("the settings: " + done.stdout)
        for i in range(1, hosts + 1):
            self.join(f"h{i}", "east" if i % 2 else "west", disks)
        if not within(60, lambda: self.must("twinbox host list").count("alive") >= hosts):
            raise Broken("the hosts are not alive: " + self.must("twinbox host list"))

    def settle(self, seconds=90):
        if not within(seconds, lambda: self.run("twinbox status --fleet").returncode == 0):
            raise Broken("the fleet is not well: " + self.run("twinbox status --fleet; twinbox fleet plan").stdout[-900:])

    def hosts_of(self, pair):
        """The machines that have a copy."""
        return [self[name] for name in ADDRESSES if self[name].path(f"/var/lib/twinbox-host/sides/{pair}/twinbox.toml").exists()]


def port_of(host, pair, service):
    lines = host.path(f"/var/lib/twinbox-host/sides/{pair}/twinbox.toml").read_text().split(f"[{service}]")[1].splitlines()
    return int(next(line for line in lines if line.strip().startswith("listen")).strip("\"' ").rsplit(":", 1)[1])


def deliver(host, pair, to, subject, size=0):
    with smtplib.LMTP(host.address, port_of(host, pair, "lmtp"), "mx", timeout=20) as client:
        client.sendmail("sender@example.org", [to], mail(subject, size))


def subjects(address, port, user, password="secret", tls=None):
    with imaplib.IMAP4(address, port, timeout=20) as client:
        if tls:
            client.starttls(tls)
        client.login(user, password)
        if client.select("INBOX", readonly=True)[1] == [b"0"]:
            return []
        return [subject_of(row[1]) for row in client.fetch("1:*", "(BODY.PEEK[HEADER])")[1] if isinstance(row, tuple)]


def wait(seconds, condition, pause=1):
    """As `within`, for a condition that is dear."""
    return within(seconds, lambda: condition() or time.sleep(pause))


def await_ok(*machines, flag=""):
    for machine in machines:
        if not wait(60, lambda: machine.run("twinbox status " + flag).returncode == 0, 0.5):
            raise Broken(f"on {machine.name}: " + machine.run("twinbox status " + flag).stdout[:600])


ETCDCTL = "export ETCDCTL_ENDPOINTS=$TWINBOX_DIRECTORY ETCDCTL_CACERT=$TWINBOX_DIRECTORY_CA ETCDCTL_CERT=$TWINBOX_DIRECTORY_CERT ETCDCTL_KEY=$TWINBOX_DIRECTORY_KEY; "


def by_hand_in_etcd(lab, pair, *machines):
    """The pair's part of deploy/etcd-roles.sh, and a certificate in each /etc/twinbox. Returns its [directory]."""
    lines = [line.replace("p17", pair) for line in (lab.deploy_folder / "etcd-roles.sh").read_text().splitlines() if line.startswith("etcdctl") and "p17" in line]
    lab.must(ETCDCTL + " && ".join(lines))
    lab.must(f"openssl req -config /dev/null -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={pair} -keyout client.key -out request"
             " && openssl x509 -req -in request -CA /etc/twinbox-fleet/ca.pem -CAkey /etc/twinbox-fleet/ca.key -set_serial $RANDOM -out client.pem && cp /etc/twinbox-fleet/ca.pem .")
    for machine in machines:
        for name in "ca.pem", "client.pem", "client.key":
            machine.write("/root/" + name, lab["etcd1"].path("/root/" + name).read_text())
        machine.must("install -g twinbox -m 640 ca.pem client.pem client.key /etc/twinbox/")
    return f'\n[directory]\nendpoints = ["{DIRECTORY}"]\nca_file = "ca.pem"\ncert_file = "client.pem"\nkey_file = "client.key"\n'
