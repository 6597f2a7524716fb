package authority

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
	"unicode"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/support/trust"
)

// Init sets a fleet up in an etcd that trusts the folder's authority. It may be repeated, as for other endpoints.
// Its first settings let some networks deliver mail and reach the admin ports, and the folder's token open those.
func (f Folder) Init(ctx context.Context, endpoints []string, allow config.Networks) error {
	if err := checkEndpoints(endpoints); err != nil {
		return err
	}
	open := f.signer
	if isOpen(endpoints) {
		open = f.found
	}
	s, err := open()
	if err != nil {
		return err
	}
	for _, user := range []string{directory.RootUser, directory.HealerUser, directory.ClerkUser, directory.RouterUser} {
		key := newKey()
		certificate, err := s.sign(newTemplate(user, forGood), key.Public())
		if err == nil {
			err = f.write(user+".pem", Credential(certificate, key))
		}
		if err != nil {
			return err
		}
	}
	c, err := directory.Open(f.at(endpoints, directory.RootUser))
	if err != nil {
		return err
	}
	defer c.Close()
	if err = (directory.Root{Client: c}).Found(ctx); err == nil && !isOpen(endpoints) {
		err = directory.Root{Client: c}.Guard(ctx)
	}
	if err == nil {
		err = f.settle(ctx, c, allow)
	}
	if err == nil {
		err = f.writeEnvironment(endpoints)
	}
	if err != nil {
		return err
	}
	return f.write(endpointsFile, []byte(strings.Join(endpoints, "\n")+"\n"))
}

func (f Folder) settle(ctx context.Context, c *directory.Client, allow config.Networks) error {
	if _, err := os.Stat(f.Path(OperatorFile)); err != nil {
		if err := f.write(OperatorFile, config.NewKey()); err != nil {
			return err
		}
	}
	token, err := config.ReadToken(f.Path(OperatorFile))
	if err != nil {
		return err
	}
	if all, err := directory.ReadSettings(ctx, c); err != nil || all[""] != "" {
		return err
	}
	networks := []string{}
	for _, n := range allow {
		networks = append(networks, strconv.Quote(n.String()))
	}
	return directory.Root{Client: c}.SetSettings(ctx, "", "", fmt.Sprintf("[lmtp]\nallow = [%[1]s]\n\n[admin]\nallow = [%[1]s]\noperators.fleet = %[2]q\n", strings.Join(networks, ", "), trust.KeyOfToken(token)))
}

func (f Folder) writeEnvironment(endpoints []string) error {
	dir, err := filepath.Abs(string(f))
	if err != nil {
		return err
	}
	root := Folder(dir).at(endpoints, directory.RootUser)
	var text []byte
	for _, v := range [][2]string{{"FLEET", dir}, {"TOKEN_FILE", Folder(dir).Path(OperatorFile)}, {"DIRECTORY", strings.Join(endpoints, ",")},
		{"DIRECTORY_CA", root.CAFile}, {"DIRECTORY_CERT", root.CertFile}, {"DIRECTORY_KEY", root.KeyFile}} {
		text = fmt.Appendf(text, "export TWINBOX_%s='%s'\n", v[0], strings.ReplaceAll(v[1], "'", `'\''`))
	}
	return f.write(EnvironmentFile, text)
}

func checkEndpoints(endpoints []string) error {
	for _, endpoint := range endpoints {
		u, err := url.Parse(endpoint)
		if err != nil || u.Port() == "" || !(u.Scheme == "https" && !isOpen(endpoints) || u.Scheme == "http" && config.IsLoopback(u.Hostname())) {
			return fmt.Errorf(`%q must be like "https://etcd1.example.org:2379"; "http://" has no roles, and is only for trials on loopback`, endpoint)
		}
	}
	if len(endpoints) == 0 {
		return errors.New("name etcd's members with --directory")
	}
	return nil
}

// Open returns a client for one of the fleet's own users.
func (f Folder) Open(user string) (*directory.Client, error) {
	where, err := f.As(user)
	if err != nil {
		return nil, err
	}
	return directory.Open(where)
}

// KeepDoor admits hosts, and signs pairs' certificates, until ctx ends.
func (f Folder) KeepDoor(ctx context.Context, log *slog.Logger) error {
	s, err := f.signer()
	if err != nil {
		return err
	}
	where, err := f.As(directory.RootUser)
	if err != nil {
		return err
	}
	c, err := directory.Open(where)
	if err != nil {
		return err
	}
	defer c.Close()
	directory.Doorkeeper{Client: c, Open: isOpen(where.Endpoints), Log: log, Sign: func(user string, key trust.PublicKey) ([]byte, error) {
		public, err := key.Parse()
		if err != nil {
			return nil, err
		}
		return s.sign(newTemplate(user, forGood), public)
	}}.Run(ctx)
	return nil
}

// A Token lets machines join a fleet.
type Token struct {
	Endpoints   []string `json:"endpoints"`
	CA          string   `json:"ca"` // as a file has it
	Certificate []byte   `json:"certificate"`
	Secret      string   `json:"secret"` // which gives the certificate's key
}

const tokenPrefix = "twinbox1."

// NewToken returns one that is good for some time. All earlier ones stop working.
func (f Folder) NewToken(ctx context.Context, life time.Duration) (t Token, _ error) {
	s, err := f.signer()
	if err != nil {
		return t, err
	}
	where, err := f.As(directory.RootUser)
	if err != nil {
		return t, err
	}
	ca, err := os.ReadFile(f.Path(CAFile))
	if err != nil {
		return t, err
	}
	t = Token{Endpoints: where.Endpoints, CA: string(ca), Secret: rand.Text()}
	c, err := directory.Open(where)
	if err != nil {
		return t, err
	}
	defer c.Close()
	if err := f.checkPeerPorts(ctx, directory.Root{Client: c}); err != nil {
		return t, err
	}
	key := trust.KeyOfToken(t.Secret)
	user, err := directory.Root{Client: c}.AllowJoining(ctx, key.ID(), isOpen(t.Endpoints))
	if err != nil {
		return t, err
	}
	public, _ := key.Parse() // it was just made
	t.Certificate, err = s.sign(newTemplate(user, life), public)
	return t, err
}

func (t Token) String() string {
	text, _ := json.Marshal(t) // it holds nothing that could be refused
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(text)
}

// Credential returns the text of the file with which it reaches the directory.
func (t Token) Credential() []byte {
	return Credential(t.Certificate, trust.OfToken(t.Secret).Certificate.PrivateKey)
}

// ParseToken refuses one that has expired, of which etcd would say only that it can't be reached.
func ParseToken(text string, now time.Time) (t Token, _ error) {
	errMalformed := errors.New("that is not a whole token, as `twinbox fleet token` prints")
	if strings.HasPrefix(text, "\xff\xfe") || strings.HasPrefix(text, "\xfe\xff") {
		return Token{}, errors.New("the token is in UTF-16; save it as UTF-8")
	}
	pieces := strings.FieldsFunc(text, func(c rune) bool { return unicode.IsSpace(c) || c == '\ufeff' }) // as an editor or a mail has left it
	coded, found := strings.CutPrefix(strings.Join(pieces, ""), tokenPrefix)
	plain, err := base64.RawURLEncoding.DecodeString(coded)
	if !found || err != nil || json.Unmarshal(plain, &t) != nil || checkEndpoints(t.Endpoints) != nil {
		return Token{}, errMalformed
	}
	certificate, err := x509.ParseCertificate(t.Certificate)
	if err != nil || trust.KeyOf(certificate) != trust.KeyOfToken(t.Secret) {
		return Token{}, errMalformed
	}
	if now.After(certificate.NotAfter) {
		return Token{}, fmt.Errorf("the token expired at %s: get another from `twinbox fleet token`", certificate.NotAfter.Format(time.RFC3339))
	}
	return t, nil
}
