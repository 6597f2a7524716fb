package accounts_test

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// person is an account, as a site's own tools would enter it.
type person struct {
	id             int
	name, password string
	alias          string
	quota          int
	disabled       bool
}

// database is a real server, set up for one of the examples in deploy/.
type database struct {
	*daemon
	settings string       // shipped, with the ids that the test has asked for
	shipped  string       // the example, with our address in it
	change   func(string) // takes SQL or LDIF
	put      func(person)
	delete   func(id int)
}

const neverReused = "names_never_reused = true\n"

// kinds start a database at an address that is free. With ids its settings name a stable id.
var kinds = map[string]func(t *testing.T, address string, ids bool) *database{
	"postgres":     startPostgres,
	"mariadb":      startMariaDB,
	"ldap by hash": func(t *testing.T, address string, _ bool) *database { return startLDAP(t, address, false) },
	"ldap by bind": func(t *testing.T, address string, _ bool) *database { return startLDAP(t, address, true) },
}

func example(t *testing.T, name string, replacements ...string) string {
	text := string(must.Get(os.ReadFile(filepath.Join("..", "..", "deploy", name)))(t))
	return strings.NewReplacer(replacements...).Replace(text)
}

// daemon is a server's process, through its restarts.
type daemon struct {
	t     *testing.T
	dir   string
	user  *syscall.Credential // nil for our own
	args  []string
	ready func() error
	cmd   *exec.Cmd
	ended chan struct{}
}

func newDaemon(t *testing.T) *daemon {
	d := &daemon{t: t, dir: must.Get(os.MkdirTemp("", "db"))(t)} // t.TempDir is closed to other users
	t.Cleanup(func() {
		if d.cmd != nil && d.cmd.Process != nil {
			d.signal(syscall.SIGCONT)
			d.cmd.Process.Signal(syscall.SIGINT)
			d.cmd.Process.Signal(syscall.SIGTERM)
			<-d.ended
		}
		if log, _ := os.ReadFile(d.path("log")); t.Failed() {
			t.Logf("the database's log:\n%s", log)
		}
		os.RemoveAll(d.dir)
	})
	return d
}

func (d *daemon) path(name string) string { return filepath.Join(d.dir, name) }

func (d *daemon) command(args ...string) *exec.Cmd {
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Dir, cmd.SysProcAttr = d.dir, &syscall.SysProcAttr{Credential: d.user}
	return cmd
}

func (d *daemon) try(input string, args ...string) error {
	cmd := d.command(args...)
	cmd.Stdin = strings.NewReader(input)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", args[0], err, out)
	}
	return nil
}

func (d *daemon) start() {
	log := must.Get(os.OpenFile(d.path("log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))(d.t)
	defer log.Close()
	d.cmd = d.command(d.args...)
	d.cmd.Stdout, d.cmd.Stderr, d.cmd.SysProcAttr.Pdeathsig = log, log, syscall.SIGKILL
	started := make(chan error)
	d.ended = make(chan struct{})
	go func(cmd *exec.Cmd, ended chan struct{}) {
		runtime.LockOSThread() // Pdeathsig fires when the thread that forked ends, and package pair ends threads
		started <- cmd.Start()
		cmd.Wait()
		close(ended)
	}(d.cmd, d.ended)
	must.Succeed(d.t, <-started)
	must.Eventually(d.t, d.ready)
}

// signal reaches PostgreSQL's children too, which are each in a process group of their own. It returns them.
func (d *daemon) signal(s syscall.Signal) (children []int) {
	pid := d.cmd.Process.Pid
	syscall.Kill(pid, syscall.SIGSTOP) // so that it starts no more
	listed, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", pid))
	for field := range strings.FieldsSeq(string(listed)) {
		children = append(children, must.Value(strconv.Atoi(field)))
		syscall.Kill(children[len(children)-1], s)
	}
	syscall.Kill(pid, s)
	return children
}

func (d *daemon) kill() {
	children := d.signal(syscall.SIGKILL)
	<-d.ended
	d.cmd = nil
	for _, pid := range children {
		must.Await(d.t, "the database's children end", func() bool {
			maps, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
			return len(maps) == 0
		})
	}
}

// program finds one that Debian keeps out of a user's PATH.
func program(t *testing.T, pattern, debianPackage string) string {
	found, _ := filepath.Glob(pattern)
	path := cmp.Or(append(found, filepath.Base(pattern))...)
	pairtest.Need(t, path, debianPackage)
	return path
}

// tables has the columns of PostfixAdmin 3.3 that matter here, and an id of our own. %[1]s is its options for MySQL.
const tables = `
CREATE TABLE domain (domain varchar(255) PRIMARY KEY, active boolean NOT NULL DEFAULT true) %[1]s;
CREATE TABLE mailbox (username varchar(255) PRIMARY KEY, password varchar(255) NOT NULL, name varchar(255) NOT NULL DEFAULT '',
	quota bigint NOT NULL, domain varchar(255) NOT NULL, active boolean NOT NULL, id int, created timestamp NOT NULL DEFAULT CURRENT_TIMESTAMP) %[1]s;
CREATE TABLE alias (address varchar(255) PRIMARY KEY, goto text NOT NULL, active boolean NOT NULL DEFAULT true) %[1]s;
INSERT INTO domain (domain) VALUES ('x');
INSERT INTO alias (address, goto) VALUES ('away@x', 'somebody@example.org'), ('@x', 'first@x');
`

func sqlDatabase(d *daemon, settings string, ids bool, run func(string)) *database {
	shipped := settings
	settings = regexp.MustCompile(`,\n.* AS id\n`).ReplaceAllString(settings, "\n")
	hashes := map[string]string{} // a row that is put back has the same salt
	if ids {
		settings = strings.Replace(settings, "SELECT m.username", "SELECT m.id, m.username", 1)
	} else {
		settings = neverReused + settings
	}
	const remove = "DELETE FROM alias WHERE address <> '@x' AND goto IN (SELECT username FROM mailbox WHERE id = %d); DELETE FROM mailbox WHERE id = %[1]d;"
	return &database{d, settings, shipped, run, func(p person) {
		// Like PostfixAdmin, this writes no scheme, and gives each mailbox an alias to itself.
		if hashes[p.password] == "" {
			_, hashes[p.password], _ = strings.Cut(must.Value(auth.Hash("SHA256-CRYPT", p.password)), "}")
		}
		statements := fmt.Sprintf(remove, p.id) + fmt.Sprintf("INSERT INTO mailbox (username, password, quota, domain, active, id) VALUES ('%s', '%s', %d, 'x', %v, %d);",
			p.name, hashes[p.password], p.quota, !p.disabled, p.id)
		for alias := range strings.FieldsSeq(p.name + " " + p.alias) {
			statements += fmt.Sprintf("INSERT INTO alias (address, goto) VALUES ('%s', '%s');", alias, p.name)
		}
		run("BEGIN;" + statements + "COMMIT;")
	}, func(id int) { run("BEGIN;" + fmt.Sprintf(remove, id) + "COMMIT;") }}
}

func startPostgres(t *testing.T, address string, ids bool) *database {
	bin := filepath.Dir(program(t, "/usr/lib/postgresql/*/bin/initdb", "postgresql"))
	d := newDaemon(t)
	if os.Getuid() == 0 { // which it refuses to be
		u := must.Get(user.Lookup("postgres"))(t)
		uid, gid := must.Value(strconv.Atoi(u.Uid)), must.Value(strconv.Atoi(u.Gid))
		must.Succeed(t, os.Chown(d.dir, uid, gid))
		d.user = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
	}
	_, port, _ := net.SplitHostPort(address)
	psql := func(database, statements string) error {
		return d.try(statements, filepath.Join(bin, "psql"), "-X", "-v", "ON_ERROR_STOP=1", "-h", d.dir, "-p", port, "-U", "root", database)
	}
	must.Succeed(t, d.try("", filepath.Join(bin, "initdb"), "--no-sync", "--no-locale", "-E", "UTF8", "-U", "root", "--auth-local=trust", "--auth-host=scram-sha-256", "data"))
	d.args = []string{filepath.Join(bin, "postgres"), "-D", "data", "-F", "-k", d.dir, "-h", "127.0.0.1", "-p", port}
	d.ready = func() error { return psql("postgres", "SELECT 1") }
	d.start()
	must.Succeed(t, psql("postgres", "CREATE DATABASE postfixadmin; CREATE USER twinbox PASSWORD 'password';"))
	run := func(statements string) { must.Succeed(t, psql("postfixadmin", statements)) }
	run(fmt.Sprintf(tables, "") + "GRANT SELECT ON domain, mailbox, alias TO twinbox;")
	return sqlDatabase(d, example(t, "postfixadmin-postgres.toml", "127.0.0.1:5432", address), ids, run)
}

func startMariaDB(t *testing.T, address string, ids bool) *database {
	server := program(t, "/usr/sbin/mariadbd", "mariadb-server")
	d := newDaemon(t)
	_, port, _ := net.SplitHostPort(address)
	options := []string{"--no-defaults", "--datadir=" + d.path("data"), "--tmpdir=" + d.dir, "--innodb-log-file-size=4M", "--innodb-use-native-aio=0",
		"--skip-name-resolve", "--user=" + must.Get(user.Current())(t).Username}
	mariadb := func(statements string) error {
		return d.try(statements, "mariadb", "--no-defaults", "--socket="+d.path("socket"), "--user=root")
	}
	must.Succeed(t, d.try("", append(append([]string{"mariadb-install-db"}, options...), "--auth-root-authentication-method=normal", "--skip-test-db")...))
	d.args = append(append([]string{server}, options...), "--socket="+d.path("socket"), "--bind-address=127.0.0.1", "--port="+port)
	d.ready = func() error { return mariadb("SELECT 1") }
	d.start()
	must.Succeed(t, mariadb("CREATE DATABASE postfixadmin; CREATE USER twinbox IDENTIFIED BY 'password'; GRANT SELECT ON postfixadmin.* TO twinbox;"))
	run := func(statements string) { must.Succeed(t, mariadb("USE postfixadmin;"+statements)) }
	run(fmt.Sprintf(tables, "CHARACTER SET latin1 COLLATE latin1_general_ci"))
	return sqlDatabase(d, example(t, "postfixadmin-mysql.toml", "127.0.0.1:3306", address), ids, run)
}

const slapdConfig = `
include /etc/ldap/schema/core.schema
include /etc/ldap/schema/cosine.schema
include /etc/ldap/schema/inetorgperson.schema
include /etc/ldap/schema/misc.schema
attributetype ( 2.25.1 NAME 'mailQuota' SYNTAX 1.3.6.1.4.1.1466.115.121.1.15 )
attributetype ( 2.25.2 NAME 'proxyAddresses' EQUALITY caseIgnoreMatch SYNTAX 1.3.6.1.4.1.1466.115.121.1.15 )
attributetype ( 2.25.3 NAME 'pwdChangedTime' SYNTAX 1.3.6.1.4.1.1466.115.121.1.24 )
modulepath /usr/lib/ldap
moduleload back_mdb
TLSCertificateFile %s
TLSCertificateKeyFile %s
database mdb
directory %s
suffix dc=example,dc=org
rootdn cn=root,dc=example,dc=org
rootpw root
access to attrs=userPassword by dn.exact=cn=twinbox,dc=example,dc=org %s by * auth
access to filter=(description=hidden) attrs=employeeType by * none
access to * by users read
`

const firstEntries = `
dn: dc=example,dc=org
objectClass: domain

dn: ou=people,dc=example,dc=org
objectClass: organizationalUnit

dn: cn=twinbox,dc=example,dc=org
objectClass: person
sn: twinbox
userPassword: password
`

func startLDAP(t *testing.T, address string, byBind bool) *database {
	server := program(t, "/usr/sbin/slapd", "slapd")
	pairtest.Need(t, "ldapmodify", "ldap-utils")
	d := newDaemon(t)
	certificate, key := pairtest.Certificate(t)
	write(t, d.path("slapd.conf"), fmt.Sprintf(slapdConfig, certificate, key, d.dir, map[bool]string{true: "auth", false: "read"}[byBind]))
	as := []string{"-x", "-H", "ldap://" + address, "-D", "cn=root,dc=example,dc=org", "-w", "root"}
	modify := func(ldif string) { must.Succeed(t, d.try(ldif, append([]string{"ldapmodify", "-a"}, as...)...)) }
	d.args = []string{server, "-d", "0", "-f", d.path("slapd.conf"), "-h", "ldap://" + address}
	d.ready = func() error { return d.try("", append([]string{"ldapwhoami"}, as...)...) }
	d.start()
	modify(firstEntries)

	settings := example(t, "ldap.toml", "ldap.example.org", address, "/etc/ssl/certs/ca-certificates.crt", certificate,
		"login_by_bind = false", fmt.Sprint("login_by_bind = ", byBind))
	dn := func(id int) string { return fmt.Sprintf("dn: cn=%d,ou=people,dc=example,dc=org\n", id) }
	entered := map[int]bool{}
	return &database{d, settings, settings, modify, func(p person) {
		values := map[string]string{"mail": p.name, "userPassword": must.Value(auth.Hash("SSHA", p.password)), "mailQuota": strconv.Itoa(p.quota),
			"mailLocalAddress": cmp.Or(p.alias, p.name), "employeeType": map[bool]string{true: "former", false: "staff"}[p.disabled]}
		add, change := "objectClass: inetOrgPerson\nobjectClass: extensibleObject\nsn: s\n", "changetype: modify\n"
		for attribute, value := range values {
			add += fmt.Sprintf("%s: %s\n", attribute, value)
			change += fmt.Sprintf("replace: %s\n%[1]s: %s\n-\n", attribute, value)
		}
		modify(dn(p.id) + map[bool]string{true: change, false: add}[entered[p.id]])
		entered[p.id] = true
	}, func(id int) {
		modify(dn(id) + "changetype: delete\n")
		delete(entered, id)
	}}
}
