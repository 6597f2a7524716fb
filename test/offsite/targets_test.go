package offsite_test

import (
	"os"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Bugs PR4 and PR12.
func TestAMistypedTargetIsRefused(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	s.env = []string{"AWS_ENDPOINT_URL=http://" + s.A.Admin, "AWS_ACCESS_KEY_ID=tester", "AWS_SECRET_ACCESS_KEY=secret"}
	s.refuses("write s3://mail/pair", s.A, "backup", "--follow", "--admin", s.bothSides(), "s3://mail//pair")
	s.refuses("would be a folder on this machine", s.A, "backup", "host:/backups")
	s.refuses("would be a folder on this machine", s.A, "backup", "--follow", "--admin", s.bothSides(), "s3:mail/pair")
}

// Bug PR18.
func TestABackupSaysWhyItCannotLockItsFolder(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	must.Succeed(t, os.MkdirAll(filepath.Join(s.target, "lock"), 0o700))
	s.refuses("can't be written", s.A, "backup", s.target)
	s.refuses("can't be written", s.A, "backup", "--follow", "--admin", s.bothSides(), s.target)
}
