"""A `cached_property` without the lock that Python 3.11 shares among all instances of a class.

A task that waits for a core inside a property would hold that lock, and so block the task that has
the core. Python 3.12 has no such lock, so this module is obsolete once it is the minimum.
"""

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from functools import cached_property as cached_property  # noqa: TID251
else:
    import functools

    class cached_property(functools.cached_property):  # noqa: N801, TID251
        """Concurrent first reads may each compute the value, but all return the same object."""

        def __get__(self, instance, owner=None):
            if instance is None:
                return self
            return instance.__dict__.setdefault(self.attrname, self.func(instance))
