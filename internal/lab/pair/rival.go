package pair

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"strconv"
	"syscall"
	"text/template"
)

// ErrNoRival is returned by New when Dovecot or Cyrus is asked for and isn't there.
var ErrNoRival = errors.New("the rival is missing")

// A rival is what Dovecot and Cyrus have in common: many processes, a configuration from a template, and no mail stored as root.
type rival struct {
	root     bool
	owner    *user.User // of the mail
	group    *user.Group
	uid, gid int
}

// newRival finds an owner for the mail, and lets it into the pair's folder.
func newRival(dir string) (r rival, err error) {
	r.root = os.Geteuid() == 0
	if r.root {
		r.owner, err = user.Lookup("nobody")
	} else {
		r.owner, err = user.Current()
	}
	if err != nil {
		return r, err
	}
	r.group, err = user.LookupGroupId(r.owner.Gid)
	if err != nil {
		return r, err
	}
	r.uid, _ = strconv.Atoi(r.owner.Uid) // decimal on Linux
	r.gid, _ = strconv.Atoi(r.owner.Gid)
	return r, r.admit(dir)
}

func (r rival) admit(dir string) error {
	if !r.root {
		return nil
	}
	if err := os.Chmod(dir, 0o755); err != nil {
		return err
	}
	if err := r.asOwner(exec.Command("test", "-x", dir)).Run(); err != nil {
		return fmt.Errorf("user %s, who owns the rival's mail, can't reach %s: give its parents mode o+x (%w)", r.owner.Username, dir, err)
	}
	return nil
}

func (r rival) asOwner(cmd *exec.Cmd) *exec.Cmd {
	if r.root {
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(r.uid), Gid: uint32(r.gid)}}
	}
	return cmd
}

// render fills in a template for one side. It adds the values that every rival has.
func (r rival) render(text string, s *Server, values map[string]any) ([]byte, error) {
	port := func(address string) (string, error) {
		_, port, err := net.SplitHostPort(address)
		return port, err
	}
	t, err := template.New("").Funcs(template.FuncMap{"port": port}).Parse(text)
	if err != nil {
		return nil, err
	}
	values["Server"], values["Dials"] = s, s.dials
	values["Root"], values["Owner"], values["Group"] = r.root, r.owner, r.group
	var filled bytes.Buffer
	err = t.Execute(&filled, values)
	return filled.Bytes(), err
}

func (rival) forks() bool { return true }
