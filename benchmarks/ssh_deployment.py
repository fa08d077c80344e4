"""Runs the playbooks over SSH, with TLS, against hosts that are Linux namespaces. Needs root, sshd, sudo and iproute2.

Each host has its own network, processes, /etc, /opt and /var, and `systemctl.py` in place of systemd. The script runs
in a network namespace of its own too, so the hosts install from a directory of wheels:

    pip wheel . -w WHEELS && python benchmarks/ssh_deployment.py WHEELS NEW_DIRECTORY

It deploys, adds a host, upgrades under load, survives a power failure with a lost host, and audits the collected data.
"""

import contextlib
import json
import os
import shutil
import socket
import subprocess
import sys
import time
import zipfile
from pathlib import Path

import psutil
from online_changes import Session

from qlease.cluster.launcher import open_cluster

HOSTS = {f"host{index}": f"198.18.0.{10 + index}" for index in range(5)}
HOSTS_FILE = "127.0.0.1 localhost\n" + "".join(f"{address} {name}\n" for name, address in HOSTS.items())
# Runs as the first process of a host. $1 is the script's directory, $2 the host's name and $3 its address.
BOOT_SCRIPT = """
set -e
until ip link show eth0 >/dev/null 2>&1; do sleep 0.05; done
ip address add $3/24 dev eth0 && ip link set eth0 up && ip link set lo up && hostname $2
cd $1/$2 && mkdir -p etc work opt root home var/lib var/cache var/log var/tmp && chmod 1777 var/tmp
mount -t overlay overlay -o lowerdir=/etc,upperdir=etc,workdir=work /etc
for path in opt root home var/lib var/cache var/log var/tmp; do mount --bind $path /$path; done
for path in /run /dev/shm /usr/local/bin; do mount -t tmpfs tmpfs $path; done
chmod 755 /run /usr/local/bin && mkdir /run/sshd && install $1/systemctl.py /usr/local/bin/systemctl
if ! id admin >/dev/null 2>&1; then
    useradd -m -p '*' admin && install -D -m 644 $1/key.pub /home/admin/.ssh/authorized_keys
    echo 'admin ALL=(ALL) NOPASSWD: ALL' >/etc/sudoers.d/admin
    printf '[global]\\nno-index = true\\nfind-links = %s\\n' $1/wheels >/etc/pip.conf
fi
mount --bind $1/hosts /etc/hosts && systemctl boot
exec /usr/sbin/sshd -D -e -f /dev/null -h $1/host-key -o 'Subsystem sftp internal-sftp' -o PasswordAuthentication=no
"""


def run_program(*arguments):
    subprocess.run(list(map(str, arguments)), check=True)


class SshDeployment(Session):
    def __init__(self, root, wheel_directory):
        super().__init__(root, root / "plan")
        self.machines = {}
        shutil.copytree(wheel_directory, root / "wheels")
        shutil.copy(Path(__file__).with_name("systemctl.py"), root)
        (root / "hosts").write_text(HOSTS_FILE)
        for name in ("key", "host-key"):
            run_program("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", root / name)
        (root / "known_hosts").write_text(f"host* {(root / 'host-key.pub').read_text()}")
        run_program("mount", "--bind", root / "hosts", "/etc/hosts")
        run_program("ip", "link", "add", "name", "switch", "type", "bridge")
        run_program("ip", "address", "add", "198.18.0.1/24", "dev", "switch")
        for name in ("switch", "lo"):
            run_program("ip", "link", "set", name, "up")

    def power_on(self, hosts):
        for host in hosts:
            (self.root / host).mkdir(exist_ok=True)
            command = ["unshare", "--net", "--mount", "--uts", "--pid", "--kill-child", "--mount-proc", "sh", "-c"]
            with (self.root / f"{host}.log").open("a") as log:
                arguments = [*command, BOOT_SCRIPT, "boot", self.root, host, HOSTS[host]]
                self.machines[host] = machine = subprocess.Popen(arguments, stdout=log, stderr=log)
            while os.readlink(f"/proc/{machine.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
                time.sleep(0.01)
            peer = ("peer", "name", "eth0", "netns", machine.pid)
            run_program("ip", "link", "add", "name", host, "up", "master", "switch", "type", "veth", *peer)
        for host in hosts:
            while self.machines[host].poll() is None:
                with contextlib.suppress(OSError), socket.create_connection((host, 22), 1):
                    break
                time.sleep(0.1)

    def power_off(self):
        """The cables go first, so that no host sees a connection close."""
        for host in self.machines:
            run_program("ip", "link", "delete", host)
        while self.machines:
            for process in psutil.Process((machine := self.machines.popitem()[1]).pid).children():
                process.kill()
            machine.wait()
        run_program("ip", "neighbour", "flush", "all")

    def run_playbook(self, name, *options):
        ssh_options = f"-o UserKnownHostsFile={self.root / 'known_hosts'} -o ControlPath=none"
        command = [sys.executable, "-m", "ansible.cli.playbook", "-i", "inventory.ini", name, *options]
        command += ["--user", "admin", "--private-key", self.root / "key", "--ssh-common-args", ssh_options]
        command += ["-e", "ansible_python_interpreter=/usr/bin/python3"]
        environment = os.environ | {"ANSIBLE_HOME": str(self.root / "ansible"), "LC_ALL": "C.UTF-8"}
        with (self.root / "ansible.log").open("a") as log:
            options = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            subprocess.run(command, cwd=self.data_directory, env=environment, check=True, **options)

    def deploy_wheel(self, wheel):
        self.run_playbook("deploy.yml", "-e", f"qlease_wheel={wheel}")

    def build_later_wheel(self, wheel):
        (directory := self.root / "later").mkdir()
        with zipfile.ZipFile(later_wheel := shutil.copy(wheel, directory), "a") as archive:
            archive.write(Path(__file__).with_name("next_release.py"), "qlease_next_release.py")
            archive.writestr("qlease_next_release.pth", "import qlease_next_release\n")
        return later_wheel


def run_scenario(session):
    (wheel,), plan = (session.root / "wheels").glob("qlease-*.whl"), session.data_directory
    *first_hosts, spare_host = HOSTS
    (inventory := session.root / "hosts.toml").write_text(f"hosts = {json.dumps(first_hosts)}\ncores = 2\n")
    options = ["--testbed", "small", "--coordinators", 3, "--workers", 2, "--spares", 0, "--set", "trace=true"]
    session.run_command("cluster", "plan", "--inventory", inventory, "--output", plan, "--compilers", 1, *options)
    session.power_on(HOSTS)
    session.deploy_wheel(wheel)
    open_cluster(plan).wait_until_ready()
    with session.run_load():
        session.change("add-host", spare_host, "--coordinator", 2)
        with session.measure_step("deploy.yml with the added host"):
            session.deploy_wheel(wheel)
        with session.measure_step("deploy.yml with a later release"):
            session.deploy_wheel(session.build_later_wheel(wheel))
        with session.measure_step("restart.yml"):
            session.run_playbook("restart.yml")
        session.install_later_release()
        session.change("upgrade")
        with session.connect() as client:
            assert client.get_cluster_status()["counters"]["gated_creations"] > 0
    keys, lost_host = session.keys[:: len(session.keys) // 20], session.find_host(2)
    expected_bodies = session.read_results(keys)
    session.power_off()
    session.power_on([host for host in HOSTS if host != lost_host])
    print(session.run_command("cluster", "remove-host", lost_host, "--lost", "--data-dir", plan), end="")
    assert session.find_host(2) == spare_host and session.read_results(keys) == expected_bodies
    print("After a power failure, `remove-host --lost` has moved the third coordinator to the added host.")
    session.run_playbook("collect.yml")
    print(session.run_command("audit", "--data-dir", plan), end="")


def main():
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    wheel_directory, root = (Path(argument).resolve() for argument in sys.argv[1:3])
    if sys.argv[3:] != ["--isolated"]:
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv, "--isolated"])
    root.mkdir()
    session = SshDeployment(root, wheel_directory)
    try:
        run_scenario(session)
    finally:
        session.power_off()


if __name__ == "__main__":
    main()
