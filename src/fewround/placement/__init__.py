"""Where the copies of blocks are, and which copies an operator should add. No I/O."""
