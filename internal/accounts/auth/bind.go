package auth

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
)

// bindScheme marks a password that only an LDAP server can check. After it comes the entry, in base64.
const bindScheme = "LDAP-BIND"

// ByBind returns what is stored in place of the password of an LDAP entry, given in the form that the Binder takes.
func ByBind(entry string) string {
	return "{" + bindScheme + "}" + base64.StdEncoding.EncodeToString([]byte(entry))
}

// Binder asks an LDAP server. It fails with ErrDenied on that server's word, and with ErrBusy
// if only this question has had no answer. Any other error means that the server is away.
type Binder func(ctx context.Context, entry, password string) error

// Binds checks passwords by bind. So that users can log in while the LDAP
// server is away, it keeps a hash of the password that was last accepted for each.
type Binds struct {
	Binder Binder
	Folder string // has a file for each hash
	Log    *slog.Logger
}

// SetBinds lets in those whose password is stored as ByBind. Call it before any login.
func (a *Accounts) SetBinds(b Binds) { a.binds = b }

// check returns nil, ErrDenied or ErrBusy.
func (a *Accounts) check(ctx context.Context, try *attempt, holder Record, c claim) error {
	user, password := c.user, c.password
	encoded, byBind := strings.CutPrefix(holder.Password, "{"+bindScheme+"}")
	if !byBind || a.binds.Binder == nil {
		return a.verifier.verify(ctx, try, c)
	}
	entry, err := base64.StdEncoding.DecodeString(encoded)
	// Without a name or a password a bind is anonymous, and succeeds (RFC 4513, section 5.1).
	if err != nil || len(entry) == 0 || password == "" || len(password) > maxPassword {
		return ErrDenied
	}
	// A later owner of the name and the entry has another key, and so another file.
	sum := sha256.Sum256([]byte(holder.Key() + "\x00" + encoded))
	path := filepath.Join(a.binds.Folder, hex.EncodeToString(sum[:16]))
	verdict := a.binds.Binder(ctx, string(entry), password)
	remembered := recall(path, holder.passwordChanged())
	c.hash, c.private = remembered, true
	again := a.verifier.verify(ctx, try, c)

	var trouble error
	switch {
	case verdict == nil:
		if errors.Is(again, ErrDenied) {
			try.newPassword = true
			trouble = a.remember(ctx, try, path, password, holder.passwordChanged())
		}
	case errors.Is(verdict, ErrDenied):
		if again == nil { // it has been changed, or the entry is locked
			trouble = os.Remove(path)
		}
	case len(remembered) == 0, ctx.Err() != nil, errors.Is(verdict, ErrBusy): // a client mustn't choose the old password, by hanging up or by a crowd
		return ErrBusy
	default:
		return again
	}
	if trouble != nil {
		a.binds.Log.Warn("can't note a login for when the LDAP server is away", "account", user, "error", trouble)
	}
	return verdict
}

// recall returns "", which matches nothing, if the password has been changed since it was remembered.
func recall(path, changed string) string {
	text, _ := os.ReadFile(path)
	stored, then, _ := strings.Cut(string(text), " ")
	if info, err := os.Stat(path); err == nil && keepsPassword(then, changed, info.ModTime()) {
		return stored
	}
	return ""
}

func (a *Accounts) remember(ctx context.Context, try *attempt, path, password, changed string) error {
	job := newHashing(argon2Memory, try.doubt)
	if !a.verifier.begin(ctx, job) {
		a.verifier.end(job)
		return ErrBusy
	}
	job.right = true
	stored, err := Hash("ARGON2ID", password)
	if a.verifier.end(job); err != nil {
		return err
	}
	if err := os.MkdirAll(a.binds.Folder, 0o700); err != nil {
		return err
	}
	return Replace(path, stored+" "+changed, nil)
}
