package front

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/ports"
)

// Where Debian has nginx, and its proxy for mail.
const (
	NginxProgram = "/usr/sbin/nginx"
	NginxModule  = "/usr/lib/nginx/modules/ngx_mail_module.so"
)

// Nginx is a mail proxy with a certificate of its own making.
type Nginx struct {
	*program
	// Addresses has the one on which it listens in place of each port of its configuration, such as "993".
	Addresses map[string]string
}

// StartNginx runs deploy/nginx-fleet.conf, or something like it, with its files in dir.
func StartNginx(ctx context.Context, dir, conf string, router *Router) (*Nginx, error) {
	cert, key, err := pair.WriteCertificate(dir)
	n := &Nginx{Addresses: map[string]string{}}
	conf = regexp.MustCompile(`listen \d+`).ReplaceAllStringFunc(conf, func(line string) string {
		address, noPort := ports.Reserve()
		n.Addresses[strings.TrimPrefix(line, "listen ")], err = address, errors.Join(err, noPort)
		return "listen " + address
	})
	conf = fmt.Sprintf("load_module %s; daemon off; master_process off; pid %s/pid; events { worker_connections 4096; }\n", NginxModule, dir) +
		strings.NewReplacer("127.0.0.1:7091", router.HTTP, "/etc/twinbox/fullchain.pem", cert, "/etc/twinbox/privkey.pem", key).Replace(conf)
	path := filepath.Join(dir, "nginx.conf")
	if err := errors.Join(err, os.WriteFile(path, []byte(conf), 0o644)); err != nil {
		return nil, err
	}
	if n.program, err = launch(exec.Command(NginxProgram, "-e", "stderr", "-c", path)); err != nil {
		return nil, err
	}
	return n, n.await(ctx, func() error {
		conn, err := net.Dial("tcp", n.Addresses["993"])
		if err != nil {
			return err
		}
		return conn.Close()
	})
}
