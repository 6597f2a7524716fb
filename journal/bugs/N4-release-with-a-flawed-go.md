# N4: A release could be built with a Go whose library has known flaws

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** Go 1.26.8 has ten, and `make release` took it.
- **Cause:** Nothing checked, and a `toolchain` line in go.mod is ignored where `GOTOOLCHAIN=local` is set.
- **Fix:** packaging/release.sh refuses a Go before 1.26.10 or 1.27.3. CI and the README build the release with `GOTOOLCHAIN=go1.27.3`.
- **Cost:** That list must be raised by hand. The tests still run on whichever Go is installed.
- **Test:** `TestAReleaseRefusesAGoWithKnownFlaws` in test/layout.
- **Attack:** Held, on reading and with its own tests; no new case was run.
