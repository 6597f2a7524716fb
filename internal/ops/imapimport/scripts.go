package imapimport

import (
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/frontend/imap/wire"
	"twinbox.dev/twinbox/internal/frontend/sieve"
	"twinbox.dev/twinbox/internal/support/client"
)

// scripts copies the account's Sieve scripts, over ManageSieve.
func (j *job) scripts(ctx context.Context, s Source, l Login, t tree, have *merge.Parcel, mayDelete bool) error {
	var secure *tls.Config
	if !s.Plain {
		secure = s.TLS.Clone()
		secure.ServerName, _, _ = net.SplitHostPort(s.Sieve)
	}
	c, err := client.DialSieve(s.Sieve, time.Minute, secure)
	if err != nil {
		return fmt.Errorf("%w; see --sieve, --ca-file and --plain", err)
	}
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	if s.Master != nil {
		err = c.Login(l.Name, s.Master.Name, s.Master.Password)
	} else {
		err = c.Login("", l.Name, l.Password)
	}
	if err != nil {
		return fmt.Errorf("logging in to %s: %w", s.Sieve, err)
	}
	var set merge.ScriptSet
	if set.Texts, set.Active, err = c.Scripts(); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(set.Texts)) {
		set.Texts[name] = j.keepMeaning(name, j.followFolders(name, set.Texts[name], t), c.Capabilities["IMPLEMENTATION"])
	}
	gone := map[string]string{}
	for _, n := range have.Scripts {
		_, kept := set.Texts[n.Name]
		if n.Kind == mailbox.Script && n.Exists && n.Imported && !kept {
			gone[n.Name] = n.Text
		}
	}
	if len(gone) > 0 {
		names := few(slices.Sorted(maps.Keys(gone)), "script")
		if !mayDelete {
			j.notef("left the scripts as they are, as a folder has failed, and the source lacks %s", names)
			return nil
		}
		place, err := s.SaveScripts(l.Name, gone)
		if err != nil {
			return fmt.Errorf("the source lacks %s, which couldn't be saved first: %w; see --save-in", names, err)
		}
		j.notef("the source no longer has %s; a copy is in %s", names, place)
	}
	return j.sendScripts(ctx, have.ScriptSet(), set)
}

// sendScripts counts the changes that the server has made.
func (j *job) sendScripts(ctx context.Context, before, set merge.ScriptSet) error {
	warnings, err := j.home.ImportScripts(ctx, j.account, set)
	j.Warnings = append(j.Warnings, warnings...)
	if err != nil || len(before.Texts) == 0 || maps.Equal(before.Texts, set.Texts) {
		return err
	}
	now, err := j.have(ctx)
	if err != nil {
		return err
	}
	after := now.ScriptSet().Texts
	for name, text := range before.Texts {
		if after[name] != text {
			j.Changes++
		}
	}
	return nil
}

// meantBy returns the folder that a script's name is for, or nil. Pigeonhole takes names in UTF-8, and Cyrus by default as IMAP lists them.
func (t tree) meantBy(name string) *folder {
	for _, listed := range []string{wire.EncodeUTF7(name), name} {
		i := slices.IndexFunc(t.folders, func(f folder) bool { return f.exists && f.there == listed })
		if i >= 0 {
			return &t.folders[i]
		}
	}
	return nil
}

// followFolders returns a script with the names that its folders have here.
func (j *job) followFolders(script, text string, t tree) string {
	own := space{separator: t.separator}
	if len(t.spaces.personal) > 0 {
		own = t.spaces.personal[0]
	}
	renamed, computed, _ := sieve.RenameFolders(text, func(there string) string { // the server says why a script can't be read
		if f := t.meantBy(there); f != nil {
			return f.here
		}
		here, isOwn := t.spaces.localName(there, own.separator)
		if isOwn || withoutPrefix(there, readable(own.prefix)) == "" {
			return here
		}
		j.noteOnce("the script %q names %s, but here no script can file in a shared folder, so that mail stays in INBOX", script, there)
		return there
	})
	namesChange := own.prefix != "" || own.separator != mailbox.Separator
	switch {
	case computed && namesChange:
		j.notef("check the script %q: it makes folders' names from variables, and here those have / between their levels, and no prefix", script)
	case renamed != text:
		j.notef("the script %q now has the names that its folders have here", script)
	}
	return renamed
}

// keepMeaning returns a script whose regular expressions match no mail here that they didn't on a source with that implementation.
func (j *job) keepMeaning(script, text, implementation string) string {
	same, unsure, _ := sieve.FromPigeonhole(text) // the server says why a script can't be read
	switch {
	case implementation == "Twinbox":
		return text
	case !strings.Contains(implementation, "Pigeonhole"): // whose library may well be Perl's
		same, unsure = text, unsure || same != text
	case same != text:
		j.notef("the script %q has had regular expressions rewritten, to match here what they did on the source", script)
	}
	if unsure {
		j.notef("check the script %q: a regular expression may match other mail here than on the source; see docs/sieve.md", script)
	}
	return same
}
