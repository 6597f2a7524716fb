package command

// The syntaxes, each named for the first command that has it.
var (
	NoArguments        = ignoring(func(*parser) {})
	IDSyntax           = ignoring((*parser).id)
	CompressSyntax     = ignoring(func(p *parser) { p.Space(); p.Expect("DEFLATE") })
	LoginSyntax        = giving(func(p *parser) Login { return Login{p.argument(), p.argument()} })
	AuthenticateSyntax = giving((*parser).authenticate)
	EnableSyntax       = giving((*parser).enable)
	FolderSyntax       = giving(func(p *parser) Folder { return Folder{p.argument()} })
	SetQuotaSyntax     = giving((*parser).setQuota)
	CreateSyntax       = giving((*parser).create)
	RenameSyntax       = giving(func(p *parser) Rename { return Rename{p.argument(), p.argument()} })
	SelectSyntax       = giving((*parser).selectFolder)
	ListSyntax         = giving((*parser).list)
	LsubSyntax         = giving(func(p *parser) List { return List{Reference: p.argument(), Patterns: []string{p.argument()}} })
	StatusSyntax       = giving(func(p *parser) Status { return Status{p.argument(), p.statusItems()} })
	AppendSyntax       = giving(func(p *parser) Append { return Append{p.argument(), p.message()} })
	SearchSyntax       = giving((*parser).search)
	SortSyntax         = giving((*parser).sort)
	ThreadSyntax       = giving((*parser).thread)
	StoreSyntax        = giving((*parser).store)
	CopySyntax         = giving(func(p *parser) Copy { return Copy{p.set(), p.argument()} })
	ACLSyntax          = Syntax{read: func(p *parser, c Command) any { return p.acl(c.Name) }}
	FetchSyntax        = Syntax{read: func(p *parser, c Command) any { return p.fetch(c.UID) }}
	ExpungeSyntax      = Syntax{read: func(p *parser, c Command) any {
		if c.UID {
			return Expunge{p.set()}
		}
		return Expunge{}
	}}
)

func giving[T any](read func(*parser) T) Syntax {
	return Syntax{read: func(p *parser, _ Command) any { return read(p) }}
}

func ignoring(read func(*parser)) Syntax {
	return Syntax{read: func(p *parser, _ Command) any { read(p); return nil }}
}
