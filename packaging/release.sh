#!/bin/sh
# release.sh VERSION ARCH... builds a tarball and a .deb for each architecture, into dist/. Run it by `make release`.
set -eu
cd "$(dirname "$0")/.."
umask 022
GO=${GO:-go}
VERSION=$1
shift
# With the commit's time on every file, one commit and one toolchain always give the same bytes.
SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct 2>/dev/null || date +%s)}
export VERSION SOURCE_DATE_EPOCH

# compiler ARCH prints the C compiler for it, which zstd needs.
compiler() {
	case $1 in
	"$($GO env GOHOSTARCH)") $GO env CC ;;
	amd64) echo x86_64-linux-gnu-gcc ;;
	arm64) echo aarch64-linux-gnu-gcc ;;
	*) echo "$1-linux-gnu-gcc" ;;
	esac
}

# licences prints the terms of all that is linked into the program. It fails if a module has none.
licences() {
	echo "Twinbox $VERSION is under the MIT licence. It contains the software below, each part under its own terms."
	echo "The source of each Go module is at its path, or from: go mod download PATH@VERSION"
	section "The Go standard library" "$($GO env GOROOT)/LICENSE"
	section "The GNU C Library, linked statically. To link with another, build from source with make static" \
		/usr/share/doc/libc6/copyright /usr/share/common-licenses/LGPL-2.1
	$GO list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}}@{{.Version}} {{.Dir}}{{end}}{{end}}' ./cmd/twinbox >"$work/modules"
	sort -u "$work/modules" | while read -r module dir; do
		files=$(cd "$dir" && find . -type f ! -name '*.go' ! -path '*/testdata/*' \( -iname '*licen[cs]e*' -o -name 'COPYING*' -o -name 'NOTICE*' \) | sort)
		[ -n "$files" ] || { echo "$module has no licence file" >&2; exit 1; }
		# shellcheck disable=SC2086
		(cd "$dir" && section "$module" $files)
	done
}

section() {
	printf '\n\n======== %s ========\n\n' "$1"
	shift
	cat "$@"
}

# The oldest patch of each series of Go in whose library we know no flaw. Raise them as govulncheck finds more.
toolchain=$($GO env GOVERSION)
case $(echo "$toolchain" | sed -n 's/^go1\.\([0-9]*\)\.\([0-9]*\).*/\1 \2/p') in
26\ [1-9][0-9] | 27\ [3-9] | 27\ [1-9][0-9] | 2[89]\ * | [3-9][0-9]\ *) ;;
*)
	echo "$toolchain has known flaws, or is no release. Use Go 1.26.10, 1.27.3 or later: make release RELEASE_GO=go1.27.3" >&2
	exit 1
	;;
esac

for ARCH; do
	command -v "$(compiler "$ARCH")" >/dev/null || {
		echo "found no $(compiler "$ARCH"): install Debian's crossbuild-essential-$ARCH, or build less with: make release ARCHES=$($GO env GOHOSTARCH)" >&2
		exit 1
	}
done

rm -rf dist
mkdir dist
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# What is the same for every architecture.
common=$work/common
mkdir -p "$common/completions"
cp -r README.md CHANGELOG.md ARCHITECTURE.md SECURITY.md LICENSE docs deploy packaging/Containerfile "$common"
$GO build -ldflags="-X main.release=v$VERSION" -o "$work/twinbox" ./cmd/twinbox
"$work/twinbox" help --man >"$common/twinbox.1"
for shell in bash zsh fish; do
	"$work/twinbox" completion $shell >"$common/completions/twinbox.$shell"
done

# What the .deb wants in another form.
for unit in $(cd deploy && echo *.service); do
	sed 's|/usr/local/bin/|/usr/bin/|' "deploy/$unit" >"$work/$unit"
done
gzip -9n <"$common/twinbox.1" >"$work/twinbox.1.gz"
gzip -9n <CHANGELOG.md >"$work/changelog.gz"
export WORK="$work"

for ARCH; do
	name=twinbox-$VERSION-linux-$ARCH
	export ARCH TREE="$work/$name"
	cp -r "$common" "$TREE"
	CC=$(compiler "$ARCH") GOARCH=$ARCH make -s static STATIC="$TREE/twinbox" STAMP="-X main.release=v$VERSION"
	(export GOARCH="$ARCH" CGO_ENABLED=1 && licences) >"$TREE/LICENSES-linked.txt"
	chmod -R u=rwX,go=rX "$TREE"
	find "$work" -exec touch -d "@$SOURCE_DATE_EPOCH" {} +
	tar -C "$work" --sort=name --owner=0 --group=0 --numeric-owner -czf "dist/$name.tar.gz" "$name"
	(cd packaging && $GO tool nfpm package --packager deb --target ../dist)
done

(cd dist && sha256sum -- * >"$work/sums" && cp "$work/sums" SHA256SUMS && cat SHA256SUMS)
