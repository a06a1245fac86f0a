"""`python -m fewround` is the same as the `fewround` command."""

from fewround.cli.main import main

raise SystemExit(main())
