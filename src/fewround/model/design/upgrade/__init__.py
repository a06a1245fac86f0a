"""The one step that rewrites the design of an earlier release in the terms of this one."""
