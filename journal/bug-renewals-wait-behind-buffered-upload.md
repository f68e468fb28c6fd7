# Renewals wait behind an upload that the path has buffered (open)

**Found by** a model tester of the clients, with a proxy that forwarded 100 kB/s and buffered seconds of data. `f45320d` fails at 250 kB/s already.

**Symptom.** With a TTL of 3 or 6 s and two concurrent puts of 1.4 MB, 11 of 12 leases lapsed or expired. Ten clients dialed 3 to 13 times and failed both puts
after 50 s. Without a lease, or with a TTL of 10 s, the puts finished in 29 s.

**Cause.** A renewal overtakes an upload only in the client. It cannot pass the bytes that a proxy has accepted. Why the client then leaves a session whose
upload progresses was not traced: by reading, the node's acknowledgements of fragments should answer the ping and defer the stall timeout.

**No fix was attempted.** Renewals need a connection of their own, or uploads a window that those acknowledgements open. Both change every large write or
every client's connection count, and need the overload scenarios to judge them.

**Test.** `TestKnownIssueRenewalsWaitBehindABufferedUpload` in `client` is expected to fail. It shows the lapse, not the repeated puts.
