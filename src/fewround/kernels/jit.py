"""The former location of the decorators."""

from fewround.jit import define_inline as define_inline
from fewround.jit import define_kernel as define_kernel
