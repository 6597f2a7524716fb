#!/bin/bash
# Starts one host's share of a throwaway fleet for `twinlab bench fleet`; see cmd/twinlab/README.md.
#
#   fleet-host.sh FOLDER PAIRS THIS_HOST ALL_HOSTS...
#
# It needs twinbox on the PATH, and the TWINBOX_DIRECTORY variables. ALLOW is the network of all the machines, and
# TWINBOX_TOKEN_FILE, if set, has the token with which twinlab watches. Two hosts written as ONE+OTHER share one's servers.
# The pairs' keys can be guessed, so use a private network. Run again, it restarts what has died.
set -eu
umask 077
folder=$1 pairs=$2 here=$3
shift 3
hosts=("$@")
count=${#hosts[@]}
monitor=${TWINBOX_TOKEN_FILE:+, monitors.lab = \"$(twinbox config public-key "$TWINBOX_TOKEN_FILE")\"}

# A host's peers are spread over many others, and none is among its next neighbours if there are enough hosts.
place() {
	local a=${hosts[pair % count]} b=${hosts[(pair + 1 + (pair / count + 6) % (count - 1)) % count]}
	host_of=("${a%+*}" "${b#*+}")
}
# Each side has four ports: IMAP, LMTP, peer and admin.
port_of() { echo $((12000 + ($1 / count * 2 + $2) * 4 + $3)); }

configuration() {
	local pair=$1 side=$2 listen=${LISTEN:-0.0.0.0}
	cat <<-END
		side = "${letters[side]}"
		pair = "$name"
		data = "data"
		witness = "witness"
		imap = { listen = "$listen:$(port_of "$pair" "$side" 0)", plain_from = ["$ALLOW"] }
		lmtp = { listen = "$listen:$(port_of "$pair" "$side" 1)", allow = ["$ALLOW"] }
		admin = { listen = "$listen:$(port_of "$pair" "$side" 3)", allow = ["$ALLOW"]$monitor }
		[peer]
		listen = "$listen:$(port_of "$pair" "$side" 2)"
		address = "${host_of[1 - side]}:$(port_of "$pair" $((1 - side)) 2)"
		key_file = "key"
		[directory]
		endpoints = ["${TWINBOX_DIRECTORY//,/\", \"}"]
		ca_file = "${TWINBOX_DIRECTORY_CA:-}"
		cert_file = "${TWINBOX_DIRECTORY_CERT:-}"
		key_file = "${TWINBOX_DIRECTORY_KEY:-}"
	END
}

enter() {
	local pair=$1
	both() { echo "$(port_of "$pair" 0 "$1"),$(port_of "$pair" 1 "$1")"; }
	twinbox pair add --replace "$name" "$here" "${host_of[1]}" --imap "$(both 0)" --lmtp "$(both 1)" --admin "$(both 3)"
}

letters=(a b)
for ((pair = 0; pair < pairs; pair++)); do
	place
	for side in 0 1; do
		[ "${host_of[side]}" = "$here" ] || continue
		printf -v name p%04d $pair
		dir=$folder/$name${letters[side]}
		if [ -f "$dir/pid" ] && grep -qsF "$dir/" "/proc/$(<"$dir/pid")/cmdline"; then
			continue
		elif [ ! -d "$dir" ]; then
			[ $side = 1 ] || enter $pair
			mkdir -p "$dir"
		fi
		echo "the key of the benchmark's pair $name" >"$dir/key"
		configuration $pair $side >"$dir/twinbox.toml"
		twinbox serve --config "$dir/twinbox.toml" >>"$dir/log" 2>&1 &
		echo $! >"$dir/pid"
	done
done
