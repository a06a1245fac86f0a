"""MinIO on loopback, and a proxy in front of it that counts bytes and injects faults."""

import http.client
import os
import secrets
import subprocess
import threading
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from unittest import mock
from urllib.parse import unquote

import botocore.session
from botocore.config import Config

from fewround.cluster.ports import reserve_ports
from fewround.locations.storage import _get_s3_backend
from tests.support.cluster import wait_until
from tests.support.table_writers import LocalStore

REGION = "us-east-1"
ACCESS_KEY = "fewround-test-key"


class ObjectStore:
    """`endpoint` is MinIO's own. The workers use `proxy`, so its counts are only theirs."""

    def __init__(self, port, secret_key):
        self.port, self.secret_key = port, secret_key
        self.endpoint = f"http://127.0.0.1:{port}"
        self.proxy = StoreProxy(port)
        self.client = botocore.session.Session().create_client(
            "s3",
            REGION,
            endpoint_url=self.endpoint,
            aws_access_key_id=ACCESS_KEY,
            aws_secret_access_key=secret_key,
            config=Config(retries={"total_max_attempts": 1}),
        )

    def create_environment(self, endpoint=None):
        """Return variables with which a process uses no other endpoint and no other credentials."""
        return {
            "AWS_ENDPOINT_URL": endpoint or self.proxy.endpoint,
            "AWS_DEFAULT_REGION": REGION,
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": self.secret_key,
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_CONFIG_FILE": os.devnull,
            "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
        }

    @property
    def delta_options(self):
        return {
            "AWS_ENDPOINT_URL": self.endpoint,
            "AWS_REGION": REGION,
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": self.secret_key,
            "AWS_ALLOW_HTTP": "true",
        }

    @property
    def iceberg_properties(self):
        return {
            "s3.endpoint": self.endpoint,
            "s3.region": REGION,
            "s3.access-key-id": ACCESS_KEY,
            "s3.secret-access-key": self.secret_key,
        }

    def create_bucket(self, name, has_versions=False):
        self.client.create_bucket(Bucket=name)
        if has_versions:
            configuration = {"Status": "Enabled"}
            self.client.put_bucket_versioning(Bucket=name, VersioningConfiguration=configuration)
        return f"s3://{name}"

    def write_object(self, uri, content):
        if uri.startswith("file://"):
            LocalStore().write_object(uri, content)
        else:
            self.client.put_object(**_split_uri(uri), Body=content)

    def read_object(self, uri):
        if uri.startswith("file://"):
            return LocalStore().read_object(uri)
        return self.client.get_object(**_split_uri(uri))["Body"].read()

    def delete_object(self, uri):
        if uri.startswith("file://"):
            Path(uri.removeprefix("file://")).unlink()
        else:
            self.client.delete_object(**_split_uri(uri))

    def list_sizes(self, uri):
        """Return the size of each object below the S3 prefix `uri`, by URI."""
        bucket, prefix = _split_uri(f"{uri}/").values()
        pages = self.client.get_paginator("list_objects_v2").paginate(Bucket=bucket, Prefix=prefix)
        items = (item for page in pages for item in page.get("Contents", ()))
        return {f"s3://{bucket}/{item['Key']}": item["Size"] for item in items}

    def is_ready(self):
        with suppress(botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError):
            return self.client.list_buckets() is not None
        return False


class StoreProxy:
    """`fault(method, path)` may return a response as (status, headers, body), or block."""

    def __init__(self, port):
        self.requests = []  # each method, unquoted path, and the bytes of the response's body
        self.fault = lambda method, path: None
        proxy = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def forward_request(self):
                self.rfile.read(int(self.headers.get("Content-Length", 0)))  # only a fault's POST
                status, headers, body = proxy.fault(self.command, self.path) or self.fetch_reply()
                proxy.requests.append((self.command, unquote(self.path), len(body)))
                with suppress(OSError):
                    self.send_response_only(status)
                    for name, value in ({"Content-Length": len(body)} | headers).items():
                        if value is not None:
                            self.send_header(name, value)
                    self.end_headers()
                    self.wfile.write(b"" if self.command == "HEAD" else body)

            def fetch_reply(self):
                connection = http.client.HTTPConnection("127.0.0.1", port)
                connection.request(self.command, self.path, headers=dict(self.headers))
                response = connection.getresponse()
                headers = {k: v for k, v in response.getheaders() if k != "Transfer-Encoding"}
                body = response.read()
                connection.close()
                return response.status, headers, body

            do_GET = do_HEAD = do_POST = forward_request  # noqa: N815

        self.server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.server.handle_error = lambda *_: None  # a killed worker resets its connections
        self.endpoint = f"http://127.0.0.1:{self.server.server_port}"
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def close(self):
        """Also close the socket, which would otherwise accept connections and never answer."""
        self.server.shutdown()
        self.server.server_close()

    def reset(self):
        self.requests, self.fault = [], lambda method, path: None

    def count_bytes(self, text=""):
        """Return the bytes of the responses since `reset` to paths that have `text`."""
        return sum(size for _, path, size in self.requests if text in path)


def create_error_response(status, code):
    body = f"<Error><Code>{code}</Code><Message>Key {ACCESS_KEY}</Message></Error>"
    return status, {"Content-Type": "application/xml"}, body.encode()


@contextmanager
def run_object_store(directory):
    """Run MinIO, and give this process and its children the environment of the store's proxy."""
    secret_key = secrets.token_hex(16)
    settings = {
        "MINIO_ROOT_USER": ACCESS_KEY,
        "MINIO_ROOT_PASSWORD": secret_key,
        "MINIO_UPDATE": "off",
        "MINIO_BROWSER": "off",
        "HOME": str(directory),
        "PATH": os.environ["PATH"],
    }
    Path(directory, "objects").mkdir(parents=True)
    with reserve_ports(1) as ports, Path(directory, "minio.log").open("wb") as log:
        port = ports[0]
        command = ["minio", "server", "--quiet", "--address", f"127.0.0.1:{port}", "objects"]
        server = subprocess.Popen(command, cwd=directory, env=settings, stdout=log, stderr=log)
        others = {name: text for name, text in os.environ.items() if not name.startswith("AWS_")}
        try:
            with mock.patch.dict(os.environ, others | {"AWS_EC2_METADATA_DISABLED": "true"}, True):
                store = ObjectStore(port, secret_key)
                os.environ |= store.create_environment()
                wait_until(lambda: server.poll() is not None or store.is_ready())
                assert server.poll() is None, Path(directory, "minio.log").read_text()
                try:
                    yield store
                finally:
                    store.proxy.close()
                    _get_s3_backend.cache_clear()  # its client has this store's endpoint and key
        finally:
            server.kill()
            server.wait()


def _split_uri(uri):
    bucket, _, key = uri.removeprefix("s3://").partition("/")
    return {"Bucket": bucket, "Key": key}
