package command

const MaxNesting, MaxSearchKeys = maxNesting, maxSearchKeys
