"""Runs one `cutover dev up` topology, or a stock etcd cluster, in the current network namespace, and injects faults."""
import json, os, queue, shutil, signal, subprocess, sys, tempfile, threading, time, traceback
from delay_proxy import start_delay_proxy

SCRIPT_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
SOURCE = [f"site-1-source-{i}" for i in range(1, 6)]
TARGET = [f"site-1-target-{i}" for i in range(1, 6)]
BRIDGES = ["site-1-bridge-1", "site-1-bridge-2"]
ORCHESTRATORS = [f"orchestrator-{i}" for i in range(1, 4)]
IS_CONTROL = os.environ.get("CONTROL") == "1"
START_TIME = time.time()


class SetupError(Exception):
    pass


def log_message(message):
    print(f"[{time.time() - START_TIME:6.1f}] {message}", flush=True)


class Client:
    """A client process that prints one JSON object per line and reads one command per line."""

    def __init__(self, command, environment, log_path):
        self.log_path = log_path
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(log_path, "a"), text=True, env={**os.environ, **environment})
        self.messages, self.history = queue.Queue(), []
        threading.Thread(target=self.read_messages, daemon=True).start()

    def read_messages(self):
        for line in self.process.stdout:
            message = json.loads(line)
            message["received_at"] = time.time()
            self.history.append(message)
            if message.get("log"):
                log_message("client: " + message["log"])
            self.messages.put(message)
        self.messages.put(None)

    def send_command(self, command):
        self.process.stdin.write(command + "\n")
        self.process.stdin.flush()

    def wait_for_message(self, kind, timeout=30):
        deadline = time.time() + timeout
        while True:
            try:
                message = self.messages.get(timeout=max(0, deadline - time.time()))
            except queue.Empty:
                raise SetupError(f"the client sent no message of kind {kind} within {timeout} s")
            if message is None:
                raise SetupError(f"the client exited with status {self.process.wait()}: {open(self.log_path).read()[-1500:]}")
            if message.get("kind") == kind:
                return message

    def get_report(self, timeout=60):
        self.send_command("report")
        report = self.wait_for_message("report", timeout)
        return {key: value for key, value in report.items() if key not in ("kind", "received_at")}


class Site:
    def __init__(self, binary):
        self.directory = tempfile.mkdtemp(prefix="etcd-case-", dir="/dev/shm")
        self.build_directory = tempfile.mkdtemp(prefix="etcd-case-")
        for path in (self.directory, self.build_directory):
            os.chmod(path, 0o777)
        self.binary = shutil.copy(binary, f"{self.build_directory}/cutover")
        self.processes, self.children, self.rules, self.specs, self.user_ids = {}, [], [], {}, {}
        subprocess.run("ip link set lo up && ip rule add pref 1000 lookup local && ip rule del pref 0", shell=True, check=True)

    def start_topology(self, plan_suffix="", link_round_trip_seconds=0):
        """link_round_trip_seconds, unless 0, is added by proxies between the bridges and the target."""
        for action in ("up", "down"):
            subprocess.run([self.binary, "dev", action, "--dir", f"{self.directory}/site"], check=True, stdout=subprocess.DEVNULL)
        self.plan = f"{self.directory}/site/plan.yaml"
        open(self.plan, "a").write(plan_suffix)
        self.endpoints = json.load(open(f"{self.directory}/site/endpoints.json"))
        self.sources, self.gateways = self.endpoints["source"], self.endpoints["gateway"]
        subprocess.run(["chmod", "a+rX", f"{self.directory}/site", f"{self.directory}/site/data", self.plan], check=True)
        bridge_plan_path, bridge_plan = f"{self.build_directory}/bridge-plan.yaml", open(self.plan).read()
        for index, endpoint in enumerate(self.endpoints["target"] if link_round_trip_seconds else []):
            bridge_plan = bridge_plan.replace(endpoint, start_delay_proxy(f"127.0.0.1:{2000 + index}", endpoint, link_round_trip_seconds))
        with open(bridge_plan_path, "w") as file:
            file.write(bridge_plan)
        os.chmod(bridge_plan_path, 0o644)
        for spec in json.load(open(f"{self.directory}/site/processes.json"))["processes"]:
            arguments = spec["arguments"]
            if spec["role"] == "bridge":
                arguments[arguments.index("--plan") + 1] = bridge_plan_path
                port = int(self.gateways[BRIDGES.index(spec["name"])].split(":")[1])
                ports = f"{port - 2}-{port}"
            else:
                port = int(arguments[arguments.index("--listen") + 1].split(":")[1])
                ports = f"{port}-{port + 1}"
            if spec.get("data_directory"):
                shutil.rmtree(spec["data_directory"])
                os.mkdir(spec["data_directory"], 0o700)
            self.add_spec(spec["name"], [self.binary, *arguments], ports, spec.get("data_directory"))
        self.start_processes(SOURCE + TARGET + BRIDGES + ORCHESTRATORS)
        self.run_steps("init")
        # An etcdctl call to the source would block `retire` for 5 minutes.
        self.wait_until_serving(self.gateways)

    def start_stock_etcd(self, member_count=3):
        """Returns the names and client endpoints of a new stock etcd cluster."""
        binary = shutil.copy(os.environ["ETCD"], f"{self.build_directory}/etcd")
        names, ports = [f"etcd-{i}" for i in range(member_count)], [12000 + 2 * i for i in range(member_count)]
        members = ",".join(f"{name}=http://127.0.0.1:{port + 1}" for name, port in zip(names, ports))
        for name, port in zip(names, ports):
            os.mkdir(f"{self.directory}/{name}", 0o700)
            client_url, peer_url = f"http://127.0.0.1:{port}", f"http://127.0.0.1:{port + 1}"
            self.add_spec(name, [binary, "--name", name, "--data-dir", f"{self.directory}/{name}", "--listen-client-urls", client_url, "--advertise-client-urls", client_url,
                                 "--listen-peer-urls", peer_url, "--initial-advertise-peer-urls", peer_url, "--initial-cluster", members], f"{port}-{port + 1}", f"{self.directory}/{name}")
        self.start_processes(names)
        endpoints = [f"127.0.0.1:{port}" for port in ports]
        self.wait_until_serving(endpoints)
        return names, endpoints

    def add_spec(self, name, command, ports, data_directory):
        # Each process has its own uid and dials from its own address, so that routing rules can select both directions of its connections.
        user_id, address = 21000 + len(self.specs), f"127.0.1.{len(self.specs) + 1}"
        self.user_ids[name] = user_id
        self.specs[name] = {"command": command, "ports": ports, "data_directory": data_directory, "address": address}
        subprocess.run(f"ip route add local 127.0.0.1 dev lo src {address} table {user_id} && ip rule add pref 500 uidrange {user_id}-{user_id} lookup {user_id}", shell=True, check=True)
        if data_directory:
            subprocess.run(["chown", "-R", str(self.user_ids[name]), data_directory], check=True)

    def start_processes(self, names):
        for name in names:
            if name not in self.processes or self.processes[name].poll() is not None:
                self.processes[name] = subprocess.Popen(self.specs[name]["command"], stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, cwd="/",
                                                        stderr=open(f"{self.directory}/{name}.log", "a"), user=self.user_ids[name], env={"GOMAXPROCS": "2"})
        log_message(f"started {names if len(names) <= 5 else len(names)}")

    def run_etcdctl(self, endpoints, *arguments, standard_input=""):
        return subprocess.run([os.environ["ETCDCTL"], "--endpoints", ",".join(endpoints), *arguments], input=standard_input, capture_output=True, text=True, env={})

    def wait_until_serving(self, endpoints, timeout=40):
        deadline = time.time() + timeout
        for endpoint in endpoints:
            while self.run_etcdctl([endpoint], "get", "probe").returncode != 0:
                if time.time() > deadline:
                    raise SetupError(f"{endpoint} served no read within {timeout} s")
                time.sleep(0.1)

    def send_signal(self, names, number):
        for name in names:
            self.processes[name].send_signal(number)
        log_message(f"{signal.Signals(number).name} to {names}")
        if number in (signal.SIGKILL, signal.SIGTERM):
            for name in names:
                self.processes[name].wait()

    def isolate_processes(self, names, others=None):
        """Drops all packets between names and others, by default every other server. Clients still reach all servers."""
        others = others or [name for name in self.specs if name not in names]
        rules = [f"pref 10 uidrange {self.user_ids[sender]}-{self.user_ids[sender]} {selector} blackhole"
                 for left in names for right in others for sender, receiver in ((left, right), (right, left))
                 for selector in (f"ipproto tcp dport {self.specs[receiver]['ports']}", f"to {self.specs[receiver]['address']}")]
        self.apply_rules("add", rules)
        self.rules += rules
        log_message(f"isolated {names} from {others if len(others) <= 5 else 'all other servers'}")

    def heal_network(self):
        self.apply_rules("del", self.rules)
        self.rules = []
        log_message("removed the partition")

    def apply_rules(self, action, rules):
        subprocess.run(["ip", "-force", "-batch", "-"], input="".join(f"rule {action} {rule}\n" for rule in rules), text=True)

    def run_step(self, step, timeout=90):
        result = subprocess.run([self.binary, *step.split(), "--plan", self.plan], capture_output=True, text=True, timeout=timeout)
        lines = (result.stdout if result.returncode == 0 else result.stdout + result.stderr).strip().splitlines() or [""]
        log_message(f"cutover {step}: exit {result.returncode}: {lines[-1][:120 if result.returncode == 0 else 700]}")
        return result

    def run_steps(self, *steps):
        for step in steps:
            if self.run_step(step).returncode != 0:
                raise SetupError(f"cutover {step} failed")

    def build_go_program(self, name):
        """Builds SCRIPT_DIRECTORY/name with its own go.mod, if it has one, and otherwise with that of the working directory."""
        source_directory, output_path = f"{SCRIPT_DIRECTORY}/{name}", f"{self.build_directory}/{name}"
        if os.path.exists(f"{source_directory}/go.mod"):
            subprocess.run(["go", "build", "-o", output_path, "."], cwd=source_directory, check=True)
        else:
            subprocess.run(["go", "build", "-o", output_path, *[f"{source_directory}/{file}" for file in os.listdir(source_directory) if file.endswith(".go")]], check=True)
        return output_path

    def start_client(self, command, **environment):
        client = Client([str(argument) for argument in command], environment, f"{self.directory}/client-{len(self.children)}.log")
        self.children.append(client.process)
        return client

    def start_node_client(self, script, *arguments):
        """ETCD3_MODULES is the node_modules directory with etcd3; .ci/install-tools creates the default."""
        modules = os.path.abspath(os.environ.get("ETCD3_MODULES", "bin/etcd3/node_modules"))
        if not os.path.isdir(f"{modules}/etcd3"):
            raise SetupError(f"{modules} has no etcd3; run .ci/install-tools or set ETCD3_MODULES")
        return self.start_client(["node", os.path.join(SCRIPT_DIRECTORY, script), *arguments], NODE_PATH=modules)

    def close(self):
        for process in self.children + list(self.processes.values()):
            process.kill()
            process.wait()
        if os.environ.get("LOG_DIRECTORY"):
            subprocess.run(f"mkdir -p \"$LOG_DIRECTORY\" && cp {self.directory}/*.log \"$LOG_DIRECTORY\"", shell=True)
        for path in (self.directory, self.build_directory):
            shutil.rmtree(path, ignore_errors=True)


def run_case(case):
    """case(site) returns (promise_held, expected, got). Exits 0 if the promise held, 1 if not, and 2 if the setup failed."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    site = Site(sys.argv[1])
    try:
        promise_held, expected, got = case(site)
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error}")
        sys.exit(2)
    finally:
        site.close()
    print(f"{'PASS' if promise_held else 'FAIL'}: expected {expected}; got {got}")
    sys.exit(0 if promise_held else 1)
