#!/bin/sh
# Runs one row of docs/performance.md, and prints its line of figures.
# Further arguments go to twinlab: row.sh flat --server PATH --rival dovecot
row=$1
shift
small="catchup --quiet 500ms --mailboxes 4000 --messages 120000"
case $row in
split | wide | deep | rebuild) bench="catchup --shape $row --full --quiet 1s" ;;
wide-20000) bench="catchup --shape wide" ;;
plain) bench="$small --shape wide" ;;
unchanged) bench="$small --shape wide --unchanged 40000" ;;
depth) bench="$small --shape wide --depth 100" ;;
two) bench="catchup --shape two --quiet 500ms" ;;
flat) bench="steady --duration 15s" ;;
flat-800) bench="steady --duration 15s --connections 800" ;;
paced) bench="steady --duration 15s --rate 500" ;;
kill) bench="steady --duration 9s --kill" ;;
hot-50 | hot-2000) bench="hot --cases flap,flap-one --duration 6s --rate ${row#*-}" ;;
sessions) bench="sessions" ;;
*) echo "no such row: $row" >&2 && exit 2 ;;
esac
printf 'row=%s ' "$row"
exec "$(dirname "$0")/../../bin/twinlab" bench $bench "$@"
