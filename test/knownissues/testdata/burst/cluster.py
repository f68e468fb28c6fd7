"""Runs one standalone cluster, with a network namespace and a tmpfs for each node, and injects faults.

The caller must already be in private network, mount and PID namespaces; run.sh creates them.
"""
import json, os, re, shutil, signal, subprocess, sys, time, traceback, urllib.request

BINARY, LOAD, WORK_DIRECTORY = os.environ["CUTOVER"], os.environ["LOAD"], os.environ["WORK_DIRECTORY"]
IS_CONTROL = os.environ.get("CONTROL") == "1"
START_TIME = time.time()
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class SetupError(Exception):
    pass


def log(message):
    print(f"[{time.time() - START_TIME:6.1f}] {message}", flush=True)


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


def wait_until(condition, timeout, interval=0.05):
    """Returns the first true result of condition, or None after timeout seconds."""
    deadline = time.time() + timeout
    while True:
        result = condition()
        if result or time.time() > deadline:
            return result or None
        time.sleep(interval)


def require(result, description):
    if not result:
        raise SetupError(description)
    return result


def run_case(case):
    """case returns (has_bug, summary). Exits 1 for a bug, 0 otherwise, and 2 if the setup failed."""
    try:
        has_bug, summary = case()
    except Exception as error:
        traceback.print_exc()
        print(f"setup failed: {error}")
        sys.exit(2)
    print(summary)
    sys.exit(1 if has_bug else 0)


class Node:
    def __init__(self, cluster, name, number, disk_size):
        self.cluster, self.name, self.number = cluster, name, number
        self.host = f"10.9.0.{number}"
        self.endpoint = f"{self.host}:2379"
        self.mount_point = f"{WORK_DIRECTORY}/disk-{number}"
        self.data_directory = f"{self.mount_point}/data"
        self.log_path = f"{os.environ.get('LOG_DIRECTORY', WORK_DIRECTORY)}/n{number}.log"
        self.process = None
        self.namespace = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        require(wait_until(lambda: os.readlink(f"/proc/{self.namespace.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5, 0.005), "no network namespace")
        self.enter = f"nsenter -t {self.namespace.pid} -n"
        run_shell(f"ip link add name veth{number} type veth peer name eth0 netns {self.namespace.pid} && ip link set veth{number} master br0 up && "
                  f"{self.enter} sh -c 'ip link set lo up; ip addr add {self.host}/24 dev eth0; ip link set eth0 up' && "
                  f"mkdir {self.mount_point} && mount -t tmpfs -o size={disk_size} none {self.mount_point}")

    def start(self, peer_nodes=None, stderr=None):
        peers = ",".join(f"{node.name}={node.host}:2380" for node in peer_nodes or self.cluster.nodes)
        self.process = subprocess.Popen(
            [*self.enter.split(), getattr(self, "binary", BINARY), "serve", "node", "--version", self.cluster.version, "--cluster", "source", "--name", self.name,
             "--data-dir", self.data_directory, "--listen", self.endpoint, "--peers", peers, "--debug-listen", f"{self.host}:2381", "--insecure",
             *self.cluster.node_arguments],
            stdout=subprocess.DEVNULL, stderr=stderr or open(self.log_path, "a"), env={"PATH": os.environ["PATH"], "GOMAXPROCS": "2", "GOGC": "100"})

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def kill(self, number=signal.SIGKILL):
        self.process.send_signal(number)
        self.process.wait()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def wipe_disk(self):
        shutil.rmtree(self.data_directory, ignore_errors=True)

    def back_up_disk(self):
        run_shell(f"rm -rf {WORK_DIRECTORY}/backup-{self.number}; cp -a --sparse=always {self.data_directory} {WORK_DIRECTORY}/backup-{self.number}")

    def restore_disk(self):
        run_shell(f"rm -rf {self.data_directory}; cp -a {WORK_DIRECTORY}/backup-{self.number} {self.data_directory}")

    def fill_disk(self, free_bytes=0):
        """Grows a file outside the data directory until free_bytes are left."""
        status = os.statvfs(self.mount_point)
        byte_count = status.f_bavail * status.f_frsize - free_bytes
        with open(f"{self.mount_point}/filler", "ab") as filler:
            while byte_count > 0:
                try:
                    return os.posix_fallocate(filler.fileno(), filler.tell(), byte_count)
                except OSError:
                    byte_count -= 1 << 20

    def free_disk(self):
        os.remove(f"{self.mount_point}/filler")

    def inject_syscall_fault(self, syscalls, action):
        """Applies the strace injection action to syscalls until the returned process is terminated."""
        return subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-e", f"trace={syscalls}", "-e", f"inject={syscalls}:{action}",
                                 "-p", str(self.process.pid)], stderr=subprocess.DEVNULL)

    def fetch_page(self, path):
        """Returns the status and body of a debug page. The status is 0 without an answer."""
        try:
            with HTTP.open(f"http://{self.host}:2381{path}", timeout=1) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except Exception:
            return 0, ""

    def is_ready(self):
        return self.fetch_page("/readyz")[0] == 200

    def read_log(self):
        return open(self.log_path).read()

    def find_log_records(self, message):
        return [json.loads(line) for line in self.read_log().splitlines() if message in line and line.startswith("{") and line.endswith("}")]


class Cluster:
    def __init__(self, size, version, disk_size="1500m", node_arguments=(), host_offset=0):
        self.version, self.node_arguments, self.blocked_pairs = version, node_arguments, set()
        if host_offset == 0:
            run_shell("ip link set lo up && ip link add br0 type bridge && ip link set br0 address 02:00:00:00:00:fe && "
                      "ip addr add 10.9.0.254/24 dev br0 && ip link set br0 up")
        self.nodes = [Node(self, f"n{number}", host_offset + number, disk_size) for number in range(1, size + 1)]

    def create(self):
        for node in self.nodes:
            if not node.is_running():
                node.start()
        result = subprocess.run([BINARY, "init", "--endpoints", join_endpoints(self.nodes), "--protocol", self.version, "--timeout", "30s"], capture_output=True, text=True)
        require(result.returncode == 0, f"cutover init: {result.stderr}")
        require(self.wait_until_ready(self.nodes, 30), "the new cluster is not ready")
        return self

    def wait_until_ready(self, nodes, timeout):
        return wait_until(lambda: all(node.is_ready() for node in nodes), timeout)

    def get_leader(self):
        """Returns the node that the logs name as the leader of the highest term."""
        record = max((record for node in self.nodes for record in node.find_log_records("leader elected")), key=lambda record: record["term"])
        return next(node for node in self.nodes if node.name == record["leader"])

    def block_packets(self, sender, receiver):
        """Silently drops the packets from sender to receiver."""
        run_shell(f"{sender.enter} ip neigh replace {receiver.host} lladdr 02:00:00:00:00:99 dev eth0 nud permanent")
        self.blocked_pairs.add((sender, receiver))

    def isolate_nodes(self, nodes):
        for node in nodes:
            for other in self.nodes:
                if other not in nodes:
                    self.block_packets(node, other)
                    self.block_packets(other, node)

    def heal_network(self):
        for sender, receiver in self.blocked_pairs:
            run_shell(f"{sender.enter} ip neigh del {receiver.host} dev eth0")
        self.blocked_pairs = set()

    def run_kv(self, nodes, *arguments, timeout="5s"):
        return subprocess.run([BINARY, "kv", *arguments, "--endpoints", join_endpoints(nodes), "--protocol", self.version, "--timeout", timeout],
                              capture_output=True, text=True)

    def start_load(self, mode, nodes, *arguments, **options):
        return subprocess.Popen([LOAD, "-mode", mode, "-protocol", self.version, "-endpoints", join_endpoints(nodes), *map(str, arguments)],
                                text=True, env={"GOMAXPROCS": "2", "RESTORE": f"{WORK_DIRECTORY}/restores" if os.environ.get("RESTORE") else ""}, **options)

    def write_values(self, nodes, count, value_bytes, key_count=16, worker_count=4):
        """Puts count values of value_bytes each, over key_count keys."""
        process = self.start_load("fill", nodes, "-count", count, "-bytes", value_bytes, "-keys", key_count, "-workers", worker_count)
        require(process.wait() == 0, "the fill load failed")


def join_endpoints(nodes):
    return ",".join(node.endpoint for node in nodes)
