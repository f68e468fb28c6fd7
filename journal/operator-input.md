# Plans, names and requests that the orchestrator takes on trust

## A second copy of the plan

Each step stored its plan. Repeating `run` from another directory replaced ten-minute bakes with the default of 5 s, and the site promoted.

A plan now counts as running until its site is idle. The comparison is in the replicated state machine, not in the command, where two
operators could race. It walks the plan's YAML form after defaults, so a new field is compared without new code, and `2s` equals `2000ms`.
All sites of a submission are checked first; otherwise a sequence would migrate its first site under a plan that the second refuses.

Refusing every step was the first design. But then the quickest way to pause or roll back with the wrong file at hand is to accept that file,
which is the accident itself. Those steps run under the stored plan.

## Zero

A field of 0 meant its default, so the strictest gate was the default one: `max_lease_expiry_rate: 0` promoted through 150 expiries.

| Option | Result |
|---|---|
| Decode over a value that holds the defaults | No new types, but `Settings{}` in Go would mean no bake and no tolerance, without a compile error. Rejected. |
| Pointers | Chosen. The zero value stays safe, and the compiler found every use. |

A log entry of v0.1.0 holds explicit zeros that meant defaults, and replaced plans without asking. Records now begin with 2, and a submission
that begins with 1 is converted on replay. `Apply` also used to run the full validation, so any stricter rule would have changed what an old log replays to.
It now checks structure only; the API validates.

Writing a plan in 29 other forms found no misread. Trying numbers one by one found two: the YAML library truncated `retention_bytes: 2.5` to 2, and read
`clients_per_second: 01500` as 832. Both are now errors.

## Group names

Go's `%q` is not shell quoting: `cutover move "a$(echo RAN)"` runs the substitution. Restricting names to a safe alphabet would fix every
output at once, but v0.1.0 allowed any 128 bytes. So only names that no command can carry are refused: `all`, invalid UTF-8 (JSON replaces it) and NUL. The others are quoted
on output. Two more cases appeared on the way. A name that begins with `-` is a flag unless `--` precedes it. And a client with no group at all,
the library's zero value, could not be moved and blocked `retire`; the node now puts it in `default`, which also covers released clients.

## Web pages

Requiring `Content-Type: application/json` stops a page of another origin, but not one that points its own DNS name at a replica: the browser then sees one origin, and
`http.CrossOriginProtection` passes it too. Only `Host` gives it away. The submitted plan lists the replicas' names, but the sender writes that list.
A list of names on the replica alone would break commands whose plan uses an alias, so they send a `Sec-` header, which a page cannot set.
