"""Prints the latency of each health check of a coordinator, until its standard input closes.

It is a process of its own, so that a benchmark's threads add nothing to the latencies.
"""

import http.client
import select
import ssl
import sys
import time

_PROBE_SECONDS = 0.01


def main():
    ca_file, port = sys.argv[1:]
    context = ssl.create_default_context(cafile=ca_file)
    connection = http.client.HTTPSConnection("127.0.0.1", int(port), context=context)
    connection.connect()
    print(0.0, flush=True)
    while not select.select([sys.stdin], [], [], _PROBE_SECONDS)[0]:
        start_time = time.perf_counter()
        connection.request("GET", "/healthz")
        connection.getresponse().read()
        print(time.perf_counter() - start_time, flush=True)


if __name__ == "__main__":
    main()
