#!/bin/sh
# Runs each test of the packages named in a process of its own, on all cores, and prints how long each took. It goes on after a failure.
# Under the race detector a story's process has one thread (see fakeclock.OneThread), so `go test` would keep a whole package to one core.
# FLAGS are for the build. ONLY and SKIP are patterns for the tests' names. TIMES repeats each, and then only failures are printed.
set -eu

go=${GO:-go}
programs=$(mktemp -d)
trap 'rm -rf "$programs"' EXIT
folders=$("$go" list -f '{{if or .TestGoFiles .XTestGoFiles}}{{.Dir}}{{end}}' "$@")
# shellcheck disable=SC2086
"$go" test -vet=off ${FLAGS:-} -c -o "$programs/" $folders

echo "$folders" | while read -r folder; do
	program=$programs/${folder##*/}.test
	all=$(cd "$folder" && "$program" -test.list '^(Test|Fuzz|Example)')
	for name in $(echo "$all" | grep -E "${ONLY:-.}" | grep -vE "${SKIP:-^$}"); do
		for _ in $(seq "${TIMES:-1}"); do
			printf '%s\0' "$folder" "$program" "$name"
		done
	done
done >"$programs/list"
test -s "$programs/list" || { echo "no test was chosen" >&2; exit 1; }

# shellcheck disable=SC2016
xargs -0 -n 3 -P "$(nproc)" sh -c '
	began=$(date +%s)
	case $0 in */stories/*) subtests=1 ;; *) subtests=5 ;; esac
	if ! output=$(cd "$0" && "$1" -test.paniconexit0 -test.timeout 20m -test.parallel "$subtests" -test.run "^$2\$" 2>&1); then
		printf "%s\nFAIL %s %s\n" "$output" "${0##*/}" "$2"
		exit 1
	elif [ -z "${TIMES:-}" ]; then
		echo "ok   ${0##*/} $2 $(($(date +%s) - began))s"
	fi' <"$programs/list"
