package main

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/authority"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/healer"
	"twinbox.dev/twinbox/internal/frontend/listen"
)

// fleetSetupCommands are those that make a fleet of hosts, and keep it going.
type fleetSetupCommands struct {
	Certificates fleetCertificatesCommand `cmd:"" help:"Make the fleet's authority, and a certificate for etcd's members."`
	Init         fleetInitCommand         `cmd:"" help:"Set up etcd's roles, and print the token with which machines join."`
	Token        fleetTokenCommand        `cmd:"" help:"Print a new token. The last one stops working."`
	Serve        fleetServeCommand        `cmd:"" help:"Heal pairs, record moves and admit hosts. Keep this running on each of etcd's machines."`
	Settings     fleetSettingsCommand     `cmd:"" help:"Show or replace the configuration that hosts give their sides."`
}

type folderFlag struct {
	Dir authority.Folder `default:"/etc/twinbox-fleet" placeholder:"DIR" env:"TWINBOX_FLEET" help:"The fleet's authority and credentials (${default})."`
}

type fleetCertificatesCommand struct {
	folderFlag
	Members []string `arg:"" name:"host" help:"Each name or address at which one of etcd's members is reached."`
}

func (c fleetCertificatesCommand) Run() error {
	if err := c.Dir.Certify(c.Members...); err != nil {
		return err
	}
	fmt.Printf("Give etcd %s, %s and %s, and start it. Then run `twinbox fleet init`.\n", c.Dir.Path(authority.CAFile), c.Dir.Path(authority.MemberFile), c.Dir.Path(authority.MemberKeyFile))
	return nil
}

type fleetTokenCommand struct {
	folderFlag
	Valid config.Duration `default:"24h" placeholder:"DURATION" help:"For how long machines can join with it (${default}). Those that do may be given any mail."`
}

func (c fleetTokenCommand) Run() error {
	ctx, stop := untilSignal()
	defer stop()
	if c.Valid.Duration <= 0 {
		return errors.New("--valid must be above 0")
	}
	token, err := c.Dir.NewToken(ctx, c.Valid.Duration)
	if err == nil {
		fmt.Println(token)
	}
	return err
}

type fleetInitCommand struct {
	fleetTokenCommand
	Directory []string         `required:"" placeholder:"URL" env:"TWINBOX_DIRECTORY" help:"The etcd members."`
	Allow     []config.Network `placeholder:"NET" help:"Where the hosts, routers and MTAs are, such as 10.0.0.0/16: those may deliver mail, and call admin ports. For later changes see \"fleet settings\"."`
}

func (c fleetInitCommand) Run() error {
	ctx, stop := untilSignal()
	defer stop()
	if err := c.Dir.Init(ctx, c.Directory, c.Allow); err != nil {
		return err
	}
	return c.fleetTokenCommand.Run()
}

type fleetServeCommand struct {
	folderFlag
	lifelineFlag
	HTTP  []string         `name:"http" placeholder:"ADDR" help:"Where to serve /metrics and /targets for Prometheus, such as 127.0.0.1:7090."`
	Allow []config.Network `placeholder:"NET" help:"Who may ask for those, besides loopback."`
	// NoAdmission keeps etcd's root off a machine; it gains no speed. It is off because some machine must admit hosts and new pairs.
	// Set it for a further healer on a machine that is not one of etcd's. See journal/hosts-keys.md.
	NoAdmission bool `help:"Only heal, and record moves. That needs neither root.pem nor ca.key."`
}

func (c fleetServeCommand) Run() error {
	log, flush := serviceLog()
	defer flush()
	ctx, stop := untilSignal()
	defer stop()
	c.atEOF(stop)
	orders, err := c.Dir.Open(directory.HealerUser)
	if err != nil {
		return err
	}
	defer orders.Close()
	clerk, err := c.Dir.Open(directory.ClerkUser)
	if err != nil {
		return err
	}
	defer clerk.Close()
	registry, mux := prometheus.NewRegistry(), http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.Handle("GET /targets", healer.Targets(orders))
	if len(c.HTTP) > 0 {
		port, err := listen.Open(config.Listener{Listen: c.HTTP, Allow: c.Allow}, log)
		if err != nil {
			return fmt.Errorf("--http: %w", err)
		}
		web := &http.Server{Handler: mux, ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute}
		defer web.Close()
		go web.Serve(port)
	}
	var parts sync.WaitGroup
	defer parts.Wait()
	defer stop()
	parts.Go(func() { healer.Run(ctx, orders, healer.Options{Log: log, Metrics: registry}) })
	parts.Go(func() { clerk.Clerk(ctx, log) })
	if c.NoAdmission {
		<-ctx.Done()
		return nil
	}
	return c.Dir.KeepDoor(ctx, log)
}
