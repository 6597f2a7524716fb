"""Side a as a virtual machine, with snapshots that have its memory. It needs what AT1's script does."""

import re

from dr_lib import *
from harness import *

INIT = """#!/bin/busybox sh
/bin/busybox --install -s /bin
mount -t proc proc /proc; mount -t devtmpfs dev /dev; mount -t tmpfs -o size=400m disk /srv
insmod /e1000.ko
ip link set lo up; ip addr add 10.0.2.15/24 dev eth0; ip link set eth0 up
cp -a /a /srv/a
/twinbox serve --config /srv/a/twinbox.toml &
nc -l -p 9 -e true; kill -9 $!; sleep 1
exec /twinbox serve --config /srv/a/twinbox.toml
"""


def build_guest(pair):
    """Returns qemu's command line. To the guest, our loopback is 10.0.2.2."""
    kernels, root = Path(os.environ.get("KERNEL_ROOT", "/")), pair.folder / "guest"
    drivers = sorted(kernels.glob("lib/modules/*/kernel/drivers/net/ethernet/intel/e1000/e1000.ko"))
    if not drivers or not all(map(shutil.which, ("qemu-system-x86_64", "busybox", "cpio"))):
        raise Broken("this needs qemu-system-x86, busybox-static, cpio and linux-image-amd64")
    for folder in "bin", "proc", "dev", "srv", "tmp":
        (root / folder).mkdir(parents=True)
    shutil.copy(drivers[-1], root)
    shutil.copy(shutil.which("busybox"), root / "bin")
    shutil.copy(pair.program("a"), root / "twinbox")
    for library in re.findall(r"(/\S+) \(", subprocess.run(["ldd", pair.program("a")], capture_output=True, text=True).stdout):
        (root / library[1:]).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(library, root / library[1:])
    shutil.copytree(pair.folder / "a", root / "a")
    config = re.sub(r'(lmtp|peer|imap|admin)\.listen = "127.0.0.1', r'\1.listen = "10.0.2.15', pair.config("a").read_text())
    config = re.sub(r'(peer.address|admin.peer) = "127.0.0.1', r'\1 = "10.0.2.2', config).replace("http://127.0.0.1", "http://10.0.2.2")
    (root / "a/twinbox.toml").write_text(config + 'admin.allow = ["10.0.2.2/32"]\nlmtp.allow = ["10.0.2.2/32"]\nimap.plain_from = ["10.0.2.2/32"]\n')
    (root / "init").write_text(INIT)
    (root / "init").chmod(0o755)
    subprocess.run("find . | cpio --quiet -o -H newc -R 0:0 > ../initrd", shell=True, cwd=root, check=True)
    ports = "".join(f",hostfwd=tcp:127.0.0.1:{port}-:{port}" for port in (pair.ports["a"]["lmtp"], pair.ports["a"]["peer"], pair.ports["a"]["imap"], pair.ports["a"]["admin"]))
    ports += f",hostfwd=tcp:127.0.0.1:{pair.ports['a']['pop3']}-:9"  # a call there restarts the server
    kernel = kernels / f"boot/vmlinuz-{drivers[-1].relative_to(kernels).parts[2]}"
    return ["qemu-system-x86_64", "-accel", "tcg", "-m", "900", "-nodefaults", "-display", "none", "-serial", "stdio", "-no-reboot", "-kernel", kernel,
            "-initrd", pair.folder / "initrd", "-append", "console=ttyS0 quiet panic=-1", "-netdev", "user,id=n,ipv6=off" + ports, "-device", "e1000,netdev=n,romfile="]


def monitor(port, command, **arguments):
    with Connection(port) as qemu:
        qemu.line()
        for request in {"execute": "qmp_capabilities"}, {"execute": command, "arguments": arguments}:
            qemu.socket.sendall(json.dumps(request).encode())
            while "event" in (answer := json.loads(qemu.line())):
                pass
        return answer["return"]


class Guest:
    def __init__(self, pair):
        self.pair, self.port, self.file = pair, free_port(), pair.folder / "snapshot"
        self.line = build_guest(pair) + ["-qmp", f"tcp:127.0.0.1:{self.port},server=on,wait=off"]
        pair.spawn("a", *self.line)

    def snapshot(self):
        monitor(self.port, "stop")
        monitor(self.port, "migrate-set-parameters", **{"max-bandwidth": 1 << 33})
        monitor(self.port, "migrate", uri=f"exec:cat > '{self.file}'")
        if not within(30, lambda: monitor(self.port, "query-migrate").get("status") == "completed"):
            raise Broken("no snapshot")
        monitor(self.port, "cont")

    def go_back(self):
        self.pair.kill("a")
        self.pair.spawn("a", *self.line, "-S", "-incoming", f"exec:cat '{self.file}'")
        time.sleep(1)
        if not within(30, lambda: monitor(self.port, "query-status")["status"] == "paused"):
            raise Broken("the snapshot did not load")
        monitor(self.port, "cont")

    def restart_server(self):
        """It works once after each snapshot."""
        with socket.create_connection(("127.0.0.1", self.pair.ports["a"]["pop3"])):
            time.sleep(2)
        if not within(40, lambda: self.pair.listening("a")):
            raise Broken("side a did not start again")


def catch_up(pair):
    if not come_to_rest(pair, 60):
        raise Broken("the pair did not link: " + pair.command("a", "status").stdout[:400] + pair.log("a")[-900:])
