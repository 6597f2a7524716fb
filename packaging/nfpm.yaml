# The .deb. release.sh sets the variables.
name: twinbox
version: ${VERSION}
arch: ${ARCH}
section: mail
maintainer: The Twinbox authors <maintainers@twinbox.invalid>
license: MIT
description: |-
  mail store that keeps every mailbox on a pair of servers
  Either server takes deliveries (LMTP) and serves clients (IMAP, POP3 and
  ManageSieve). Both keep working when they can't reach each other, and their
  copies converge afterwards, with no UID ever naming two messages.
depends: [passwd]
recommends: [ca-certificates]
scripts:
  postinstall: postinst
  preremove: prerm
contents:
  - {expand: true, src: "${TREE}/twinbox", dst: /usr/bin/twinbox}
  - {expand: true, src: "${WORK}/twinbox.service", dst: /lib/systemd/system/twinbox.service}
  - {expand: true, src: "${WORK}/twinbox-stand-in.service", dst: /lib/systemd/system/twinbox-stand-in.service}
  - {expand: true, src: "${WORK}/twinbox-offsite@.service", dst: /lib/systemd/system/twinbox-offsite@.service}
  - {expand: true, src: "${WORK}/twinbox-host.service", dst: /lib/systemd/system/twinbox-host.service}
  - {expand: true, src: "${WORK}/twinbox@.service", dst: /lib/systemd/system/twinbox@.service}
  - {expand: true, src: "${WORK}/twinbox-fleet.service", dst: /lib/systemd/system/twinbox-fleet.service}
  - {expand: true, src: "${WORK}/twinbox.1.gz", dst: /usr/share/man/man1/twinbox.1.gz}
  - {expand: true, src: "${TREE}/completions/twinbox.bash", dst: /usr/share/bash-completion/completions/twinbox}
  - {expand: true, src: "${TREE}/completions/twinbox.zsh", dst: /usr/share/zsh/vendor-completions/_twinbox}
  - {expand: true, src: "${TREE}/completions/twinbox.fish", dst: /usr/share/fish/vendor_completions.d/twinbox.fish}
  - {expand: true, src: "${WORK}/changelog.gz", dst: /usr/share/doc/twinbox/changelog.gz}
  - {expand: true, src: "${TREE}/LICENSE", dst: /usr/share/doc/twinbox/copyright}
  - {expand: true, src: "${TREE}/LICENSES-linked.txt", dst: /usr/share/doc/twinbox/LICENSES-linked.txt}
  - {expand: true, src: "${TREE}/*.md", dst: /usr/share/doc/twinbox/}
  - {expand: true, src: "${TREE}/docs", dst: /usr/share/doc/twinbox/docs, type: tree}
  - {expand: true, src: "${TREE}/deploy", dst: /usr/share/doc/twinbox/deploy, type: tree}
