package sieve

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// importFrom imports the user, with the scripts.
func (sc scene) importFrom(source *pair.Server) (string, error) {
	cmd := exec.Command(pairtest.Program(sc), "import", "imap", "imap://"+source.IMAP, "-", "--plain", "--sieve", source.Sieve, "--config", sc.A.ConfigFile)
	cmd.Stdin = strings.NewReader(user + ":" + pair.Password)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// activate is install for a script that requires its own extensions.
func (sc scene) activate(script string) {
	c := sc.editor(sc.A)
	must.Get(c.Do("PUTSCRIPT", "main", script))(sc)
	must.Get(c.Do("SETACTIVE", "main"))(sc)
}

func (sc scene) awaitStatusOfScript(broken bool) {
	sc.Helper()
	must.Eventually(sc, func() error {
		out, err := exec.Command(pairtest.Program(sc), "status", "--config", sc.A.ConfigFile).CombinedOutput()
		named := strings.Contains(strings.Join(strings.Fields(string(out)), " "), user+": the active Sieve script can't run")
		if named != broken || err != nil { // Bug HS1: it is a note, and leaves the exit code at 0.
			return fmt.Errorf("status says (%v):\n%s", err, out)
		}
		return nil
	})
}

func TestAnActiveScriptThatCannotRunFailsTheImportAndSkipsNoOther(t *testing.T) {
	for name, active := range map[string]string{"itself": `require "vacation"; vacation "Away.";`, "what it includes": `require "include"; include "away";`} {
		t.Run(name, func(t *testing.T) {
			source := start(t, stayLinked)
			source.install(source.A, "away", `vacation "Away.";`)
			source.activate(active)
			after := writeFile(t, t.TempDir(), "after.sieve", `require "fileinto"; fileinto "Junk";`)
			sc := newScene(t, fmt.Sprintf("[sieve]\nafter = [%q]\n%s", after, stayLinked)) // with no relay, and so no vacation

			said, err := sc.importFrom(source.A)
			if err == nil || !strings.Contains(said, "the active script can't run here") {
				t.Errorf("the import says (%v):\n%s", err, said)
			}
			sc.awaitStatusOfScript(true)
			sc.deliver(sc.A, "advert")
			sc.wantMail("Junk/advert")

			source.activate("keep;")
			must.Get(sc.importFrom(source.A))(t)
			sc.awaitStatusOfScript(false)
		})
	}
}

func TestAScriptThatTheConfigurationBreaksShowsInStatusBeforeAnyMailComes(t *testing.T) {
	sc := start(t, stayLinked)
	sc.install(sc.A, "away", `vacation "Away.";`)
	must.Succeed(t, sc.A.Stop())
	must.Succeed(t, sc.A.Configure("[sieve]\n"+stayLinked))
	sc.restart(sc.A)
	sc.awaitStatusOfScript(true)
}

// Bug I33.
func TestAScriptWhoseGlobalScriptIsRemovedShowsInStatus(t *testing.T) {
	global := t.TempDir()
	spam := writeFile(t, global, "spam.sieve", "keep;")
	sc := newScene(t, fmt.Sprintf("[sieve]\nglobal = %q\n%s", global, stayLinked))
	sc.activate(`require "include"; include :global "spam";`)
	for range 2 { // the survey at the start can find only the first
		must.Succeed(t, os.Remove(spam))
		sc.awaitStatusOfScript(true)
		writeFile(t, global, "spam.sieve", "keep;")
		sc.awaitStatusOfScript(false)
	}
}
