package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/ops/reach"
	"twinbox.dev/twinbox/internal/support/trust"
)

// mailFlags is how a command reaches the servers that hold an account: by way of any server's configuration, or of the directory.
type mailFlags struct {
	adminFlags
	etcdFlags

	// orRecalling sets these while the directory is away.
	recalled *directory.Recollection
	unasked  error
}

func (m mailFlags) accounts() accountFlags {
	return accountFlags{directoryFlags: directoryFlags{m.configFlag, m.etcdFlags}}
}

// caller needs no configuration if the directory and a token are named.
func (m mailFlags) caller() (we caller, err error) {
	if len(m.Directory) > 0 && m.TokenFile != "" {
		tokens, err := m.tokens(nil)
		return caller{&config.Config{Directory: m.where()}, trust.OfToken(tokens...)}, err
	}
	if we, err = m.adminFlags.caller(); len(m.Directory) > 0 && we.config != nil {
		we.config.Directory = m.where()
	} else if len(m.Directory) > 0 {
		err = fmt.Errorf("name your token with --token-file, or a server of the fleet with --config: %w", err)
	}
	return we, err
}

type finder = reach.Finder

// withServers calls f, whose context ends at Ctrl-C.
func (m mailFlags) withServers(f func(context.Context, finder) error) error {
	we, err := m.caller()
	if err != nil {
		return err
	}
	c := we.config
	ctx, stop := untilSignal()
	defer stop()
	ownFirst := m.ownFirstIfApart(ctx)
	if !c.InFleet() {
		server, err := m.local()
		if err != nil {
			return err
		}
		return f(ctx, func(_ context.Context, account, pair string) ([2]transfer.Client, error) {
			if pair != "" {
				return [2]transfer.Client{}, fmt.Errorf("%s is of a lone pair, so --pair means nothing", m.Config)
			}
			return ownFirst(transfer.Reach(c.AdminAddresses(), server.Via, account), server.Address)
		})
	}
	client, err := directory.Open(c.Directory)
	if err != nil {
		return err
	}
	defer client.Close()
	d := m.guide(client)
	var channels sync.Map // by pair
	return f(ctx, func(ctx context.Context, account, pair string) (none [2]transfer.Client, _ error) {
		if pair == "" {
			var err error
			if pair, err = d.PairOf(ctx, account); err != nil {
				return none, err
			}
		}
		only, err := d.PairsOrOnly(ctx, pair)
		if err != nil {
			return none, err
		}
		p := only[0]
		via, known := channels.Load(pair)
		if !known {
			keys, err := d.PublicKeys(ctx, pair)
			if err != nil {
				return none, err
			}
			via, _ = channels.LoadOrStore(pair, we.channel(keys))
		}
		servers := transfer.Reach(p.Admins(), via.(*trust.Channel), account)
		if pair == c.Pair {
			return ownFirst(servers, p.Admins()[c.Side()])
		}
		return servers, nil
	})
}

// ownFirstIfApart returns a function that orders the servers of the configuration's pair. An account's home can stand in for the side
// on which a command is run only while the two are linked. Otherwise they hold different mail, and one name may even be two people's.
func (m mailFlags) ownFirstIfApart(ctx context.Context) func(servers [2]transfer.Client, own string) ([2]transfer.Client, error) {
	askOwn := sync.OnceValues(func() (bool, error) {
		own, err := m.local()
		if err != nil {
			return false, err
		}
		linked, err := own.Linked(ctx)
		if err == nil && !linked {
			fmt.Fprintf(os.Stderr, "The sides are not linked, so this acts on side %v only.\n", own.config.Side())
		} else if err != nil {
			fmt.Fprintf(os.Stderr, "Side %v doesn't answer, so this may act on side %v only.\n", own.config.Side(), own.config.Side().Peer())
		}
		return linked, err
	})
	return func(servers [2]transfer.Client, own string) ([2]transfer.Client, error) {
		linked, silence := askOwn()
		if linked {
			return servers, nil
		}
		if servers[1].Address == own {
			slices.Reverse(servers[:])
		}
		if silence != nil { // the peer acts for a side that is down
			return servers, nil
		}
		if err := servers[0].Ready(ctx); err != nil {
			return servers, fmt.Errorf("%w: wait until this side serves, or run the command on the other", err)
		}
		return servers, nil
	}
}

// warnOfLack follows a copy of a server's mail. behind is what reach.InStep said before that began.
func warnOfLack(server transfer.Client, behind error) {
	if behind != nil {
		fmt.Fprintf(os.Stderr, "This copy of %s may lack mail that only its peer has: %v\n", server.Address, behind)
	}
}
