"""Runs one site of 15 processes in the current network namespace, and injects faults with signals, routing rules and file copies."""
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time

SOURCE = [f"site-1-source-{index}" for index in range(1, 6)]
TARGET = [f"site-1-target-{index}" for index in range(1, 6)]
BRIDGES = ["site-1-bridge-1", "site-1-bridge-2"]
ORCHESTRATORS = [f"orchestrator-{index}" for index in range(1, 4)]
ALL_PROCESSES = SOURCE + TARGET + BRIDGES + ORCHESTRATORS


class SetupError(Exception):
    """A precondition of a case was not established."""


def wait_until(get_result, description, timeout=30, interval=0.05):
    """Returns the first true result of get_result, or raises SetupError after timeout seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if result := get_result():
            return result
        time.sleep(interval)
    raise SetupError(f"timeout of {timeout} s while waiting for {description}")


class Site:
    def __init__(self, binary):
        self.directory = tempfile.mkdtemp(prefix="cutover-case.", dir="/dev/shm")
        # Each server has its own uid, so that a routing rule can select its packets. Every uid can execute this copy.
        self.binary_directory = tempfile.mkdtemp(prefix="cutover-binary.")
        os.chmod(self.binary_directory, 0o755)
        self.binary = shutil.copy(binary, f"{self.binary_directory}/cutover")
        os.chmod(self.binary, 0o755)
        self.plan = f"{self.directory}/plan.yaml"
        self.processes, self.clients, self.start_time = {}, [], time.monotonic()

    def start_site(self):
        subprocess.run("ip link set lo up && ip rule add pref 1000 lookup local && ip rule del pref 0", shell=True, check=True)
        try:
            subprocess.run([self.binary, "dev", "up", "--dir", self.directory], check=True, stdout=subprocess.DEVNULL)
        finally:
            subprocess.run([self.binary, "dev", "down", "--dir", self.directory], stdout=subprocess.DEVNULL)
        with open(f"{self.directory}/processes.json") as file:
            self.specifications = {process["name"]: process for process in json.load(file)["processes"]}
        self.uids = {name: 20000 + index for index, name in enumerate(self.specifications)}
        self.wipe_disks(SOURCE + TARGET + ORCHESTRATORS)
        subprocess.run(["chmod", "-R", "a+rwX", self.directory], check=True)
        self.start_processes(ALL_PROCESSES)
        self.run_steps("init")

    def print_progress(self, message):
        print(f"[{time.monotonic() - self.start_time:5.1f}] {message}".replace("site-1-", ""), flush=True)

    def start_processes(self, names, command_prefix=()):
        for name in names:
            specification = self.specifications[name]
            if os.path.exists(specification.get("data_directory", "")):
                subprocess.run(["chown", "-R", str(self.uids[name]), specification["data_directory"]], check=True)
            with open(specification["log_path"], "a") as log_file:
                self.processes[name] = subprocess.Popen(
                    [*command_prefix, self.binary, *specification["arguments"]], stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL,
                    stderr=log_file, user=self.uids[name], cwd="/", process_group=0)
        self.print_progress(f"start {' '.join(names)}")

    def send_signal(self, names, number):
        for name in names:
            if self.processes[name].poll() is None:
                os.killpg(self.processes[name].pid, number)

    def kill_processes(self, names):
        self.send_signal(names, signal.SIGKILL)
        for name in names:
            self.processes[name].wait()
        self.print_progress(f"kill {' '.join(names)}")

    def get_data_directory(self, name):
        return self.specifications[name]["data_directory"]

    def wipe_disks(self, names):
        for name in names:
            shutil.rmtree(self.get_data_directory(name), ignore_errors=True)

    def back_up_disks(self, names):
        """Copies the data directories of names, which must be stopped. A node takes such a copy for its original."""
        for path in map(self.get_data_directory, names):
            shutil.rmtree(f"{path}.backup", ignore_errors=True)
            subprocess.run(["cp", "-a", "--sparse=always", path, f"{path}.backup"], check=True)
            os.remove(f"{path}.backup/file-identities")
        self.print_progress(f"back up {' '.join(names)}")

    def get_address(self, name):
        arguments = self.specifications[name]["arguments"]
        return arguments[arguments.index("--listen") + 1]

    def get_port_range(self, name):
        """Returns the relay and gateway ports of a bridge, or the client and peer ports of another server."""
        arguments = self.specifications[name]["arguments"]
        if name in BRIDGES:
            debug_port = int(arguments[arguments.index("--debug-listen") + 1].split(":")[1])
            return f"{debug_port - 3}-{debug_port - 1}"
        port = int(self.get_address(name).split(":")[1])
        return f"{port}-{port + 1}"

    def block_packets(self, dialers, listeners):
        """Drops the packets from dialers to the ports of listeners."""
        rules = [f"pref 10 uidrange {uid}-{uid} ipproto tcp dport {self.get_port_range(listener)} blackhole"
                 for uid in (self.uids[dialer] for dialer in dialers) for listener in listeners]
        subprocess.run(["ip", "-batch", "-"], input="".join(f"rule add {rule}\n" for rule in rules), text=True, check=True)
        self.print_progress(f"block {' '.join(dialers)} -> {' '.join(listeners)}")

    def partition_processes(self, left, right):
        self.block_packets(left, right)
        self.block_packets(right, left)

    def start_client(self, command):
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self.clients.append(process)
        return process

    def run_client(self, command, timeout=30):
        """Returns the exit status and the output of command, which is killed after timeout seconds."""
        process = self.start_client(command)
        try:
            output = process.communicate(timeout=timeout)[0]
        except subprocess.TimeoutExpired:
            process.kill()
            output = process.communicate()[0]
        return process.returncode, output.strip()

    def build_plan_command(self, *arguments):
        return [self.binary, *arguments, "--plan", self.plan]

    def build_kv_command(self, names, *arguments):
        protocol = "v1" if names[0] in SOURCE else "v2"
        return [self.binary, "kv", "--endpoints", ",".join(map(self.get_address, names)), "--protocol", protocol, *arguments]

    def build_etcdctl_command(self, names, *arguments):
        if not os.environ.get("ETCDCTL"):
            raise SetupError("ETCDCTL is not set")
        return [os.environ["ETCDCTL"], "--endpoints", ",".join(map(self.get_address, names)), *arguments]

    def put_key(self, names, key, value):
        """Returns the revision of an acknowledged write through the nodes in names."""
        exit_status, output = self.run_client(self.build_kv_command(names, "--timeout", "25s", "put", key, value))
        if exit_status != 0:
            raise SetupError(f"put {key} failed: {output}")
        self.print_progress(f"put {key}={value}: {output}")
        return int(output.split()[-1])

    def run_steps(self, *steps):
        for step in steps:
            def try_step():
                exit_status, output = self.run_client(self.build_plan_command(*step.split()), timeout=60)
                self.print_progress(f"{step}: exit status {exit_status}: {(output.splitlines() or [''])[-1][:200]}")
                return exit_status == 0
            wait_until(try_step, f"step {step}", timeout=60, interval=1)

    def get_status(self):
        return json.loads(subprocess.run(self.build_plan_command("status", "--json"), capture_output=True, text=True).stdout)

    def get_site_status(self):
        return self.get_status()["sites"][0]

    def get_leader(self, cluster):
        return wait_until(lambda: self.get_site_status()[cluster].get("leader"), f"a leader of {cluster}")

    def close(self):
        for process in self.clients:
            process.kill()
            process.wait()
        self.send_signal(list(self.processes), signal.SIGKILL)
        for process in self.processes.values():
            process.wait()
        if os.environ.get("LOG_DIRECTORY"):
            shutil.copytree(f"{self.directory}/logs", os.environ["LOG_DIRECTORY"], dirs_exist_ok=True)
        for directory in (self.directory, self.binary_directory):
            shutil.rmtree(directory, ignore_errors=True)
