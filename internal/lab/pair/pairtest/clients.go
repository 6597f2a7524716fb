package pairtest

import (
	"os"
	"os/exec"
	"testing"

	"twinbox.dev/twinbox/internal/lab/pair"
)

// Need skips a test if a program is not installed; in CI it fails the test.
func Need(t testing.TB, program, debianPackage string) {
	t.Helper()
	if _, err := exec.LookPath(program); err != nil {
		Lack(t, "found no %s: install Debian's %s", program, debianPackage)
	}
}

// Lack skips a test for want of something that it needs; in CI it fails the test.
func Lack(t testing.TB, format string, args ...any) {
	t.Helper()
	stop := t.Skipf
	if os.Getenv("CI") != "" {
		stop = t.Fatalf
	}
	stop(format, args...)
}

// Certificate writes a self-signed certificate for localhost and 127.0.0.1, and its key.
func Certificate(t testing.TB) (certFile, keyFile string) {
	t.Helper()
	certFile, keyFile, err := pair.WriteCertificate(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return certFile, keyFile
}
