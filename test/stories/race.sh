#!/bin/sh
# Runs the stories in the packages named under the race detector, each in a process of its own, and prints how long each took.
# There a process has one thread (see fakeclock.OneThread), so `go test` would keep a whole package to one core.
# SKIP is a pattern for the stories to leave out.
set -eu

go=${GO:-go}
programs=$(mktemp -d)
trap 'rm -rf "$programs"' EXIT
"$go" test -vet=off -race -c -o "$programs/" "$@"

folders=$("$go" list -f '{{.Dir}}' "$@")
echo "$folders" | while read -r folder; do
	program=$programs/${folder##*/}.test
	stories=$("$program" -test.list '^(Test|Fuzz|Example)')
	for story in $(echo "$stories" | grep -vE "${SKIP:-^$}"); do
		printf '%s\0' "$folder" "$program" "$story"
	done
done >"$programs/list"

# shellcheck disable=SC2016
xargs -0 -n 3 -P "$(nproc)" sh -c '
	began=$(date +%s)
	if output=$(cd "$0" && "$1" -test.paniconexit0 -test.timeout 20m -test.parallel 1 -test.run "^$2\$" 2>&1); then
		echo "ok   ${0##*/} $2 $(($(date +%s) - began))s"
	else
		printf "%s\nFAIL %s %s\n" "$output" "${0##*/}" "$2"
		exit 1
	fi' <"$programs/list"
