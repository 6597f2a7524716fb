"""A Dovecot of our own, to move in from and to go back to. It needs root, as Dovecot drops to other users."""

import contextlib
import os
import re
import subprocess

from harness import *

OLD = os.environ.get("TWINBOX_1_0")

SHARING = """
mail_plugins = $mail_plugins acl
protocol imap {
  mail_plugins = $mail_plugins imap_acl
}
plugin {
  acl = vfile
  acl_user = %u
  acl_anyone = allow
  acl_shared_dict = file:HOME/mail/shared.db
}
namespace others {
  type = shared
  separator = /
  prefix = Others/%%u/
  location = maildir:HOME/mail/%%u
  subscriptions = no
  list = children
}
"""


class Dovecot:
    """Its users are u0, u1... as in the pair, and its master user is `mover`. HOME in the settings is its folder."""

    def __init__(self, pair, name="dovecot"):
        self.pair, self.name, self.home = pair, name, pair.folder / name
        self.ports = {service: free_port() for service in ("imap", "pop3", "lmtp")}
        pair.folder.chmod(0o755)
        self.home.mkdir()
        self.mail, self.config = self.home / "mail", self.home / "dovecot.conf"

    def start(self, users=2, accounts="", settings="", inbox="separator = /", location="maildir:HOME/mail/%u", master="mover"):
        home, self.master = self.home, master
        self.mail.mkdir(exist_ok=True)
        subprocess.run(["chown", "-R", "nobody:", self.mail], check=True)
        (home / "users").write_text("".join(f"u{i}@example.test:{{PLAIN}}secret\n" for i in range(users)) + accounts)
        (home / "masters").write_text(master + ":{PLAIN}moving\n")
        (home / "mover.txt").write_text("moving\n")
        self.config.write_text(f"""
base_dir = HOME/run
state_dir = HOME/state
log_path = HOME/log
listen = 127.0.0.1
protocols = imap pop3 lmtp
ssl = no
disable_plaintext_auth = no
auth_failure_delay = 0
mail_fsync = never
mail_max_userip_connections = 100
mail_location = {location}
namespace inbox {{
  inbox = yes
  {inbox}
}}
passdb {{
  driver = passwd-file
  args = HOME/masters
  master = yes
}}
passdb {{
  driver = passwd-file
  args = HOME/users
}}
userdb {{
  driver = static
  args = uid=nobody gid=nogroup home=HOME/mail/home/%u allow_all_users=yes
}}
service imap-login {{
  chroot =
  inet_listener imap {{
    port = {self.ports["imap"]}
  }}
}}
service pop3-login {{
  chroot =
  inet_listener pop3 {{
    port = {self.ports["pop3"]}
  }}
}}
service lmtp {{
  inet_listener lmtp {{
    port = {self.ports["lmtp"]}
  }}
}}
service anvil {{
  chroot =
  unix_listener anvil-auth-penalty {{
    mode = 0
  }}
}}
{settings}
""".replace("HOME", str(home)))
        self.pair.spawn(self.name, "dovecot", "-F", "-c", self.config)
        if not within(20, self.listening):
            raise Broken("Dovecot did not start: " + self.pair.log(self.name)[-400:])
        return self

    def listening(self):
        with contextlib.suppress(OSError), Imap(self.ports["imap"]):
            return True
        return False

    def imap(self, user, password="secret"):
        client = Imap(self.ports["imap"])
        client.must(f"LOGIN {user if '@' in user else address(user)} {password}")
        return client

    def copy(self, *flags, side="a", port=None, users=None):
        """Runs the import of docs/runbook/migrate.md."""
        return self.pair.command(
            side, "import", "imap", f"imap://127.0.0.1:{port or self.ports['imap']}", "-" if users else self.home / "users", "--plain",
            "--master", self.master, "--master-password-file", self.home / "mover.txt", "--save-in", self.pair.folder / "saved", *flags,
            stdin="".join(address(user) + "\n" for user in users or ()),
        )


def switch(pair, side, program=None):
    """Restarts a side on another release, or on this one."""
    pair.stop(side)
    pair.programs.pop(side, None)
    if program:
        pair.programs[side] = program
    pair.start(side)
    if not within(20, lambda: pair.listening(side)):
        raise Broken(f"side {side} did not start: " + pair.log(side)[-400:])


def names(client, verb="LIST"):
    found = []
    for line, literal in client.must(f'{verb} "" *').data:
        if (parts := re.match(r'\* L... \((.*?)\) (?:"."|NIL) (.*)', line)) and (verb == "LSUB" or not re.search("Noselect|NonExistent", parts[1], re.I)):
            found.append(literal.decode() if literal else parts[2][1:-1] if parts[2][0] == '"' else parts[2])
    return sorted(found)


def mailbox(client):
    """Returns each folder's UIDVALIDITY, and its messages' UIDs, flags, dates and bytes."""
    found = {}
    for name in names(client):
        if name.startswith(("Others/", "Shared/")):
            continue
        lines = " ".join(line for line, _ in client.must(f'EXAMINE "{name}"').data)
        found[name] = int(re.search(r"UIDVALIDITY (\d+)", lines)[1]), [
            (int(re.search(r"UID (\d+)", line)[1]), sorted(set(re.search(r"FLAGS \((.*?)\)", line)[1].lower().split()) - {"\\recent"}),
             re.search(r'INTERNALDATE "[ 0]?(.*?)"', line)[1], body)
            for line, body in client.must("UID FETCH 1:* (FLAGS INTERNALDATE BODY.PEEK[])").data if body is not None
        ]
    return found
