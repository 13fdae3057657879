"""Certificates, a secret and a password for a cluster on loopback, made as the guide to deploying makes them."""

import subprocess
from pathlib import Path

HOST = "127.0.0.1"


class Keys:
    def __init__(self, folder):
        subprocess.run([Path(__file__).parents[2] / "deploy/make-keys", folder, HOST], check=True)
        names = ("ca.pem", "cert.pem", "key.pem", "secret", "admin-password")
        self.ca, self.cert, self.key, self.secret, self.password_file = (folder / HOST / name for name in names)
        self.password = self.password_file.read_text().strip()

    def flags(self):
        tls = {"tls_ca": self.ca, "tls_cert": self.cert, "tls_key": self.key}
        return tls | {"secret_file": self.secret, "admin_password_file": self.password_file}
