"""Helpers for scenarios that use ledger_client."""
from scenario import *


def query_client(process, command):
    process.stdin.write(command + "\n")
    process.stdin.flush()
    return json.loads(process.stdout.readline())


def is_recovered(site):
    try:
        return site.is_recovered()
    except (ValueError, LookupError, TypeError):
        return False


def is_accepting_puts(process, timeout):
    put_count = query_client(process, "count")["put_count"]
    return wait_until(lambda: query_client(process, "count")["put_count"] > put_count + 16, timeout)


def print_diagnostics(site):
    print(site.run_command(["status"], 30)[1])
    print("\n".join(" ".join(line.split())[:330] for line in site.run_command(["audit"], 30)[1].splitlines()[-14:]))
    with open(f"{site.directory}/status.json", "w") as status_file:
        status_file.write(site.run_command(["status", "--json"], 30)[1])


def delay_syncs(site, names, milliseconds):
    site.log_event(f"delay each sync of {names} by {milliseconds} ms")
    tracers = [subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_enter={milliseconds}ms",
                                 "-p", str(site.processes[name].pid)], stderr=subprocess.DEVNULL) for name in names if site.processes[name].poll() is None]
    site.commands.update(tracers)
    return tracers
