package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"slices"
	"syscall"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/userdb"
	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/support/amount"
)

// Check returns an error for whatever would stop the server from starting, or make it refuse an account, and
// a sentence for each other thing that is worth knowing. It changes nothing, so the server may be running.
func (s *Server) Check(ctx context.Context) (notes []string, _ error) {
	notes, fileErr := s.unused()
	more, databaseErr := s.checkDatabase(ctx)
	volumes, volumesErr := s.checkVolumes()
	clashes, unusable := s.ports().free(anywhere), s.ports().free(freeButForUs)
	// The file may be meant for another machine, and a service manager may make a socket's folder. So these are only notes.
	if unusable != nil && clashes == nil {
		notes = append(notes, "on this machine, as it is now, the server couldn't listen: "+unusable.Error())
	}
	return slices.Concat(notes, s.uneditable(), more, volumes, s.cacheNotes(), s.checkStandIns(ctx)), errors.Join(fileErr, databaseErr, volumesErr, clashes,
		checkKind("data", s.config.Data, fs.ModeDir, "a folder"), checkKind("witness", s.config.Witness, 0, "a file"))
}

// uneditable takes the data folder's owner for the server's user. It gives only a note, as a site may keep the file by other means.
func (s *Server) uneditable() []string {
	data, err := os.Stat(s.config.Data)
	if err != nil || s.config.InFleet() {
		return nil
	}
	id := data.Sys().(*syscall.Stat_t)
	owner, err := user.LookupId(fmt.Sprint(id.Uid))
	if err != nil { // as in a container
		owner = &user.User{Uid: fmt.Sprint(id.Uid), Gid: fmt.Sprint(id.Gid)}
	}
	if err := auth.CheckReplace(s.config.Accounts, owner); err != nil {
		return []string{fmt.Sprintf("as user %s, who owns the data, the server couldn't rewrite the account file, and would follow none of its peer's account commands: %v",
			cmp.Or(owner.Username, owner.Uid), err)}
	}
	return nil
}

func anywhere(string) error { return nil }

// freeButForUs passes over what may be due to a server that is running, or that has more rights than we.
func freeButForUs(address string) error {
	err := listen.Free(address)
	if errors.Is(err, syscall.EADDRINUSE) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}

// checkKind is for a path that the server makes if nothing is there.
func checkKind(key, path string, want fs.FileMode, kind string) error {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, syscall.ENOTDIR):
		return fmt.Errorf("%s: %w", key, err)
	case err == nil && info.Mode().Type() != want:
		return fmt.Errorf("%s must be %s, and %s is not", key, kind, path)
	}
	return nil
}

// unused returns a sentence for each thing in the configuration and the account file that has no effect.
// A bad line, which a server would start with, is an error.
func (s *Server) unused() ([]string, error) {
	if s.masters != nil {
		if err := auth.Check(s.config.Login.Masters); err != nil {
			return nil, err
		}
	}
	if s.config.InFleet() {
		return s.config.Unused(), nil
	}
	fields, err := auth.Unused(s.config.Accounts)
	return slices.Concat(s.config.Unused(), fields, s.zeroesWithALimit()), cmp.Or(err, auth.Check(s.config.Accounts))
}

// zeroesWithALimit names the lines that would have no quota in Dovecot, and have the default here.
func (s *Server) zeroesWithALimit() []string {
	records, _ := auth.List(s.config.Accounts) // unused reports a file that can't be read
	t := auth.Trouble{What: "has quota.default, as bytes=0:messages=N is what --messages writes; for no limit, write storage=0"}
	for _, r := range records {
		if r.Quota == 0 && r.MessageQuota > 0 && !r.FromDatabase {
			t.Count(r.Name)
		}
	}
	if t.Accounts == 0 || s.config.Quota.Default == 0 {
		return nil
	}
	return []string{t.String()}
}

// checkDatabase judges a fleet's rows by themselves, as a server may read only its own portion of the copy.
func (s *Server) checkDatabase(ctx context.Context) (notes []string, err error) {
	if s.database == nil {
		return nil, nil
	}
	known := userdb.Known{HadOwner: func(string) bool { return false }}
	if !s.config.InFleet() {
		if known, err = AccountFiles(s.config).Known(); err != nil {
			return nil, err
		}
	}
	verdict, err := s.database.Check(ctx, known)
	if err != nil {
		return nil, fmt.Errorf("the database: %w", err)
	}
	for _, t := range verdict.Notes {
		notes = append(notes, t.String())
	}
	for _, t := range verdict.Refusals {
		err = errors.Join(err, errors.New(t.String()))
	}
	return append(notes, "the database lists "+amount.Count(verdict.Accounts, "account")), err
}
