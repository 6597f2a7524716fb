package layout_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"maps"
	"slices"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"

	"twinbox.dev/twinbox/internal/lab/must"
)

// After a lost disk, a stand-in may have the only copy of an acknowledged change. So whatever destroys mail, bounces it, puts it
// back or calls something complete must ask lodging's guard. These tests refuse any new way to do so until it has, or is listed here.

// irreversible are the methods by which that is done, or by which a side takes itself to have the pair's last word.
var irreversible = strings.Fields(`
	Erase() Purge() DiscardQuarantined() DiscardCopy() Vacate() Shed() Volumes.Reclaim() RetireDisk() GiveUpMissed() AcknowledgeGaps() Returner()
	SpeaksForPair() InStep InStep() PeerGone PeerGone() PeerWrittenOff() CaughtUp MayWipe`)

// reversible are the other methods that change an account from outside.
var reversible = strings.Fields(`
	Move Remove SetLegalHold Jot RevokeFrom Announce BeginImporting EndImporting ImportRights ImportScripts RestoreScripts
	Seal SealCopy OutrankSeals Unseal Import Mirror CloseGaps Outbid Reopen`)

// guards ask it, or return what it has said.
var guards = []string{"Allows()", "Unread", "Unread()", "unread", "knows()", "Knowledge()", "reach.InStep()"}

// unconcerned are below the guard, or are the guard, or have no side's mail in reach.
var unconcerned = []string{"internal/core", "internal/storage", "internal/lab", "internal/node/nodetest", "internal/replication/lodging",
	"internal/fleet/directory", "internal/fleet/route", "internal/ops/status", "cmd/twinlab"}

// exempt says why a function, named as package.Type.Method, need not ask.
var exempt = map[string]string{
	"main.accountEraseCommand.Run": asksBySide, "accounts.Commands.Erase": asksBySide, "accounts.Side.Erase": asksBySide, "accounts.Fleet.Erase": asksBySide,

	"removal.Keeper.tend": "Pass has asked", "removal.Keeper.examine": "Pass has asked",
	"manage.job.purgeCopies":         "change has asked",
	"manage.job.undelete":            "it puts mail back by the node's Knowledge",
	"move.Server.discard":            "serveVacate has asked",
	"deleted.binKeeper.shed":         "run has asked, unless the disk is full",
	"machines.Machines.leaveService": "unsettled asks",
	"machines.Machines.mayRetire":    "unsettled asks",
	"repair.Repairer.giveUpLostDisk": "Acknowledge has asked",
	"roster.Roster.find":             "findRecipient has asked, for mail",
	"agent.tender.wipe":              "the receipt rests on lodging.Wipe",
	"replica.Status.judge":           "its debt has lodging.CatchUp",
	"move.Server.servePurge":         "it repeats on a copy what the owner has purged",
	"move.Server.TakeHold":           "a legal hold must never wait",
	"transfer.mail.unrestore":        "what it deletes goes to the bin",
	"removal.Keeper.erasures":        "a scour takes only what has been erased, and waits for the stand-ins' streams",
	"seed.Tender.Tend":               "a seed has nothing that its source lacks",
	"node.Node.Filling":              "a backup is of one moment, and must go on",

	"node.Node.InStep": onlyReports, "replica.Replica.SpeaksForPair": onlyReports, "server.peerGone": onlyReports, "repair.lostDiskOf": onlyReports,
	"replica.Replica.unserved": onlyReports,

	"main.pairVacateCommand.vacate": aboutMachines, "main.replacePeerCommand.Run": aboutMachines, "admin.server.declareGone": aboutMachines,
	"replica.petitioner.consultToDeclare": aboutMachines,

	"roster.Roster.copyDatabase": aboutOwners, "roster.Roster.mayHaveAnothersKey": aboutOwners, "roster.Roster.awaitAllMail": aboutOwners,
}

const (
	asksBySide    = "a side asks, in HeldOnEitherSide, and again before the mail goes"
	onlyReports   = "it only reports"
	aboutMachines = "it is about which machines are the pair, and so comes before any reading"
	aboutOwners   = "it is about who owns a name, and no mail goes"
)

// selectorsIn lists each x.y.z as "z" and "y.z", with "()" if it is called.
func selectorsIn(node ast.Node) (names []string) {
	called := map[ast.Expr]string{}
	ast.Inspect(node, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.CallExpr:
			called[n.Fun] = "()"
		case *ast.SelectorExpr:
			of := types.ExprString(n.X)
			names = append(names, n.Sel.Name+called[n], of[strings.LastIndex(of, ".")+1:]+"."+n.Sel.Name+called[n])
		}
		return true
	})
	return names
}

func TestWhatCannotBeTakenBackAsksTheGuard(t *testing.T) {
	unused, files := maps.Clone(exempt), token.NewFileSet()
	for _, pkg := range must.Get(packages.Load(&packages.Config{Mode: packages.NeedName | packages.NeedFiles}, module+"cmd/...", module+"internal/..."))(t) {
		if within(pkg.PkgPath, unconcerned...) {
			continue
		}
		for _, path := range pkg.GoFiles {
			for _, d := range must.Get(parser.ParseFile(files, path, nil, parser.SkipObjectResolution))(t).Decls {
				f, ok := d.(*ast.FuncDecl)
				if !ok {
					continue
				}
				name, uses := f.Name.Name, selectorsIn(f)
				if f.Recv != nil {
					name = strings.TrimPrefix(types.ExprString(f.Recv.List[0].Type), "*") + "." + name
				}
				name = pkg.Name + "." + name
				i := slices.IndexFunc(uses, func(use string) bool { return slices.Contains(irreversible, use) })
				if i < 0 || slices.ContainsFunc(uses, func(use string) bool { return slices.Contains(guards, use) }) {
					continue
				}
				if delete(unused, name); exempt[name] == "" {
					t.Errorf("%s uses %s: have it ask Lodger.Allows, or say in this test why it need not", name, uses[i])
				}
			}
		}
	}
	for name := range unused {
		t.Errorf("%s needs no exemption any more", name)
	}
}

func TestEachWayToChangeAnAccountIsKnownToBeReversibleOrNot(t *testing.T) {
	var seen int
	ast.Inspect(must.Get(parser.ParseFile(token.NewFileSet(), "../../"+engine+"/outside.go", nil, 0))(t), func(n ast.Node) bool {
		if spec, ok := n.(*ast.TypeSpec); ok && (spec.Name.Name == "Editor" || spec.Name.Name == "Installer") {
			seen++
			for _, method := range spec.Type.(*ast.InterfaceType).Methods.List {
				if len(method.Names) > 0 && !slices.Contains(irreversible, method.Names[0].Name+"()") && !slices.Contains(reversible, method.Names[0].Name) {
					t.Errorf("%s.%s is in neither of this test's lists", spec.Name, method.Names[0])
				}
			}
		}
		return true
	})
	if seen != 2 {
		t.Error("Editor or Installer has moved")
	}
}
