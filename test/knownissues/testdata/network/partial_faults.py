"""Injects the partial fault that FAULT names after the steps in STEPS, and checks that every client path works again within DURATION seconds."""
import re
from scenario import *

DURATION = float(os.environ.get("DURATION", 10))
PATHS = os.environ.get("PATHS", "group_1,group_2,etcd_source,etcd_gateway")


def block_connections(site, dialers, listeners):
    """Drops the packets that dialers send to the ports of listeners. Connections in the other direction work."""
    rules = [f"pref 50 from {SUBNETS[dialer]}.2 to {SUBNETS[listener]}.2 ipproto tcp dport 2379-2382 blackhole" for dialer in dialers for listener in listeners if dialer != listener]
    run_ip_batch([f"rule add {rule}" for rule in rules])
    site.log_event(f"block {dialers} -> {listeners}")
    return rules


def find_leader(site, role):
    return site.get_status()[role]["leader"]


def start_gap_client(site, paths=PATHS, host="x"):
    return site.start_program(host, [sys.argv[2], *map(get_endpoints, (SOURCE, TARGET, BRIDGES)), paths], subprocess.PIPE)


def read_gaps(site, process):
    send_line(process)
    gaps = json.loads(process.stdout.readline())
    site.log_event("gaps: " + describe_gaps(gaps))
    return gaps


def describe_gaps(gaps):
    return ", ".join(f"{path} max {gap['MaxGap']:.1f} current {gap['CurrentGap']:.1f} errors {gap['ErrorCount']}" + " STALE" * bool(gap["StaleCount"]) for path, gap in gaps.items())


def print_reports(site):
    print(site.run_command(["status"], 20)[1])
    print("\n".join(" ".join(line.split()) for line in site.run_command(["audit"], 20)[1].splitlines() if "decided" in line))


def run_partial_fault(site):
    if old_names := os.environ.get("OLD_PROCESSES", "").split():
        site.binaries = dict.fromkeys(old_names, os.environ["CUTOVER_F45320D"])
        upgraded_names = [name for name in SERVERS if name not in old_names]
        site.kill_processes(upgraded_names), site.start_processes(upgraded_names)
    run_steps(site, *os.environ.get("STEPS", "seed,move group_2,promote").split(","))
    process = start_gap_client(site)
    time.sleep(2)
    read_gaps(site, process)
    status = site.get_status()
    source_leader, target_leader = status["source"]["leader"], status["target"]["leader"]
    source_followers, target_followers = [name for name in SOURCE if name != source_leader], [name for name in TARGET if name != target_leader]
    groups = {"source": SOURCE, "target": TARGET, "bridges": BRIDGES, "orchestrators": ORCHESTRATORS, "source_leader": [source_leader], "target_leader": [target_leader],
              "source_followers": source_followers, "target_followers": target_followers, "source_follower": source_followers[:1], "target_follower": target_followers[:1],
              "source_others": [source_leader] + source_followers[1:], "target_others": [target_leader] + target_followers[1:], **{name: [name] for name in SUBNETS}}
    rules = []
    for fault in os.environ["FAULT"].split(","):
        dialers, listeners = fault.split(":")
        rules += block_connections(site, groups[dialers], groups[listeners])
    if step := os.environ.get("STEP_DURING_FAULT"):
        time.sleep(2), site.run_step(step, 20)
    time.sleep(DURATION)
    gaps, status = read_gaps(site, process), site.get_status()
    print_reports(site)
    return (all(gap["MaxGap"] < DURATION / 2 and not gap["StaleCount"] for gap in gaps.values()),
            f"expected every path to work again within {DURATION / 2} s of {os.environ['FAULT']}; got primary {status['primary']}, {status['mode']}, epoch {status['epoch']}; {describe_gaps(gaps)}")


if __name__ == "__main__":
    run_scenario(run_partial_fault)
