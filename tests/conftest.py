import os
import signal

# BLAS threads spin while they wait, which stalls the dense reference fits on busy cores.
os.environ["OPENBLAS_NUM_THREADS"] = "1"

# A shell starts a background job with SIGINT ignored, which the tested commands would inherit.
signal.signal(signal.SIGINT, signal.default_int_handler)
