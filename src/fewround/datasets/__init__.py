"""Which rows a commit takes: a snapshot's difference and the rules that check it."""
