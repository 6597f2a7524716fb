package runner

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/support/memory"
)

// SharedGroup may read what all sides of a host need, such as the key of their TLS certificate.
const SharedGroup = "twinbox-sides"

// Systemd runs each process as the unit twinbox@NAME, with a user of its own. The units outlive the caller, and start at boot without it.
type Systemd struct {
	Program string
	Units   string // the folder for the units' settings: /etc/systemd/system

	users sync.Mutex // useradd fails while another has its files
}

func unit(p Process) string { return "twinbox@" + p.Name + ".service" }

// UserOf returns the name of a process's user, and of its group.
func UserOf(p Process) string {
	const prefix, longest = "twinbox-p-", 31
	if len(prefix+p.Name) <= longest && !strings.Contains(p.Name, ".") {
		return prefix + p.Name
	}
	sum := sha256.Sum256([]byte(p.Name))
	return fmt.Sprintf("twinbox-h-%x", sum[:10])
}

func command(ctx context.Context, program string, args ...string) error {
	if out, err := exec.CommandContext(ctx, program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", program, strings.Join(args, " "), err, bytes.TrimSpace(out))
	}
	return nil
}

// user makes it, if there is none.
func (r *Systemd) user(ctx context.Context, name string) (uid, gid int, err error) {
	r.users.Lock()
	defer r.users.Unlock()
	u, err := user.Lookup(name)
	if errors.As(err, new(user.UnknownUserError)) {
		err = command(ctx, "groupadd", "--system", "--force", SharedGroup)
		if err == nil {
			err = command(ctx, "useradd", "--system", "--user-group", "--groups", SharedGroup, "--no-create-home", "--home-dir", "/nonexistent", "--shell", "/usr/sbin/nologin", name)
		}
		if err == nil {
			u, err = user.Lookup(name)
		}
	}
	if err != nil {
		return 0, 0, err
	}
	uid, err = strconv.Atoi(u.Uid)
	gid, gidErr := strconv.Atoi(u.Gid)
	return uid, gid, errors.Join(err, gidErr)
}

// Command implements Runner. It has the agent's confinement, which hides the same folders as the unit's.
func (r *Systemd) Command(ctx context.Context, p Process, args ...string) (*exec.Cmd, error) {
	uid, gid, err := r.user(ctx, UserOf(p))
	if err != nil {
		return nil, err
	}
	as := &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
	groups, err := (&user.User{Username: UserOf(p), Gid: strconv.Itoa(gid)}).GroupIds()
	for _, group := range groups {
		id, badID := strconv.ParseUint(group, 10, 32)
		as.Groups, err = append(as.Groups, uint32(id)), errors.Join(err, badID)
	}
	cmd := exec.CommandContext(ctx, r.Program, args...)
	cmd.Dir, cmd.SysProcAttr = "/", &syscall.SysProcAttr{Credential: as}
	return cmd, err
}

// Prepare implements Runner.
func (r *Systemd) Prepare(ctx context.Context, p Process) error {
	uid, gid, err := r.user(ctx, UserOf(p))
	if err != nil {
		return err
	}
	files, err := os.ReadDir(p.Home)
	err = errors.Join(err, os.Chown(p.Home, -1, gid), os.Chmod(p.Home, 0o750|fs.ModeSetgid))
	for _, file := range files {
		if file.Type().IsRegular() {
			err = errors.Join(err, os.Chown(filepath.Join(p.Home, file.Name()), -1, gid))
		}
	}
	for _, folder := range p.Folders {
		err = errors.Join(err, give(folder, uid, gid))
	}
	for _, folder := range p.Spare {
		_ = give(folder, uid, gid) // the side reports one that it can't use
	}
	if err != nil {
		return err
	}
	text, path := r.Settings(p), filepath.Join(r.Units, unit(p)+".d", "host.conf")
	if old, _ := os.ReadFile(path); string(old) != text {
		if err := disk.MakeDir(vfs.Default, filepath.Dir(path)); err != nil {
			return err
		}
		if err := disk.ReplaceFile(vfs.Default, path, text); err != nil {
			return err
		}
		if err := errors.Join(os.Chmod(filepath.Dir(path), 0o755), os.Chmod(path, 0o644)); err != nil {
			return err
		}
	}
	return command(ctx, "systemctl", "enable", "--quiet", unit(p)) // which also has systemd read its files
}

// give hands a folder to a user, its contents first. Only an adopted side's has any.
func give(folder string, uid, gid int) error {
	if disk.Owner(folder) == uid {
		return nil
	}
	root, err := os.OpenRoot(folder) // so that no link in it leads out
	if err != nil {
		return err
	}
	defer root.Close()
	err = fs.WalkDir(root.FS(), ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		return root.Lchown(name, uid, gid)
	})
	if err != nil {
		return err
	}
	return errors.Join(root.Chmod(".", 0o700), root.Lchown(".", uid, gid))
}

// Settings returns what a process's unit has beyond deploy/twinbox@.service. A side keeps to its share of memory by itself, so the limit is only for one that runs wild.
func (r *Systemd) Settings(p Process) string {
	writable := slices.Clone(p.Folders)
	for _, folder := range p.Spare {
		writable = append(writable, "-"+folder)
	}
	return fmt.Sprintf(`# Written by the agent of this host.
[Unit]
RequiresMountsFor=%[1]s

[Service]
ExecStart=
ExecStart=%[2]s
User=%[3]s
ReadWritePaths=%[7]s
Environment=%[4]s=%[5]d
MemoryMax=%[6]d
`, quote(p.Folders), strings.ReplaceAll(quote(append([]string{r.Program}, p.Args...)), "$", "$$"), UserOf(p), memory.ShareVariable, p.Memory, 2*p.Memory, quote(writable))
}

func quote(words []string) string {
	var quoted []string
	for _, word := range words {
		quoted = append(quoted, strings.ReplaceAll(strconv.Quote(word), "%", "%%"))
	}
	return strings.Join(quoted, " ")
}

// Start implements Runner.
func (*Systemd) Start(ctx context.Context, p Process) error {
	return command(ctx, "systemctl", "start", "--no-block", unit(p))
}

// Stop implements Runner.
func (*Systemd) Stop(ctx context.Context, p Process) error {
	return command(ctx, "systemctl", "stop", unit(p))
}

// Reload implements Runner.
func (*Systemd) Reload(ctx context.Context, p Process) error {
	return command(ctx, "systemctl", "try-reload-or-restart", unit(p))
}

// Remove implements Runner.
func (r *Systemd) Remove(ctx context.Context, p Process) error {
	if err := command(ctx, "systemctl", "disable", "--quiet", unit(p)); err != nil {
		return err
	}
	if err := os.RemoveAll(filepath.Join(r.Units, unit(p)+".d")); err != nil {
		return err
	}
	r.users.Lock()
	defer r.users.Unlock()
	if _, err := user.Lookup(UserOf(p)); errors.As(err, new(user.UnknownUserError)) {
		return nil
	}
	return command(ctx, "userdel", UserOf(p))
}

// Close implements Runner.
func (*Systemd) Close() {}
