# The attack on domains

It found [G40](../bugs/G40-a-rebuild-warned-users-again.md) and [G41](../bugs/G41-kept-domains-that-share-folders.md).
