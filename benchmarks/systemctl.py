#!/usr/bin/python3
"""The part of `systemctl` that the playbooks use, for the hosts of `ssh_deployment.py`, which have no systemd.

A service gets its unit's user, environment, directories and read-only file system. `boot` starts the enabled units.
"""

import configparser
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

UNIT_DIRECTORY = Path("/etc/systemd/system")
ENABLED_DIRECTORY = UNIT_DIRECTORY / "enabled"


def get_pid(unit):
    path = Path("/run", unit)
    return int(path.read_text()) if path.exists() and Path("/proc", path.read_text()).exists() else None


def start_unit(unit):
    template, _, instance = unit.partition("@")
    (parser := configparser.ConfigParser(interpolation=None)).read(UNIT_DIRECTORY / f"{template}@.service")
    service, user = parser["Service"], parser["Service"]["User"]
    roots = {"StateDirectory": "/var/lib", "CacheDirectory": "/var/cache"}
    directories = [f"{root}/{service[key]}" for key, root in roots.items() if key in service]
    subprocess.run(["install", "-d", "-m", "700", "-o", user, "-g", user, *directories], check=True)
    steps = [f"mount --bind {path} {path}" for path in [*directories, service["ReadWritePaths"].lstrip("-")]]
    steps += [f"mount -o remount,bind,ro {path}" for path in ("/", "/etc", "/opt", "/var/lib", "/var/cache", "/home")]
    steps += ["mount -t tmpfs tmpfs /tmp", "mount -t tmpfs tmpfs /var/tmp"]
    command = f"exec env -i HOME=/home/{user} {service.get('Environment', '')} {service['ExecStart']}"
    steps.append(command.replace("env", f"setpriv --reuid {user} --regid {user} --init-groups --no-new-privs env", 1))
    with open("/var/log/service.log", "a") as log:
        arguments = ["unshare", "--mount", "sh", "-c", " && ".join(steps).replace("%i", instance)]
        process = subprocess.Popen(arguments, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
    Path("/run", unit).write_text(str(process.pid))


def main():
    action, unit = [*(item.removesuffix(".service") for item in sys.argv[1:] if not item.startswith("-")), ""][:2]
    if action == "show":
        print(f"LoadState=loaded\nActiveState={'active' if get_pid(unit) else 'inactive'}")
    elif action == "is-enabled":
        sys.exit(0 if (ENABLED_DIRECTORY / unit).exists() else 1)
    elif action == "enable":
        (ENABLED_DIRECTORY / unit).mkdir(parents=True)
    elif action == "start":
        start_unit(unit)
    elif action == "boot":
        for path in ENABLED_DIRECTORY.glob("*"):
            start_unit(path.name)
    elif action == "stop":
        os.kill(get_pid(unit), signal.SIGTERM)
        while get_pid(unit):
            time.sleep(0.05)
    elif action != "daemon-reload":
        sys.exit(f"unsupported action {action}")


if __name__ == "__main__":
    main()
