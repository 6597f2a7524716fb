#!/bin/bash
# try-deb.sh FILE installs a .deb, sets up a pair from it as docs/runbook/deploy.md says, and purges it again.
# It needs root. Side a has the real paths, and side b lives in a temporary folder.
set -euo pipefail
deb=$(realpath "$1")
export TWINBOX_DISK_WARNING=0 # status is to be OK however full this machine's disk is
ours=(/etc/twinbox /srv/twinbox /var/lib/twinbox)

# Where it may, it works on a throwaway copy of the system, with a network of its own.
if [ "${2-}" = --unshared ]; then
	mount -t tmpfs none /run # which also hides the machine's systemd
	for dir in etc srv usr var; do
		mkdir /run/$dir /run/$dir.work
		mount -t overlay -o lowerdir=/$dir,upperdir=/run/$dir,workdir=/run/$dir.work none /$dir
	done
	ip link set lo up
	rm -rf /usr/bin/twinbox /usr/local/bin/twinbox "${ours[@]}"
elif unshare --mount --net true 2>/dev/null; then
	exec unshare --mount --net "$0" "$deb" --unshared
fi
for path in /usr/bin/twinbox "${ours[@]}"; do
	[ ! -e "$path" ] || { echo "$path exists, and this test would destroy it" >&2; exit 1; }
done

work=$(mktemp -d)
chmod 755 "$work"
cd "$work"
declare -A host=([a]=127.0.24.1 [b]=127.0.24.2) config=([a]=/etc/twinbox/twinbox.toml [b]=$work/b/twinbox.toml) pid=()

finish() {
	[ $? = 0 ] || tail -n 30 ./*.log
	for side in "${!pid[@]}"; do stop "$side" || true; done
	dpkg --purge twinbox >/dev/null 2>&1
	userdel twinbox || true
	rm -rf "${ours[@]}" "$work"
}
trap finish EXIT
trap 'echo "try-deb.sh: line $LINENO failed" >&2' ERR

# start runs a side as the installed unit would, since CI has no systemd.
start() {
	read -ra command < <(sed -n 's/^ExecStart=\(.*\) --config .*/\1/p' /lib/systemd/system/twinbox.service)
	setpriv --reuid twinbox --regid twinbox --init-groups --inh-caps +net_bind_service --ambient-caps +net_bind_service \
		"${command[@]}" --config "${config[$1]}" 2>>"$1.log" &
	pid[$1]=$!
}

stop() {
	kill "${pid[$1]}" && wait "${pid[$1]}" && unset "pid[$1]"
}

await_ok() {
	for _ in $(seq 300); do
		twinbox status >status.log 2>&1 && return
		sleep 0.2
	done
	return 1
}

deliver() {
	python3 -c 'import smtplib, sys; smtplib.LMTP(sys.argv[1], 24).sendmail("bob@example.org", "ann@example.org", f"Subject: {sys.argv[2]}\r\n\r\n")' "${host[$1]}" "$2"
}

# shows SIDE UID SUBJECT reads over port 993.
shows() {
	curl -sS --cacert cert.pem --user ann@example.org:secret "imaps://${host[$1]}/INBOX;UID=$2" | grep "Subject: $3"
}

dpkg -i "$deb"
twinbox --version | grep -F "twinbox v$(dpkg-query -W -f '${Version}' twinbox | tr '~' -) "
dpkg-deb --contents "$deb" | grep -cE 'man1/twinbox.1.gz|completions/twinbox$|LICENSES-linked.txt|runbook/deploy.md' | grep -qx 4

openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=mail -addext "subjectAltName=IP:${host[a]},IP:${host[b]}" \
	-keyout key.pem -out cert.pem 2>openssl.log
twinbox init --cert cert.pem --key key.pem "${host[a]}" "${host[b]}" >/dev/null
for side in a b; do
	sed -i -E "s/^(listen|listen_tls) = \"(127.0.0.1)?:/\1 = \"${host[$side]}:/" twinbox-pair/$side/twinbox.toml
done

install -d -o twinbox -g twinbox -m 700 /srv/twinbox
install -g twinbox -m 640 twinbox-pair/a/* /etc/twinbox/
install -o twinbox -g twinbox -m 600 twinbox-pair/a/passwd /var/lib/twinbox/
ln -sf /var/lib/twinbox/passwd /etc/twinbox/
twinbox config check

cp -r twinbox-pair/b b
sed -i "s|/srv/twinbox|data|; s|/var/lib/twinbox/||" b/twinbox.toml
chown -R twinbox: b

start a
start b
await_ok
echo secret | twinbox account add ann@example.org
deliver a first
shows b 1 first

# Installing over a running pair, and then restarting one side at a time, is how an upgrade goes.
dpkg -i "$deb"
for side in a b; do
	stop $side
	start $side
	await_ok
done
deliver b second
shows a 1 first
shows a 2 second

stop a
stop b
dpkg --purge twinbox
test ! -e /usr/bin/twinbox
ls /etc/twinbox/pair.key /var/lib/twinbox/witness /srv/twinbox/* >/dev/null
echo "ok: a pair runs from $(basename "$deb"), and a purge leaves its mail"
