package merge

import (
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Anybody can write to user+Folder@. Some folders say that their owner wrote or deleted what is in them, so a stranger
// who could file there could forge sent mail, or hide mail. Clients also make such folders with no special use, under names in their own language.
var (
	ownersUses  = []string{`\Sent`, `\Drafts`, `\Trash`}
	ownersNames = []string{
		"sent", "sent items", "sent messages", "sent mail", "sent-mail", "outbox", "draft", "drafts", "trash", "bin", "deleted items", "deleted messages",
		"gesendet", "gesendete elemente", "gesendete objekte", "entwürfe", "papierkorb", "gelöschte elemente", "gelöschte objekte",
		"envoyés", "éléments envoyés", "messages envoyés", "brouillons", "corbeille", "éléments supprimés",
		"enviados", "elementos enviados", "borradores", "papelera", "elementos eliminados",
		"itens enviados", "rascunhos", "lixeira", "itens excluídos",
		"inviata", "posta inviata", "bozze", "cestino", "posta eliminata",
		"verzonden", "verzonden items", "concepten", "prullenbak", "verwijderde items",
		"wysłane", "elementy wysłane", "kopie robocze", "kosz", "elementy usunięte",
		"отправленные", "черновики", "корзина", "удаленные",
		"送信済みアイテム", "下書き", "ゴミ箱", "削除済みアイテム", "已发送", "已发送邮件", "草稿", "已删除邮件",
	}
)

// OpenToDetails reports whether a sender may choose a folder, by the detail of an address. None may that is, or lies under, one of those.
func (a *Account) OpenToDetails(name string) bool {
	levels := strings.Split(name, mailbox.Separator)
	for i, level := range levels {
		id := a.FolderNamed(strings.Join(levels[:i+1], mailbox.Separator))
		if id != 0 && slices.Contains(ownersUses, a.Ledger.Folder(id).Fact.Use) {
			return false
		}
		if slices.Contains(ownersNames, strings.ToLower(level)) {
			return false
		}
	}
	return true
}
