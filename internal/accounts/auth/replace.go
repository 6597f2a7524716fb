package auth

import (
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// Replace writes a file in one step and durably, so that nobody reads half of it.
// It takes the owner and mode from like, unless that is nil: root may edit what the server must read.
func Replace(path, text string, like os.FileInfo) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("writing %s: %w", path, err)
		}
	}()
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path))
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.WriteString(text)
	if like != nil {
		err = errors.Join(err, takeOwner(file, like))
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// CheckReplace returns why a user couldn't edit a file, after a trial beside it. Only root can try for another user.
func CheckReplace(path string, editor *user.User) error {
	path = RealPath(path)
	like, _ := os.Stat(path) // an edit makes a file that is missing
	try := func() error {
		trial := path + ".trial" + strconv.Itoa(os.Getpid())
		defer os.Remove(trial)
		return Replace(trial, "", like)
	}
	switch strconv.Itoa(os.Geteuid()) {
	case editor.Uid:
		return try()
	case "0":
		groups, _ := editor.GroupIds() // a group that can't be looked up counts as none
		var ids []int
		for _, text := range append([]string{editor.Uid, editor.Gid}, groups...) {
			id, _ := strconv.Atoi(text)
			ids = append(ids, id)
		}
		return asUser(ids[0], ids[1:], try)
	}
	return nil
}

// asUser runs do on a thread that has a user's rights to files, and that ends with it.
func asUser(uid int, groups []int, do func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		done <- errors.Join(unix.Setgroups(groups), unix.Setfsgid(groups[0]), unix.Setfsuid(uid), do())
	}()
	return <-done
}

// takeOwner gives a new file the owner and group of the one that it replaces. Only root may give a file away,
// so either may stay the writer's, if nobody loses or gains access by that.
func takeOwner(file *os.File, like os.FileInfo) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	has, want, mode := info.Sys().(*syscall.Stat_t), like.Sys().(*syscall.Stat_t), like.Mode().Perm()
	refusal := func(err error) error {
		return fmt.Errorf("its owner and group (%d:%d) can't be kept, and one of them would lose access: "+
			"give the account file to the server's user with chown, and run commands as that user or as root: %w", want.Uid, want.Gid, err)
	}
	if has.Gid != want.Gid {
		err := file.Chown(-1, int(want.Gid))
		groupless := mode&^0o070 | mode&0o007<<3 // the group has what everybody has
		switch {
		case err == nil:
		case want.Gid == 0 || mode == groupless:
			mode = groupless
		default:
			return refusal(err)
		}
	}
	if has.Uid != want.Uid {
		err := file.Chown(int(want.Uid), -1)
		if err != nil && !needsNoOwnership(want, mode) {
			return refusal(err)
		}
	}
	return file.Chmod(mode)
}

// needsNoOwnership reports whether a file's owner is root, or has the same rights through the file's group.
func needsNoOwnership(file *syscall.Stat_t, mode os.FileMode) bool {
	if file.Uid == 0 {
		return true
	}
	owner, err := user.LookupId(strconv.Itoa(int(file.Uid)))
	if err != nil {
		return false
	}
	groups, _ := owner.GroupIds() // a group that can't be looked up counts as none
	return mode>>6&^(mode>>3) == 0 && slices.Contains(groups, strconv.Itoa(int(file.Gid)))
}
