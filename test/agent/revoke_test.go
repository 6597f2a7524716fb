package agent_test

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/must"
)

func (s *site) expectShutOut(c *etcd.Client, who string) {
	s.t.Helper()
	if _, err := c.Get(s.t.Context(), root+"place/", etcd.WithPrefix()); !directory.IsDenied(err) {
		s.t.Errorf("%s reads the directory: %v", who, err)
	}
}

// Bugs GK1, GK2 and GK12.
func TestAHostIsListedAndRevokedWhateverItHasWritten(t *testing.T) {
	s := found(t, 1)
	h1, h2 := s.hosts["h1"], s.machine(2)
	s.do(h2.joining("--runner", "children")...) // and its agent never runs
	h1.stop()
	ctx, thief := t.Context(), s.as(filepath.Join(h1.state, "directory.pem"))
	report := must.Get(thief.Delete(ctx, root+"host/h1/report", etcd.WithPrevKV()))(t).PrevKvs[0].Value
	for _, leaf := range []string{"a/report", "a/alive", "x/report", "x/alive"} {
		must.Get(thief.Put(ctx, root+"host/h1/"+leaf, string(report)))(t)
	}
	if list := s.do("host", "list"); !strings.Contains(list, "\nh1 ") || !strings.Contains(list, "\nh2 ") || strings.Contains(list, "h1/") {
		t.Errorf("h1 and h2 have joined:\n%s", list)
	}
	for _, h := range []*host{h1, h2} {
		c := s.as(filepath.Join(h.state, "directory.pem"))
		s.do("host", "revoke", h.name)
		s.expectShutOut(c, h.name)
	}
	if left := must.Get(s.as(s.keys.Path("root.pem")).Get(ctx, root+"host/", etcd.WithPrefix()))(t); left.Count > 0 {
		t.Errorf("they have left %v", left.Kvs)
	}
	s.refuses("no such host", "host", "revoke", "h3")
	s.do("host", "remove", "h2")
	s.do(s.machine(3).joining("--runner", "children", "--name", "h2")...)
}

// Bugs GK3, GK8 and GK10.
func TestAPairsCertificateEndsWithItsKeyAndWithThePair(t *testing.T) {
	s := found(t, 4)
	s.refuses("a pair's name", "pair", "add", ".p1")
	s.do("pair", "add", "p1")
	a, b := s.sidesOf("p1")
	first := s.as(a.file("p1", "directory.pem"))
	must.Get(first.Put(t.Context(), root+"key/p1/c", "anything"))(t)
	s.do("fleet", "rotate-keys", "--pause", "0s", "--patience", "1m")
	s.expectShutOut(first, "the first key")

	second := s.as(a.file("p1", "directory.pem"))
	s.do("fleet", "settings", "--pair", "p1", s.write("settings", "log_level = 'debug'"))
	s.healer.end(syscall.SIGTERM) // so that nothing is swept
	must.Eventually(t, func() error { return s.command("pair", "remove", "p1").Run() })
	s.expectShutOut(second, "a pair that was removed")
	for _, h := range []*host{a, b} {
		s.awaitCopy(h, "p1", func(c healing.Copy) bool { return c.State == healing.None })
	}
	s.start("healer", s.command("fleet", "serve"))
	s.do("pair", "add", "p1")
	s.expectShutOut(second, "an earlier pair of that name")
	if own := s.do("fleet", "settings", "--pair", "p1"); own != "" {
		t.Errorf("the new pair has the settings %q", own)
	}
}

// Bug K126.
func TestOnlyTheTokenChangesAHostsSite(t *testing.T) {
	s := found(t, 1)
	h := s.hosts["h1"]
	h.stop()
	thief := s.as(filepath.Join(h.state, "directory.pem"))
	must.Get(thief.Put(t.Context(), root+"host/h1/report", `{"site":"elsewhere"}`))(t)
	if _, err := thief.Delete(t.Context(), root+"wish/terms/h1"); !directory.IsDenied(err) {
		t.Errorf("it can drop its terms: %v", err)
	}
	if list := s.do("host", "list"); !strings.Contains(list, h.place) || strings.Contains(list, "elsewhere") {
		t.Errorf("its report is believed:\n%s", list)
	}
	h.place = "north"
	s.do(h.joining("--runner", "children")...)
	must.Await(t, "its new site", func() bool { return strings.Contains(s.do("host", "list"), "north") })
}
